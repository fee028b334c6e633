# A lock that retired keys had forged got a feasible interval refused

**How it showed.** The agents were away for interval 2. Replicas 1 and 2 signed its refusal, and replica 3 withheld its signature. Just after interval 3 opened, all three were given new keys. With the old ones, replica 3 forged a lock on a refusal of intervals 2 and 3. Replica 1 took it, and all three signed it anew, so interval 3 was refused in its first seconds. Before [an earlier cure](../keys/own-lock-vouches-for-retired-keys.md), replica 1 could also commit that refusal alone while the others saved a dispatch.

**Found by.** A tester, on real processes.

**Cause.** A voter stored only the ballot in which it had last signed for a refusal. So having signed one refusal vouched for a lock on any other, and nobody asks again whether the intervals in a lock deserve to be refused. The only other bound let the lock cover every interval that had opened.

**Fix.** A voter now stores the digest of each refusal that it signs for, and vouches only for that very refusal. So whatever a forger can get locked, an honest replica has already judged and signed. Such a lock may also cover no later interval whose time is not up, in case that replica's clock was ahead.

**Test.** `TestHavingSignedOneRefusalVouchesForNoLockOnAnother`, `TestALockByRetiredKeysRefusesNoLaterIntervalUntilItsTimeIsUp` and `TestAWitnessSignsForHearsayOnlyOnceItsTimeIsUp`. In `TestNoCallerGetsTwoOutcomesOrAVoucherByForgingLocksWithRetiredKeys`, the signer's hostile caller now changes keys and forges locks. The tester's pools now refuse interval 2 truly, and save interval 3.

**Cost.** A voter stores a digest for each refusal of the open interval. At first it kept only 64, which let a liar [stop the pool](forgotten-refusal-stops-the-pool.md). The digests have since been [removed](refusals-without-a-bound.md): no memory vouches for such a lock now, and the witnesses judge its refusal anew.
