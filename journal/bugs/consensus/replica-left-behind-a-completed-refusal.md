# A replica that missed a refusal and what followed cannot catch up from one peer after keys change

**How it showed.** In the simulator the agents are away, and replica 3 completes a refusal at replica 2 alone. The agents return, and two more intervals are saved while no outcome reaches replica 1. A replica is then given new keys, and replica 3 falls silent. Replica 1 never catches up, so nothing more is committed.

**Found by.** An attack on the cure for [the same refusal as the newest outcome](refusal-completed-at-one-replica.md).

**Cause.** The refusal rests on retired keys, so replica 1 cannot take it from one sender. It cannot be committed again either, since the agents have left that interval and keep no record of it.

**Fix.** Still open. The pool goes on once the liar is [replaced](../../../docs/procedures.md#replacing-a-dead-replica), since a replica with an empty disk counts as a sender. We weighed two cures, and built neither.

- Replica 1 could take a refusal that it is locked on, if a later outcome bears it out. But no outcome names the refusal before it. If replica 2 were the liar, the others might have committed another refusal of the same intervals, and the ledgers would then differ.
- It could trust each receipt whose own key is still in force, with the sender's and its memory of its own. That is safe, but does not help if the liar's key is among those that changed.

A whole cure would have each outcome name the refusal before it, which takes a new format.

**Test.** `TestALiarThatCompletesARefusalAtOneReplicaAndGoesOnWithoutTheOtherCannotStopThePool` is expected to fail.

**Cost.** None.

**In format 3.** Mended, by [committing in one way only](../../decisions/one-way-to-commit.md). [Its tests changed](../../reviews/changed-tests-commit.md) with that.
