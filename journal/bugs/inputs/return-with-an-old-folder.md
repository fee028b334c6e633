# A region that left the pool and came back with an old folder bid without confirmed inputs

**How it showed.** A region confirmed a derating and the outage of a tie, and then lost its machine. The others removed it. Later it restored a backup from before those requests, and was enrolled again.
The next dispatch called it fresh, with 174 MW on a unit that was derated to 50, and 150 MW on the tie that was out.

**Found by.** A tester, on real processes.

**Cause.** The replicas drop [a region's notes](lost-before-any-bid.md) when it leaves, and the dispatch forgets when it last took part. Both took whoever next had its number for a newcomer with nothing to lose.

**Fix.** The rosters show that a number has been in the pool, out of it, and in it again. An agent with such a number counts its inputs as lost unless their revision is from its return or later.
It goes by the rosters alone, so no liar has a part in it. We did not ask whether the folder shows an earlier membership, because one whose inputs were emptied does not. Nor did we keep the notes of
former members, since those would have no bound.

**Test.** `TestARegionThatHasBeenOutOfThePoolDoesNotTrustAFolderFromBeforeItsReturn`.

**Cost.** A region that returns with a whole folder must give all its lists once before it takes part. So must a newcomer that takes a former member's number.
