# A leader that lies about an N-1 pair by a hair is stopped, but not named

**How it showed.** A leader added 5 × 10⁻⁷ to the factor of every pair. The witnesses refused its round, and the next leader saved the honest dispatch. Nobody was named, so the liar leads again in its turn.

**Cause.** A witness solves the skeleton, and so sees the error. But a proof must be checked without solving anything, so it carries angles whose own error is bounded only to about 10⁻⁶: see [pairs.md](pairs.md).
[SECURITY.md](../SECURITY.md#inherent-in-the-problem) lists the other lies about pairs that are stopped and leave no proof.

**Fix.** Still open. Nothing was tried. A finer proof must still never convict an honest leader for its rounding.

**Test.** `TestALeaderThatLiesAboutAPairByAHairIsNamed` is expected to fail.

**Cost.** None so far. The lie costs the pool one change of leader, and moves no money.
