# A moved replica that missed its amendment never rejoined

**How it showed.** An operator ran `pool rotate --address --url`, and the replica was down while the pool was amended. From then on its `/readyz` stayed at 503, across restarts. With one more replica down, the pool had no outcome.

**Found by.** A tester, on real processes, trying [an earlier fix](restart-before-a-move.md).

**Cause.** That fix had the replica listen at its old places until its own `pool.json` had the amendment. Its peers dialled the new ones, so nobody could tell it.

**Fix.** Until then it listens at both, for links and for its API. If it cannot have a new place, as when that belongs to another machine, it logs a warning that names `pool confirm`. Plain HTTP stays on loopback at both.

**Test.** `TestAReplicaThatMissedTheAmendmentOfItsMoveRejoins`.

**Cost.** The new ports open before the amendment, and the old ones stay open until the next restart. A replica that has missed the amendment and cannot have both places still needs `pool confirm`.
