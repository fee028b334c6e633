# A voter with no state vouches for nothing

## The problem

Any two quorums share a correct agent, who remembers what it confirmed. An agent on an empty disk does not, and counts as faulty. But empty disks must never shorten history,
however many there are, and unlike an old disk an empty one knows what it is.

## Options

| option | the fork in four agents | with an old disk for the empty replica | every agent emptied while a replica is away |
| --- | --- | --- | --- |
| Count every agent, as at 55123b86 | forks | forks | goes on |
| Never count a blank agent | waits | waits | waits for the replica, and so does `takeover --old-copy-is-off` |
| Count them beside a majority of replicas with whole disks | waits | forks | goes on |
| **Count them beside a majority of anchored replicas** | waits | waits | goes on |

The last was built, and `sim/blank_test.go` plays its row. The middle two were only reasoned. What it leaves takes a lying replica, a replica that is cut off, and over a third of the agents empty, all at once.
To the honest replica that looks like the last column, so only the second option would close it.

That alone was too strict. In 2 of 1,000 sieges (seeds 68 and 198) a replica and an agent were away, another agent was emptied, and a second replica restarted, so the pool waited.
Whole disks therefore also count if more agents than a quorum can leave out have kept their state and agree with them. One of those confirmed whatever was saved.

## Each quorum

| quorum | a blank voter |
| --- | --- |
| A probe by agents, and an agent's admission | counts only beside a majority of replicas whose disks are shown not to be old |
| A probe by all the replicas | counts only beside a majority with whole disks |
| Anchoring, a leader's sightings, and a lull | does not count |
| The vault's settling | echoes only once a majority of the replicas have admitted it |
| Certificates and confirmations | signs nothing until it has rejoined, like any voter |

## Two exceptions

**A new pool.** Every founding agent is blank. A mark at `pool confirm` would tell them apart, but an agent has no `--found`, and a folder from before its confirmation would be marked again.
So a founded replica that knows of no outcome counts as anchored. Only a copy of a disk from before the first interval gets round that.

**A pool that is restored whole,** as after a move. Every party is then blank. A replica that has yet to rejoin counts the restored agents once it hears *every* agent and replica, and none is ahead of it. An empty agent is heard, but not counted.

## How an agent says so

By an even challenge, where 55123b86 draws only odd ones. A new field could be sent only after the switch to format 4, and would leave older pools with the bug.
