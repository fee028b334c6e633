# Two builds that both said "format 2" took each other for liars

**How it showed.** A pool of commit `ecb65c42` was upgraded party by party, as the runbook allows within one format. Two regions' limits on an interface crossed, and the new witnesses convicted the honest old leader. In any pool, agents that were upgraded before the replicas never bid. An agent that went back to the old build and forward again was told of a loss.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** Format 2 had not been released, so we went on mending its messages and rules under the same number. Nothing in the greeting told such builds apart.

**Fix.** The handshake now names the finished format, and a program that does not offer that name gets only a visit. So the two never exchange a round, and a pool of an earlier build must be stopped to be upgraded. Its ledger still verifies.

We did not keep the draft's rules for old proofs, as we did for format 1, since no release has them. A member that kept a round of such a pool could still show it as a proof against the key that signed it. So [the runbook](../../../docs/procedures.md#upgrading) has that pool give every party new keys.

**Test.** `TestAProgramWithADraftOfTheFormatGetsOnlyAVisit`.

**Cost.** A second name in the TLS handshake. Any later change to a rule of format 2 must change that name again, or take a new format.
