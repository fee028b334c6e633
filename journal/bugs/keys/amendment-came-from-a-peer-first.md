# `pool amend` reported failure when a peer's copy had reached a replica first

**How it showed.** An amendment gave all three replicas new keys while an interval was open. All adopted it, and in three runs of eight the clerk was told to run the command again.

**Found by.** A developer, on real processes, while rerunning a tester's script.

**Cause.** Each replica holds such a request until the interval ends. The first to go on passed the amendment to the others, which were starting again with their new keys by the time that they took up their own requests. A replica in that state answers 503.

**Fix.** A replica answers with success if it has adopted that amendment and its `pool.json` holds it.

**Test.** `TestAReplicaThatAnAmendmentHasStoppedStillSaysThatItHasAdoptedIt`.

**Cost.** None.
