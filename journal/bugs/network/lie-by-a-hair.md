# A leader that lied about an N-1 pair by a hair was stopped, but not named

**How it showed.** A leader added 5 × 10⁻⁷ to the factor of every pair. The witnesses refused its round, and the next leader saved the honest dispatch. Nobody was named, so the liar led again in its turn.

**Found by.** The review of 582b9f50.

**Cause.** A witness solves the skeleton, and so sees the error. But a proof must be checked without solving anything, so it carries angles, and allows for their error: see [pairs.md](../../decisions/pairs.md). On top of that it allowed a flat 10⁻⁶.

**Fix.** From format 2 the flat part is 10⁻⁹, and that leader is named. In 300 small pools, honest factors never passed a quarter of the rest of the allowance by more than 10⁻¹⁶. Going through that rest found
[a way to convict an honest leader](angles-from-afar.md), and [a network whose factors were wrong](buses-that-all-cancel.md). In 300,000 networks with tuned capacitors, against
an accuser whose angles were right to the last digit, an honest leader used at most a hundredth of the allowance.

Still open for a lie that is within the allowance: about 10⁻⁸ in a small pool, and more in a large one, since the bound on the angles' error grows with the network. More digits in a proof would not close that. The honest factor is itself
rounded, so a lie in its last digit can be as near to the true factor as the honest one is, and no bound on an error tells the two apart. Only repeating the leader's solve to the bit could. Anybody could then make everybody
solve by sending a proof, and a processor that rounded differently would bar an honest leader. We did not build that. The liar gains nothing that silence would not give it.
Factors now have the same bits on amd64 and arm64, so we weighed it again. It would still let any later change to the order of elimination convict an honest leader of an old round, and we did not build it.
From format 4 a verifier does repeat the solve, and [what is left](../../decisions/naming-limits.md#a-lie-within-rounding) is a flat 10⁻⁹.
[SECURITY.md](../../../SECURITY.md#inherent-in-the-problem) lists the other lies about pairs that are stopped and leave no proof.

**Test.** `TestALeaderThatLiesAboutAPairByAHairIsNamed`, `TestTheBestAnglesConvictNoHonestLeaderOfItsRounding` and `TestAFactorThatIsAHairOffIsProvenSoFromFormat2`. `TestALeaderThatLiesAboutAPairInItsLastDigitsIsNamed` is expected to fail.

**Cost.** None. The lie that is left costs the pool one change of leader, and moves no money.
