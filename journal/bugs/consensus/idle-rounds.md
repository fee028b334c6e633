# A pool that was short everywhere played idle rounds until its time ran out

**How it showed.** We drilled 400 regions under N-1 on two crowded cores, with all loads 60% higher and two regions cut off. The program of 582b9f50 saved that interval in 5 rounds and 10 s.
With [the cure for a shared shortage](../market/widened-allowance.md) it was refused after 17 rounds, and three more regions had been left out by then.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** No round of bids may be the last if it leaves the leader a choice. The regions converged in three or four rounds, and then answered the same round again until the eleventh step asked for the central solve.

**Fix.** A leader asks for that solve as soon as every region has converged in a round that could not be the last, if the next could not be either, for that reason (`Problem.Stalls`).
A witness countersigns on the first condition alone, which it reads from the reports, so rounding cannot cost an honest leader its turn.
On 2,000 buses such intervals now take 5 or 6 rounds, where they took 12. The drill was saved in 9 rounds and 39 s, with only the two regions absent, on cores that were yet more crowded.

**Test.** `TestASharedShortageIsSolvedCentrallyOnceTheBidsHaveConverged`.

**Cost.** The central solve itself remains. If some answers are late, a dishonest leader may find that every region has converged in one such round or another, and can then have their data without waiting.
It could have that by delay before.
