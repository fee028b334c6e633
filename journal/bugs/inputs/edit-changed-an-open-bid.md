# An edit of region.json changed the bid of an open interval

**How it showed.** An operator edits `region.json`, and restarts the agent within an interval. That interval was then bid again from the new file. A large pool with too short a deadline
[leaves such a region out](../../decisions/central-solve-at-scale.md#the-sum), if it has disclosed its data.

**Found by.** [A review](../../reviews/review-strikes-and-log.md).

**Cause.** Every other input is fixed once its interval has opened. The file was not, since at first the vault kept only its digest.

**Fix.** The open interval is bid on the vault's copy of the earlier file, if that has the same equipment and numbers. A run can only guess whether the last one had bid, and guesses
that a region which was absent had not. So an agent also sends its bid to the vault once it has disclosed its data.

That left an agent that dies before the write has arrived, if its bid had a change that was never confirmed, or if it was absent and its files have changed since.
So its own disk now has the bid before the data leave, and the next run bids that. If the vault never had some of it, no request for that interval is confirmed any more.

An agent that loses its disk too counts as faulty. No bid is recalled while the region awaits a list, since it must then sit out.
On demand, an interval whose only request was lost waits for that again. An operator that then sends other figures has chosen other data.
So no bid is recalled [once a later run has written to the vault](../../reviews/review-briefs-and-disclosed-bids.md).

| option | why not |
| --- | --- |
| Delete the replicas' rule | One hostile agent could then have every interval refused, at 70,000 buses and 60 s. |
| Apply that rule only when two more solves would not fit | A liar would take the time that an ordinary fault needs, and an honest region could still be too late. |
| Have the replicas send the region its own disclosure | That is not the text to which the bid commits, so the dispatch would have a bid that nobody can open. |
| Disclose only once the write is confirmed | That is two more answers for a slow region, which the sum does not have. |

**Test.** `TestAnEditOfTheRegionsFileChangesNoBidThatHasBeenMade`, `TestNoBidIsMadeAgainOnAFileWithOtherEquipmentOrNumbers` and `TestAnAgentWritesItsBidDownOnceItHasDisclosedItsData`.
`internal/node/inputs/disclosed_test.go` has the rest.

**Cost.** An edit holds one interval later if the restart spans an opening. In a central solve, each agent's write of its bid comes during the rounds, and not after them, and it syncs one small file before it discloses.

The replicas' rule once held whenever the sum did not, so even at 2,200 buses and 12 s, where a solve takes a third of a second. It holds only where a solve also outlasts the patience: from about 27,000 buses at 60 s.
Below that, one more solve costs less than any agent's silence can.

**Still open.** At 70,000 buses and 60 s there is no time for a second solve. Such a pool leaves out a region that discloses, loses its disk, and returns with other data. `TestARegionThatReturnsToALargePoolWithOtherDataStaysIn` is expected to fail.
