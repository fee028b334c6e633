# A retired key can complete a dispatch whose interval was refused

**How it showed.** In the simulator four agents were cut off just as they confirmed a dispatch of interval 2. Only replica 3 got their confirmations, and it hid them. No honest replica had locked, so the three replicas refused the interval by themselves, and the pool went on. Later replica 1 was given new keys. Replica 3 signed one receipt with its own key and one with replica 1's old key, and the dispatch then verified as saved.

| who is shown it | what happens |
| --- | --- |
| an agent that has been away since before the refusal | It puts the dispatch in force, until an honest replica sends it a later outcome. |
| a replica with an empty disk, if the liar's history comes first | It appends the dispatch. The true history does not follow that, so it never finishes recovering. |
| a replica that repairs that record | It stored the dispatch in place of the refusal. It now does so only if the next record is missing or damaged too. |
| the client, if it asks the liar first | It returns the dispatch. |
| `tieline verify` | It calls the dispatch genuine. It did so even beside the refusal, and now rejects both, if the refusal is given with the outcomes that bear it out. |
| `tieline audit` | It passes a ledger that ends with the dispatch. It finds two histories in one that goes on. |
| a replica that holds the refusal | It keeps that, and does not stop, since the dispatch is not confirmed under the roster in force. By the same rule, one that had missed the amendment would stop for a fork; we did not run that. |

It takes the agents' confirmations, and a majority of the replicas' keys of that roster. Those need not be stolen together: the old key of a liar that has been replaced would do, with the key of another replica that turns hostile later. The dispatch is one that the agents sealed, so nobody can choose its figures.

**Found by.** A reading of the cure for [forged locks](bug-keys-just-retired.md), and then the simulator.

**Cause.** [The rule for retired keys](../docs/protocol.md#retired-keys) takes the agents' confirmation to show that an outcome is genuine. But the agents confirm first, and the replicas alone may still overrule them with a refusal. Only the receipts then tell the two outcomes apart, and a receipt can be made at any later time.

**Fix.** Still open. Two small checks narrow it: a repair must fit the next record of the ledger, and `verify` holds its files against each other. Destroying retired keys prevents it, unless a liar has kept its own. We weighed three cures.

- *Confirm in the other order.* This is the best. The replicas give their receipts first, and an agent confirms a dispatch only when it is shown a majority of them, by keys that are in force. An honest replica is then locked on every dispatch that the agents have confirmed, so the replicas alone cannot certify a refusal after it. No document changes, and neither does any reader. But a replica would lock before it knows that a quorum is still there, so more intervals would stay unknown when the agents are cut off. It changes the confirming round, the formal model and the scripts, and needs a review of its own. It would not protect intervals that are already refused.
- *Doubt such a dispatch as we doubt a refusal.* Every dispatch from before a change of keys would then need a majority of the replicas, or a later outcome, to be read at all. No old document would verify by itself, which we promise that it does.
- *Let a replica that has signed for a dispatch refuse only with the agents.* A leader signs its refusal before the agents do, so it could not keep that rule. Keeping it only for receipts is not enough, since the replicas' certificate releases the agents, which then confirm the refusal.

**Test.** `TestARetiredKeyCannotSaveADispatchWhoseIntervalWasRefused` and `TestAClientTakesNoDispatchThatARetiredKeyCompletedBesideARefusal` are expected to fail. `TestADispatchThatARetiredKeyCompletedStopsNoReplica` passes. The two checks have `TestADispatchThatARetiredKeyCompletedRepairsNoRefusal`, `TestARepairMustFitTheNextRecord` and `TestVerifyRejectsTwoOutcomesOfOneInterval`.

**Cost.** A repair reads one more record, off the loop.
