# A pool that was held to 150 rounds spent them on the central solve, and had the interval refused

**How it showed.** We drilled 400 regions under N-1 with `min_rounds` 150 and a shortage everywhere. The program of 582b9f50 saved that interval in 28 s. With [the cure for a shared shortage](widened-allowance.md) it was refused after 70 rounds.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** Such a shortage ends in the central solve, and the pool never goes back to bids. All the rounds that it still owed were then rounds of that solve, each about four times as long.

**Fix.** While every region has converged and the pool owes more rounds, the clock stands still and nobody asks for the regions' data (`Problem.marksTime`). The central solve then takes the last rounds. Whether rounds are owed follows from the signed reports and the roster, so a witness and a proof see it as the leader does. No round of bids may be the last where it could not before. The drill is now saved in 27 s. A pool that is held to many rounds, and that something else sends to the central solve early, is as slow as it always was.

**Test.** `TestAPoolThatIsHeldToManyRoundsLeavesTheCentralSolveForTheLast` in `internal/lab/sim`.

**Cost.** None. Only a pool with `min_rounds` is touched.
