# A retired key could complete a certificate, and so undo a refusal

**How it showed.** A hostile leader had the agents alone sign and seal a dispatch. It then had the replicas alone refuse that interval, in a lower ballot, and an honest replica served the refusal. Next that replica was given new keys, and the liar came by
the old one. It added the one countersignature that the dispatch lacked. The third replica left its lock on the refusal, and saved the dispatch. Every agent put it in force, and `tieline verify` called both outcomes genuine.

With no broken link at all, the same trick had a feasible interval refused 20 s before it opened. It could also save a dispatch that no witness had checked.

**Found by.** A tester, on real processes.

**Cause.** [The cure for confirmations](retired-key-completes-a-dispatch.md) left the same hole one step earlier. We took any certificate with the agents' signatures to be genuine. But agents sign a final round before the witnesses do, so their
signatures say nothing of the replicas'. When the replicas alone have committed a refusal, no agent is locked on it, and the replicas' signatures are all that guards it.

**Fix.** Still open for the dispatch that no witness has checked. The second outcome is cured, and so is the early refusal [once every party has the amendment](../consensus/late-party-takes-a-forged-lock.md). That takes three rules for a lock from before a change of the replicas' keys:

- It does not move a replica that is locked on a refusal, unless that has signed for something else in that ballot or since. The signer keeps this rule, and to such a replica the lock is [hearsay](../../../docs/protocol.md#retired-keys).
- If it refuses an interval whose time is not up, it is hearsay to every replica.
- An agent takes it only from a majority of the replicas. Without this, agents that restarted adopted the forged lock in the simulator, and the pool stopped for good.

We taught [the formal model](../../../model/README.md) these late certificates, and it broke our first cure. A voter could adopt a forged lock, and then confirm another outcome in the same ballot while it stayed locked on the first. The signer now declines that.

We also built the whole rule, by which a lock on a dispatch is hearsay too unless the replica has signed it or enough others send it. That cured the unchecked dispatch, but a tester broke it twice on real processes, with no liar.
Two leaders that had each locked on a dispatch stopped the pool for good once their one witness was replaced. And a new disk no longer learned of a saved dispatch from the one replica that held its lock, so a second lost disk let that interval be refused. We undid it.
The tester then lost a committed refusal in the same way, by the second rule, and the interval got another. Another did so with a restored disk. So a replica now waits for such a lock until its time is up: see `TestAReplicaThatStartsWaitsForARefusalThatTheAgentsSignedBeforeKeysChanged`.

What is left takes a hostile leader that comes by a second replica's retired key while the interval of its retirement is still open. Every agent in that dispatch has sealed it, so it is feasible and least-cost. But the leader can hold honest regions as absent, as replicas that all lie could.
The deeper cure is for agents to sign a final round only after the witnesses. That adds one more answer by the agents to every dispatch, which the time limits would have to find room for. We have not built it.

**Test.** `TestARetiredKeyCannotCompleteACertificateThatUndoesARefusal` and `TestAKeyThatIsRetiredInAnIntervalCannotStandInForItsWitness` fail without the cure, and `TestTwoLocksFromBeforeAReplicaWasReplacedDoNotStopThePool` fails with the rule that we undid.
The signer has `TestAReplicaThatIsLockedOnARefusalWithstandsALockThatRetiredKeysMayHaveCompleted` and `TestAVoterConfirmsNoOtherOutcomeInTheBallotOfItsLock`. In the model, `LATE_LOCK_RELEASES` and `CONFIRM_BESIDE_A_LOCK` break `one_outcome`.
`TestAKeyThatIsRetiredInAnIntervalCannotSaveADispatchThatNoWitnessChecked` is expected to fail.

**Cost.** A replica stores one more ballot when it signs for a dispatch, in the same write. No message changes. A replica that starts just then may wait for a deadline before it rejoins, if the agents are away. On demand it waits until they are back. [A true lock can now be doubted](../consensus/true-lock-doubted.md), which can hold the pool up until its third replica is back.

**In format 3.** Mended, by [committing in one way only](../../decisions/one-way-to-commit.md). [Its tests changed](../../reviews/changed-tests-commit.md) with that.
