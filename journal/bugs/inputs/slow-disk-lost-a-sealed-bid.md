# On a slow disk, a kill after the seal lost the saved bid

**How it showed.** An agent with syncs of 0.6 s took changes until just before the opening, and was killed after its seal. It came back on its own disk, but had `bid_lost` for good, and its export got 410.

**Found by.** A record of requests under faults, on real processes.

**Cause.** [A slow disk was kept for the rounds](../consensus/feeds-stopped-a-pool-with-slow-disks.md), so no change was written until the outcome, not even those in the bid.

**Fix.** Such an agent writes once, just after its opening report. Later changes still wait.

**Test.** `TestASlowDiskTakesTheInputsOfTheOpenBidButNoLaterOnes` and `TestTheInputsOfTheOpenBidGetTheirNoteOnASlowDiskToo`.

**Cost.** The write and a note in each interval on such a disk, for which the first round's answer waits. With the answer's own sync, the agent is deaf for three, which can outlast the patience.
A test of the fixes found that on real processes, with 13 agents, a deadline of 60 s and a load every 3 s. These are intervals 2 and 3:

| agents' syncs | without the write | with the write and a note | with the write alone |
| --- | --- | --- | --- |
| 3.5 s | 21, 20 s | 24, 19 s | not run |
| 4.5 s, three runs | 25, 20; 26, 20; 23, 17 s | 23, 45 (two regions absent); 29, 28 (one absent); 26, 50 s | 33, 23; 34, 19; 23, 17 s |
| 6 s | 37, 26 s | 57, 58 s | not run |

The last column was run later, on other cores. At 6.5 s the results were erratic: with the note, an interval was once not saved.

[The write alone](slow-disk-write-without-a-note.patch) was built and undone. With syncs of 0.6 s, a standby that took over after the seal then lost the bid in 2 of 2 runs, and with the note in 0 of 2. A lost bid is the worse harm.

Writing only if a change is in the open bid was not built. A steady feed's last changes before the opening are in the bid, so it would not have helped here.

**Still open.** Honest regions are left out with or without this write. We simulated seven agents with such feeds, at 35 speeds of sync from 3 to 7 s.
A region was left out, or an interval late, at 18 speeds without the write, at 11 with the write and a note, and at 13 with the write alone. The quickest of those was 3.6 s. Only at 7 s was an interval late, and only with the write.
Where both of the last two passed, dropping the note made interval 3 quicker at 14 speeds and slower at 2.
The likely cause, which was not traced, is that an interval opens while the agent is in the syncs of an earlier write. `TestNoRegionWithASlowDiskAndASteadyFeedIsLeftOut` is expected to fail.

## A takeover after the seal

The seal did not wait for the replicas to confirm the bid's changes, so the write raced with the loss of the machine. With syncs of 0.6 s, on busy cores, a standby still lacked the bid in 1 of 3 runs.
The cures are to seal only once the write is confirmed, or to bid only confirmed changes. The second would move an input that has been accepted to a later interval.

The first is built, for an agent whose folder has had a standby made of it: `TestAStandbyHasEveryChangeInABidThatWasSealed`. In `TestNoOnePartyHasARegionLeftOutByTheWaitForItsVault` every seal waits for four intervals, while each
replica in turn, or an agent, takes no part in the vaults. Nobody else is left out. What the wait costs on real processes was not measured.

It makes a dispatch wait for the vault, so a region with no standby goes without it. For that, `TestASavedBidOpensThoughItHadAChangeThatWasNeverConfirmed` is still expected to fail.
