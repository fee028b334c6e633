# The pool waited out an agent's patience until no dispatch could be made without it

**How it showed.** Four agents of forty withheld their shares of the seal one after another, and a replica wasted its turns. The last of them fell silent at 50 s, and the interval was refused with its patience unspent. A dispatch without it would have taken 1.2 s.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** Every agent had its whole allowance, however little of the interval was left.

**Fix.** Once three agents have held an interval up, and it is 49.55 s old, an answer may be only 0.8 s beyond its allowed delay. Neither one hostile party nor a fault beside it can bring that about,
and a region that is merely a second slow stays in. More colluders can [still have the interval refused](colluders-stop-the-pool.md).

**Test.** `TestAgentsWellUnderAThirdAndOneReplicaCannotHaveAnIntervalRefused` and `TestTheLastWaitCutsThePatienceOnlyBeyondTheSum`.

**Cost.** In such an interval, a region that is gone for two seconds of the last five is left out. It would otherwise have been waited for, and the interval saved with it if there was time.
