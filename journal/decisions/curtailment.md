# A held exchange gives way

## The problem

With every penalty price set, three things could still have every interval refused.

- **A regional blackout.** The region's agent dies and its ties trip. Its stand-in exported 221 MW with nowhere to go, 9,000 buses had no dispatch until it
  came back, and the refusal blamed the neighbour that had opened the ties.
- **A stand-in left on purpose.** A region supplies the whole pool once and switches off. Any fall in load is then infeasible.
- **A vast load with no shortage.** The agent says that it must import 1,000,000 MW, and the proof of infeasibility believed it.

## Options

We built only the last. The others fail on paper.

| | why not |
| --- | --- |
| Leave out a region that is cut off, as if undispatched | It does not cover the second case, and the leader could choose when a region counts as cut off. |
| The stand-in bids to give way, at the penalty price | It would then give way whenever a neighbour is short, and not only when it must. |
| The same, at a far higher price | No price is high enough, since congestion adds a cap for each line and offers have no bound. And that price would become the whole island's: one silent region could set −$100,000/MWh. |
| Wait for the proof of infeasibility, then give way by its miss | The leader has no memory, so regions would have to echo the amount. It also spends two steps on runaway prices. |
| **Work the amount out before the market is cleared** | |

## Decision

Every report of a pool with penalty prices bounds what each piece of its region can export. Those bounds must include zero, which ends the third attack with a proof.
If they and the held exchanges cannot add up to zero in some island, the held exchanges that push the wrong way all lose the one share that makes them.
The market then has fixed injections as before, so the auction and its checks did not change, and prices are those of the last MW that a present region moves.

Agents check it with no witness and no sight of the reports. The share is told to every boundary bus, and must be the same across each link and tie.
A region that is told one must be within 2 kW of its own bound. The island's balance then leaves just one share.

A region that understates its bound gains nothing but a central solve: its neighbours have room to spare, so they do not settle.

The dispatch lists the amounts as shortages and surpluses at boundary buses, marked `held`. So a reader that knows nothing of the mark still
finds that the dispatch balances.

| | result |
| --- | --- |
| that blackout, on real processes | every interval saved, with 221.04 MW listed under the region |
| 4,000 random markets under each method, with a third of the regions dark and half their ties tripped | all saved; 1,463 and 1,466 gave way |
| 4,000 in which a region gets wild figures saved and then goes away | none stopped |

## What it costs

- The replicas learn each region's total room up and down in every interval. Bids' blocks showed that already, and plain rounds did not.
- A dark region's lines are still guarded, with its outputs as held and the curtailment at its boundary. It may list overloads that nobody could measure.
- Under hard limits the interval is still refused. The refusal now names the held region, if the island could balance without its exchange.
  A proof that weighs lines names whoever has changed most, and a tie that has opened at an absent region counts for that region.
