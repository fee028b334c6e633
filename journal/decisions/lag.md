# Time limits in a pool that lags

## The problem

A change of leader cures a slow leader. If most parties are slow it only adds work, so the pool must tell the two apart, and no liar may be able to fake either.

## The options

| rule | result |
| --- | --- |
| Send heartbeats from outside the loop. | Not built. A leader whose disk hangs would look alive, and its share would still run out. |
| Double the share after each refusal. | Not built. One outage would give a hostile leader the whole deadline. |
| Believe a leader that says it is slow. | Not built. A liar would say so. |
| **Go by what the replica measures itself.** | Below. |

A replica's **lag** is the longest of its last write, the median of its last three waits, and the shorter of the last two silences of a quorum. A wait that is no write counts for at most 2 s.
It gives the leader two lags more for each wait, and four more in its share. If only the leader is slow, the witnesses have no lag, and depose it as before.

## What each part gains

These are simulated pools of three replicas and seven agents, with syncs of 4.5 s.

| | slow replicas | slow agents |
| --- | --- | --- |
| no lag | 109 s, 7 changes | not run |
| the median of its own waits | 32 s, 1 change | refused, 11 changes |
| and its last write, and the quorum's silences | 18 s, no change | 32 s, 3 changes |

The refusal falls due four medians sooner, but not before half the deadline. At first that also held while a dispatch was being sealed.
On real processes the leader then dropped a dispatch that every agent had sealed after 38 s. A refusal takes longer than the rest of a dispatch, so that keeps the usual time.

## Agents that are short of processors

Those answer slowly, but never all fall silent. If a round and a seal outlast a share, every leader is deposed with its work unfinished.
So [the slack](lateness.md) counts as lag, once the pool was slow to open and more turns have ended than liars can explain.
Ten simulated agents whose answers take 1.7 to 3.5 s then save in 44 s. Without it they had no verdict by the deadline.

## What a liar gains

Nothing, unless a witness or many agents lag. A hostile leader then wastes up to four lags more. With a lagging witness it can also refuse four lags sooner, if it still leads by then.
