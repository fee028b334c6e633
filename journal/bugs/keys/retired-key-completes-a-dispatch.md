# A retired key could complete a dispatch whose interval was refused

**How it showed.** In the simulator four agents were cut off just as they confirmed a dispatch of interval 2. Only replica 3 got their confirmations, and it hid them. No honest replica had locked, so the three replicas refused the interval by themselves, and the pool went on. Later replica 1 was given new keys. Replica 3 signed one receipt with its own key and one with replica 1's old key, and the dispatch then verified as saved.

| who was shown it | what happened |
| --- | --- |
| an agent that has been away since before the refusal | It puts the dispatch in force, until an honest replica sends it a later outcome. |
| a replica with an empty disk, if the liar's history comes first | It appends the dispatch. The true history does not follow that, so it never finishes recovering. |
| a replica that repairs that record | It stored the dispatch in place of the refusal. It now does so only if the next record is missing or damaged too. |
| the client, if it asks the liar first | It returns the dispatch. |
| `tieline verify` | It calls the dispatch genuine. It did so even beside the refusal, and now rejects both, if the refusal is given with the outcomes that bear it out. |
| `tieline audit` | It passes a ledger that ends with the dispatch. It finds two histories in one that goes on. |
| a replica that holds the refusal | It keeps that, and does not stop, since the dispatch is not confirmed under the roster in force. By the same rule, one that had missed the amendment would stop for a fork; we did not run that. |

It takes the agents' confirmations, and a majority of the replicas' keys of that roster. Those need not be stolen together: the old key of a liar that has been replaced would do, with the key of another replica that turns hostile later. The dispatch is one that the agents sealed, so nobody can choose its figures.

While we checked the cure we found that a refusal could be completed in the same way. The agents confirmed one unheard, the replicas committed another that covered more intervals, and both verified.

**Found by.** A reading of the cure for [forged locks](keys-just-retired.md), and then the simulator. A tester later showed it on real processes.

**Cause.** [The rule for retired keys](../../../docs/protocol.md#retired-keys) takes the agents' confirmation to show that an outcome is genuine. But the agents confirmed first, and the replicas alone could still overrule them with a refusal. Only the receipts then told the two outcomes apart, and a receipt can be made at any later time.

**Fix.** The replicas give their receipts first. An agent's signer confirms an outcome of either kind only when it is shown a majority's receipts for that ballot, by the keys in force. So once a quorum has confirmed, the outcome is committed by signatures that already exist, and retired keys can add nothing that matters. No document changes, and no reader or stored record does.

- *One honest receipt is enough,* beside a liar's. The replicas alone need that replica, which is locked, and any other set that is enough has a locked agent. If it loses its disk too, that is a second faulty replica of three, as it would be for any saved dispatch.
- *An amendment changes nothing.* A lock is confirmed only under the roster in force, so after one it is put forward again and gets new receipts.
- *The leader's receipt is what asks the witnesses for theirs.* The agents' confirmations used to do that. Every replica sends the agents a majority's receipts, so an agent no longer minds who sent it the lock.

Two cases are beyond this, since nothing in the documents tells them from a saved dispatch. Confirmations that an earlier build gave stay as they are, for an interval that was refused or was open at the upgrade. And an agent that has not had an amendment takes the old keys as in force: a liar with a majority of those is, to a quorum of such agents, a majority of the replicas.
Destroying retired keys prevents both, unless a liar has kept its own. Two older checks narrow them: a repair must fit the next record of the ledger, and `verify` holds its files against each other.

We weighed three other cures.

- *Doubt such a dispatch as we doubt a refusal.* Every dispatch from before a change of keys would then need a majority of the replicas, or a later outcome, to be read at all. No old document would verify by itself, which we promise that it does.
- *Let a replica that has signed for a dispatch refuse only with the agents.* A leader signs its refusal before the agents do, so it could not keep that rule. Keeping it only for receipts is not enough, since the replicas' certificate releases the agents, which then confirm the refusal.
- *Have the agents vote once more, before the receipts.* That only moves the cost below by a round trip. Whatever lets an agent give its last signature must already keep the replicas from refusing, and they cannot know whether a liar got that signature.

**Test.** `TestARetiredKeyCannotSaveADispatchWhoseIntervalWasRefused` plays the first case and two in which the liar leads, against three readers. `TestARetiredKeyCannotCompleteASecondRefusalOfAnInterval` and `TestAClientTakesNoDispatchThatARetiredKeyCompletedBesideARefusal` fail without the cure too.
The signer has `TestAnAgentConfirmsOnlyWhatAMajorityOfTheReplicasHaveByTheKeysInForce`, and the simulator's referee holds every run to the order. In [the formal model](../../../model/README.md) `late=1` holds, and breaks with the old order.
`TestAClientTakesNoDispatchThatAnEarlierBuildConfirmedBesideARefusal` is expected to fail. The older checks have `TestADispatchThatARetiredKeyCompletedRepairsNoRefusal`, `TestARepairMustFitTheNextRecord` and `TestVerifyRejectsTwoOutcomesOfOneInterval`.

**Cost.** Some intervals that were refused on time now stay unknown. That takes the loss of a quorum of the agents after their shares of the seal have left, and before their confirmations have: one round trip and a witness's check, in each interval, and [up to 2 s more](../consensus/quorum-lost-between-seal-and-confirmation.md) if the agents fall silent while a slower one's share is on its way.
The leader is then locked, so the replicas cannot refuse that interval or any later one until a quorum is back. The pool then saves the dispatch, or refuses the interval if only a minority had locked.
A hostile agent can choose that moment, if so many others are away that the quorum needs it. It could already keep every interval from being saved.
A leader gives no receipt if it has not heard a quorum for 2 s, or if closed links leave it none, so a long check widens that no further. `TestAnIntervalWhoseAgentsAreCutOffAfterAReceiptWaitsForThem` shows the cost.

A dispatch takes as many hops as before with three replicas, and one more with five. It waits for one more write to disk, since the leader's comes before the witnesses'. A refusal takes one or two more hops, between replicas or to the agents. None of these is an agent's answer, so the sum of the time limits stands.
Each agent gets one more message from each replica, of 170 or 230 bytes. Earlier builds make no link with this one.

**In format 3.** Mended, by [committing in one way only](../../decisions/one-way-to-commit.md). [Its tests changed](../../reviews/changed-tests-commit.md) with that.
