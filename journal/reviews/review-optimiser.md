# A second reading of the faster optimiser

It covers [fewer rounds](../decisions/fewer-rounds.md), [large regions](../decisions/large-regions.md), [the near lists](../decisions/skeleton.md#a-switching), [the auction](../decisions/auction-speed.md) and [the central solve](../decisions/central-solve-at-scale.md). No wrong dispatch was found.

## Found, and cured

Both bugs were in the near lists that a replica keeps through a switching. The authors' test had one island and no breaker.
`TestASwitchedDayIsSecureWhateverAReplicaHasSeen` has both, and holds an old replica's briefs to a new agent's check.

1. **An honest agent turned down the brief of every replica that had seen the switching,** on 5 days of 30. A reach into a region whose ports lie in several islands depends on the bus
   that each island's angles are measured from, and a switching can move that bus. Such a region is now looked at again after each switching.
   Starting afresh whenever that bus moves also passed, but would lose all the lists for one stray bus. Measuring reaches within islands would shorten briefs, but changes what agents check.
2. **A replica stopped screening a line against other regions, for good,** on 1 day of 270. An outage of the highest grade, as a breaker's can be, made its region's cap infinite. Times a drift of zero, that made the line's bound NaN, and no room is less than NaN.
   The line's agent would not have sealed a broken pair, but might have had a proof against an honest leader. A list that has no finite bound now starts afresh. `TestAnInfiniteCapHidesNoLineAfterASwitching`

The barrier's own goroutines would have taken a panic past the replica's recovery. They now go through `parallel.Do`. We know of no such panic.

## What held

| what was tried | how much |
| --- | --- |
| Switched days, after both cures | 100 days of 8 intervals. The even days have no breaker, and are judged pair by pair. |
| The same with reactances from 0.00001 to 20, capacitors near resonance, restarted regions and central solves. Every near list was held to a whole solve at every screening. | 253 days; 110 of them with 2 spare pairs in place of 200 |
| Drawn days of new seeds, with every penalty price and without | 400 of each; 400 more with 2 spare pairs; 100 with the barrier in every auction that may use it |
| The race detector, with every threshold for working side by side set to its least | 80 drawn days, 5 switched days, and the tests of stand-ins, breakers, links and take-backs |
| The same dispatches, to the byte, with 1 thread and without assembly, and with 8 threads | 2,500 buses with a region of 900 and six switchings, by bids and by the central solve. The judge passed those by bids. |
| Fused products that are new on arm64 | We read the list. None is on the way to a factor or a sheet. Nothing was run on arm64. |

The tests of package coordinator play bids within a cent, which is not a pool's default. Under the default 391 of 392 passed.
The other wants a region to let go of a monitored line, and its interval now ends first. The switched days play the default.

**A report of 8 million shift factors** takes under 1 MB if its offers are twins, which also share their memory. With one such among 40 regions, a round took the leader
0.34 s in place of 0.03, and a witness 0.08 in place of 0.01. At the old bound those were 0.09 and 0.05. The meter counted more than the leader took. A restored report is still held to a frame's size.

**Only read:** that a witness's own schedule has passed the checks which it now skips; the new opening step; a change of roster that leaves the skeleton the same size.

**Left as it is:** a line that once had no room keeps every region on its near list until the next switching. That costs only time.

## Tests

The changed tests of [regions](changed-tests-regions.md), [the auction](changed-tests-auction.md) and [rounds](changed-tests-rounds.md) are as strict as before, for what still exists.

- **[What the referee calls feasible](changed-tests-held.md#what-the-referee-calls-feasible)** is weaker than it was, and rightly: the pool promises only 9.37 W on a limit, held region or not. The 5 W that it demands could rise to that at most, as for any pool.
  `TestHeldOutputsThatPinALineAreNotRefused` still demands that unchanged loads stay feasible. It has no pairs, whose relaxations change with the interval. `TestHeldOutputsThatPinAHardPairAreNotRefused` now has, and passed 1,000 seeds.
- `TestABarrierEndsAtThePricesOfTheAuction` is the barrier's first test.
- **One change of ours, for someone else to check:** the test pool gave the judge an interface's overload from before the take-back, though a dispatch lists the one after. On drawn day 3731046 they are 12 kW apart, and the day failed. It now gives the published one.
  Checked by another reader: as strict. It is the figure that `Boundary.Listing` publishes, before rounding, and the judge's tolerances are the same.
