# Revisions: from a sealed draft to a statement

## The problem

In the user study, one terminal reported two gas units of RTS-GMLC at their minimum, and the price went from $27 to $5,000. A rerun gave the true price, but it needed every operator's
network and offers, nobody signed it, and `statement` kept $5,000. The agents now solve such an interval again themselves. This entry is about all that lies around their draft.

The study's script, with the new commands in place of `solve --correct`, ran on seven real processes with a period of 6 s. The price at bus 101 goes from $5,000.00 to $27.27, as the offline rerun had it.
Two consents of four are refused, and three save it. The default statement keeps its bytes. `solve`, on the exports, is 0.000000 from the revision in every figure.
That needs the study's data, so `TestRealTimeAPriceFromWrongTelemetryIsCorrectedInAVerifiedStatement` takes the same steps on a synthetic grid, with a false load.

## Where a revision is kept

| option | what it costs | |
| --- | --- | --- |
| In the chain, as a kind of outcome | Every reader of the ledger, and both formal models, would meet something that decides no interval. | Not built. |
| In the next dispatch's head | It would pin a revision against retired keys. But a leader could leave it out, and the binding run would wait on people's business. | Not built. |
| In the replica's stored state, as proofs are | That state is held in memory and copied whole, and a revision is as large as a dispatch. | Not built. |
| **A file for each, and a set that only grows** | Two messages, which no state machine sees. | Chosen. |

A revision proves itself, so the replicas need no agreement. An idle pair compare one hash a minute. The floor for a new one is one copy to each peer, and a replica that hears of it from both may fetch it twice.
Nothing here was timed: it is no part of an interval.

**No signature shows that there is no revision.** So a reader hears a majority, and a replica that has just started is silent until every majority has a member among the peers that it has heard.
With three replicas that is both peers. With five, an attack had four that lacked a revision vouch for one another, so a peer now counts only if it is complete itself, or if all are heard.
The ledger does better, since agents vouch for its end. Agents know nothing of revisions, so one site down and another restarted stops `--revised`.
A mark on the disk that says "level" would cure that, but a disk that was rolled back has the mark too. A bill that silently lacks a revision is worse than a late one.

## Two revisions of one interval

| rule | what goes wrong |
| --- | --- |
| The first that is saved stands | Replicas would have to agree which that was, and a bad revision would stand for ever. |
| A chain, with one consent for each number, as for amendments | Two drafts with half the consents each stop the interval for good. Each operator must remember what it has signed. |
| The later proposal | That was the first plan. But the proposer picks that time, and one in the year 2200 could never be replaced. |
| **The one that was solved later** | Every covered agent has sealed the interval after which it was solved, so it takes no clock and no memory. But an attack showed that retired keys could claim interval 2⁴⁰, and stay final for ever. So the roster's version ranks first. A digest breaks a tie. |

The later one replaces the earlier whole. Since a rerun starts from the first bids, it undoes another region's correction, and `consent` says so. To keep both, a correction would have to name a commitment for each of several regions.

## A pool that has been amended

Consents are by today's keys, since old ones may be gone or stolen. Counting only today's operators would let newcomers move old members' money, so both sets must give over two thirds.
A replica's API takes no new revision under an older roster. Its peers do pass such revisions on, since they cannot tell when one was saved.
So one lying replica can save a draft whose consents were given before the amendment. It could plant any figures if it also had the retired keys of every region that the rerun covers.
Only the chain could rule that out. A revision under today's keys replaces either.

## What is shown

`--revised` is a switch, and off, because a program that reads a past interval must get what it got before. `verify` takes a revision only beside its dispatch, and a draft only with `--draft`,
so that a script which acts on whatever verifies is handed neither. A revised statement keeps two books in one pass over the ledger.

`verify.py` has no new code. `verify_revision.py` imports it, and has the rest.

## What stands in the way

- A revision's MW are set points that no unit followed. A market would settle the revised prices on meters, which the pool does not have.
- The proposer's true inputs are in no vault.
- The console and `/v1/statement` show only first figures, and nothing tells a reader that an interval has been revised unless it asks.
- There is no time limit on a correction, but for what the vaults keep.
