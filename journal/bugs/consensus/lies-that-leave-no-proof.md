# A leader could tell lies that left no proof

**How it showed.** A leader lied by any amount about a named contingency, a bridge, a breaker, a central solve's pairs, reserves or exchanges. Nobody acted on the round and the leader lost its turn, but it led again.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** A proof was [checked without a solve](../../decisions/checking-updates.md#lies-that-leave-no-proof), from evidence that has room for two branches. A dispatch was a proof only if a part lacked its region's signature.

**Fix.** From format 4 a proof may hold every region's lines. Its verifier works the factors out again with a new screener, and audits a central solve or a dispatch to about ten watts.
It also works out a dispatch's exchanges and requirements. It never compares two optimisations. The proof about two branches stays, since pools of format 3 need it.

**Test.** `TestALeaderThatMisstatesANamedContingencyIsNamed`, `TestALeaderThatPublishesFalseReservesIsNamed`, `TestALeaderThatPublishesFalseExchangesIsNamed`, and `outage_proofs_test.go` in `coordinator`.
Once, we also accused every honest update and dispatch under N-1 in the optimiser's short tests and in the simulator's campaigns, hostile regions included, with a thousandth of that tolerance. None of 14,819 rounds, 1,151 central solves and 2,927 dispatches was convicted.

**Cost.** Verifying such a proof takes the time and memory of a witness's first check of a network. Only a replica may send one, and each link checks one at a time, within its ration.
The arithmetic of factors and exchanges is now a rule of the format.

**Still open.** These stop the round and leave no proof: a false part of an absent region, which takes the dispatch before to show; false grades, nonces or opening time; another share of equal offers in a central solve;
and a lie about an outage whose proof, with all the lines, is too large for a frame. They were found by reading, and we have not tried to cure them. `TestALeaderThatFalsifiesAnAbsentRegionsPartIsNamed` shows the first.

## What a proof publishes

At first each such proof had every region's lines, and any reader may fetch a proof. But a pair's factors depend only on the equivalents, and on the lines of the regions that have one of its branches, unless its outage
splits something or loses a unit. So a witness now tries a proof with only those lines first, as format 3's proof about two branches has. In our case that is one region of four.
`TestAProofAboutANamedContingencysFactorsHasOnlyItsRegionsLines` shows it. `outage_proofs_test.go` accuses each honest update of 96 grids with up to 16 choices of lines, and none is convicted.

**Still open.** A proof has all the lines for a false count, an invented or missing pair that two branches cannot show, a lost unit, an outage that splits something, or such a pair broken in a dispatch. It takes linear solves in any case.
`TestAProofAboutACountOfOutagesHasNotEveryRegionsLines` is expected to fail. Only a lying leader brings this about, and that holds all the lines already.
We weighed two cures and built neither, since each breaks another promise. Without those proofs the liar leads again. And if only administrators could fetch them, a client could not verify the proof against each convicted key.
