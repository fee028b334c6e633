# A retired key could complete a certificate, and so undo a refusal

**How it showed.** A hostile leader had the agents alone sign and seal a dispatch. It then had the replicas alone refuse that interval, in a lower ballot, and an honest replica served the refusal. Next that replica was given new keys, and the liar came by
the old one. It added the one countersignature that the dispatch lacked. The third replica left its lock on the refusal, and saved the dispatch. Every agent put it in force, and `tieline verify` called both outcomes genuine.

With no broken link at all, the same trick had a feasible interval refused 20 s before it opened. It could also save a dispatch that no witness had checked.

**Found by.** A tester, on real processes.

**Cause.** [The cure for confirmations](bug-retired-key-completes-a-dispatch.md) left the same hole one step earlier. We took any certificate with the agents' signatures to be genuine. But agents sign a final round before the witnesses do, so their
signatures say nothing of the replicas'. When the replicas alone have committed a refusal, no agent is locked on it, and the replicas' signatures are all that guards it.

**Fix.** Every lock from before a change of the replicas' keys is now [hearsay](../docs/protocol.md#retired-keys), whether or not agents have signed it. A replica takes one only if it remembers signing that very round, or if a majority of the replicas or over a third of the agents send it.
An agent takes one only from a majority of the replicas. No witness signs for hearsay of a dispatch.

Safety does not rest on that alone. The signer of a replica that is locked on a refusal is moved by no such lock, unless it has signed for something else in that ballot or since.

We taught [the formal model](../model/README.md) these late certificates, and it broke our first cure. A voter could adopt a forged lock, and then confirm another outcome in the same ballot while it stayed locked on the first. The signer now declines that.
The simulator broke it too: agents that restarted adopted the forged lock, and the pool stopped for good. That is why agents doubt it as well.

The deeper cure is for agents to sign a final round only after the witnesses. That adds one more answer by the agents to every dispatch, which the time limits would have to find room for. We did not build it.

**Test.** `TestARetiredKeyCannotCompleteACertificateThatUndoesARefusal`, `TestAKeyThatIsRetiredInAnIntervalCannotStandInForItsWitness` and `TestAKeyThatIsRetiredInAnIntervalCannotSaveADispatchThatNoWitnessChecked` fail without the cure.
The signer has `TestAReplicaThatIsLockedOnARefusalWithstandsALockThatRetiredKeysMayHaveCompleted` and `TestAVoterConfirmsNoOtherOutcomeInTheBallotOfItsLock`. In the model, `LATE_LOCK_RELEASES` and `CONFIRM_BESIDE_A_LOCK` break `one_outcome`.

**Cost.** A replica stores 50 more bytes when it signs for a dispatch, in the same write. No message changes. [A true lock can now be doubted](bug-true-lock-doubted.md), which can hold the pool up until its third replica is back.
