# A leader could tell lies that left no proof

**How it showed.** A leader lied by any amount about a named contingency, a bridge, a breaker, a central solve's pairs, reserves or exchanges. Nobody acted on the round and the leader lost its turn, but it led again.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** A proof was [checked without a solve](../../decisions/checking-updates.md#lies-that-leave-no-proof), from evidence that has room for two branches. A dispatch was a proof only if a part lacked its region's signature.

**Fix.** From format 4 a proof may hold every region's lines. Its verifier works the factors out again with a new screener, and audits a central solve or a dispatch to about ten watts.
It also works out a dispatch's exchanges and requirements. It never compares two optimisations. The proof about two branches stays, since pools of format 3 need it.

**Test.** `TestALeaderThatMisstatesANamedContingencyIsNamed`, `TestALeaderThatPublishesFalseReservesIsNamed`, `TestALeaderThatPublishesFalseExchangesIsNamed`, and `outage_proofs_test.go` in `coordinator`.
Once, we also accused every honest update and dispatch under N-1 in the optimiser's short tests and in the simulator's campaigns, hostile regions included, with a thousandth of that tolerance. None of 14,819 rounds, 1,151 central solves and 2,927 dispatches was convicted.

**Cost.** Verifying such a proof takes the time and memory of a witness's first check of a network. Only a replica may send one, and each link checks one at a time, within its ration. A proof publishes every region's lines.
The arithmetic of factors and exchanges is now a rule of the format.

**Still open.** These stop the round and leave no proof: a false part of an absent region, which takes the dispatch before to show; false grades, nonces or opening time; another share of equal offers in a central solve;
and a lie about an outage whose proof, with all the lines, is too large for a frame. They were found by reading.
