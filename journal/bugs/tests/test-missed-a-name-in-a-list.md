# The test of a silent founder took a refusal that named the region for one that did not

**How it showed.** With five replicas, `TestLeaderCannotBeginWithoutASilentFounder` failed once [a refusal fell due 1.5 s sooner](../consensus/refusal-after-the-deadline.md). The pool had not begun without region 4, and the refusal said "with the ties to undispatched regions [4] open".

**Found by.** The review of 582b9f50.

**Cause.** The refusal now falls in the turn of the liar, whose altered roster words it so. The test looked only for the words "region 4". The reason in a refusal for lack of time is its leader's word, so no change to an honest party could decide it.

**Fix.** The test was wrong. It takes that spelling too, but only for region 4 alone, and only from the liar's turn. Its faults and times are the same.

**Test.** The same test.

**Cost.** None.
