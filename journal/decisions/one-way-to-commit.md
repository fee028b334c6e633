# One way to commit

## The problem

Format 2 committed in two ways: by a quorum of the agents with a majority of the replicas or, for a refusal, by all the replicas.
Two such sets share only replicas. So safety rested on the replicas' keys, which are retired just because they may be stolen.
Hearsay, doubted locks and reaffirming all grew from that, each cure brought the next bug, and ten were still open at 4f5ed9e8.
Two of those gave an interval two outcomes.

A new campaign, `TestAThiefOfRetiredKeysNeitherForksNorStopsThePool`, showed that these were no corner cases. A liar gets each key
as it is retired, amid partitions. In 300 seeds, format 2 forked 46 times and halted 85 times.

## The options

`model/keys` has a lying replica, a lying agent of four, and one or both honest replicas' old keys stolen.

| design | result |
| --- | --- |
| format 2 | two outcomes, in 7 moves; an unchecked dispatch; a halt |
| amendments in the log | the same two outcomes, if the key is stolen between consent and handover. Two lost replicas stop it for good. |
| that, and the agents can end an epoch with new replicas | two outcomes, with no stolen key |
| that, and no refusal by the replicas alone | one outcome |
| **no refusal by the replicas alone, and amendments count on receipt** | one outcome, even for a reader with an old `pool.json`, in up to 39 million states |

We had guessed that the log was the cure, since most protocols reconfigure through it. The fourth row shows that it is not, so it was never built.

## The rules, and what each gains by itself

| rule | without it |
| --- | --- |
| Every certificate and outcome needs a quorum of the agents. | Two outcomes. |
| Each set of the replicas' keys has its own turns. | Retired keys lead an agent into the last turn, and the pool halts. |
| An agent signs for a new outcome only after a witness has vouched. | A retired key completes a certificate that no witness checked. That was two open bugs. |
| Without the agents the replicas [give notice](notices.md). | Readers get no verdict by the deadline. |
| The switch of format lists the old refusals. | Retired keys still forge those. Our first list had only the refusals by the replicas alone, and the model broke it. |
| Agents keep their recent refusals. | Seed 227 of the thief halts. |

The first draft of these took 1,165 lines out of the product, and put 488 in.

The vouch costs a small message from each witness to each agent, a second share, and one write at each agent. With 40 agents an interval has 23% more
messages, and takes 260 ms as before. We first sent agents the countersignature itself, after the grace. That cost a third answer: a pool of four
missed the sum of the time limits, and a refusal came 1.6 s late.

The model says that one outcome no longer needs agents to wait for the receipts. We kept that wait, because the notice rests on it.

## Seed 227

Agents that lacked the amendment committed two refusals with the thief alone. Each kept only its newest outcome, so no honest replica could get the first,
and a ledger can skip none.

- *Let a ledger have gaps.* A later outcome that names the same dispatch does show that the gap was refused. But every reader, audit and export would need a third kind of record.
- *Have agents keep the refusals since the dispatch in force* (chosen). An agent votes in an interval only if it holds the one before, so a quorum holds each. The list is
  empty in a pool that saves, and holds at most 864, which is three days.

With only the replica's half of that cure removed, seed 227 and `TestRefusalsThatAgentsCommitWithAThiefAloneReachTheHonestReplicas` both fail.
Such a thief can still withhold a dispatch that it has had saved, as any majority of lying replicas can.

## Raft

Raft copied committed outcomes between ledgers. Each of its groups had one voter, a constant term and empty entries, behind a fence of 212 lines.
A window of 45 lines does the same work, and a dependency has gone.

## A collapse that a few bytes brought on

`TestRoundsThatAPoolIsHeldToFitThinLines` began to fail with five replicas, once format 3 had changed the sizes of messages. We first suspected the vouches,
but the trace had none. An agent on 1 Mbit/s fell a little behind, and four witnesses each sent it every update and certificate: 25 of each a second.
The leader's copies then came later than the next certificate, and the agent never caught up. At 4f5ed9e8 the same run peaks at 22 a second, and just recovers.
The witnesses' copies are now paced to half of the slowest line, and that run's 150 rounds take 50 s.

## The details, in format 3

In each of these, two runs look alike to those who must act, and the act that is right in one is wrong in the other. Each test is in `internal/lab/sim`, and pins what the pool does.
While an interval is unknown the last saved dispatch stays in force, as after a refusal. So a late verdict moves no price and no payment: its cost is that of the refusal, known later.

| when | why nothing cures it | the bound | test |
| --- | --- | --- | --- |
| A quorum is lost after a replica has given a receipt for a dispatch. | A liar may have used that receipt to gather the confirmations, and hide them. Moving the receipt only moves the window. | The interval and later ones are unknown until a quorum is back. The window is one round trip, or up to 2 s more if the agents fall silent with their links open while the seal waits for a straggler. | `TestAQuorumThatFallsSilentBetweenSealingAndConfirmingPutsTheVerdictOffOnlyUntilItIsBack` |
| Most replicas restart while no quorum is up. | It looks like a start on old disks after a dispatch was saved, in which a notice would be false. | No new notice, and no word on what is newest, until a quorum is back. | `TestReplicasThatRestartWhileTheAgentsAreAwayPutTheVerdictOffOnlyUntilThoseAreBack` |
| The clocks of most replicas and a quorum of the agents leap ahead together, and stay so for a tenth of the leap. Or every replica's does, while no quorum is up. | It looks like a [suspension](suspension.md) of those machines, after which the pool must refuse the lost intervals to go on. The few right clocks cannot be given a veto, since liars would use it. | Intervals are refused ahead of their time, as far as the leap reaches. That is at most ten times as long as the clocks were wrong, and each party raises an alarm at once. Give the sites separate sources of time. | `TestALeapOfEveryClockThatOutlastsItsProbationUsesUpOnlyItsOwnLength` |
| The replicas and a quorum of the agents all go back to old disks, and the other agents are away. | They hold the same bytes as after a power cut. To wait for more than a quorum would let the faulty stop the pool. | They refuse the intervals since those disks, and start a second history, so all payments of those intervals are in dispute. They stop when any other agent shows them a dispatch of the first. | `TestReplicasAndAQuorumOfAgentsThatAllGoBackActAsAfterAPowerCut`, `TestReplicasStopServingASecondHistoryOnceAnAgentShowsTheFirst` |
| Every replica that stored a locked dispatch is away or has lost its disk, and an agent that sealed it has lost or withholds its part. | That dispatch may have been saved and read, so nothing else may be. And only a digest is left of that part. More copies only raise the number of faults. | Nothing is contradicted. The pool waits until a copy is back, or else the members [found a successor](../../docs/procedures.md#founding-a-successor). | `TestThoseWhoRemainCannotTellWhetherALostDispatchWasSaved`, `TestAnIntervalWhoseOnlyWholeCopyIsAwayIsSavedOnceThatIsBack` |
| A thief has a majority of the replicas' retired keys, and a quorum of the agents has yet to hear of the amendment. | To those agents it is a majority of the replicas, in a pool that was never amended. | It can do what [replicas that all lie](../../SECURITY.md#what-holds) can, such as make a notice false, or withhold a saved dispatch and so stop the pool. It cannot give an interval two outcomes. | `TestAThiefOfRetiredKeysNeitherForksNorStopsThePool`, `TestANoticeThatAThiefHasMadeFalseIsWithdrawnAndThePoolGoesOn` |
| Over a third of the agents each run two live copies, on either side of a partition, and a replica lies. | Each side has a quorum, and cannot tell the other side from one that is off. | An interval can have two saved dispatches. So no standby starts by itself, and [`takeover`](../../docs/vault.md#one-live-copy) gives neither side of a partition a quorum. The old machine should still be turned off. | `TestSecondCopiesOfOverAThirdOfTheAgentsCanSaveASecondDispatch` |

A replica that has missed outcomes is sent them by all its peers at once, so none that lies or stalls can hold it up. Each peer keeps two batches in flight, and begins again from the replica's status if one is lost.
The replica verifies every outcome before it stores that. Each peer has [a budget](../../internal/protocol/history/sending.go) of bytes and work. A damaged record in the middle of a ledger is fetched by itself, and so are proofs.

**The confirming round.** A replica confirms with a **receipt**, and for a dispatch only with the whole of that on its own disk. The leader gives the first receipt for a dispatch, if it has heard
a quorum of the agents in the last 2 s on links that are still open, and the witnesses follow it. Each replica that has a majority's receipts sends them to the agents. An agent checks them against the roster in force, and only then
**confirms**, with a BLS share. The committed outcome goes into the ledger, which only grows. Until then the interval is *unknown*.

**Retired keys.** Three rules leave a thief nothing, once a quorum has the amendment:

- **Each set of the replicas' keys has its own 15,000,000 turns,** above all earlier ones. Whatever retired keys sign for is therefore in the past. Signed documents hold turns and round numbers in full.
  `tieline status` and the console count them from the last change of keys.
- **An agent signs for a new outcome only after a majority of the replicas.** A witness signs as soon as it has checked a final round, and sends the agents a **vouch** that says so. It keeps the signature back until the grace has passed.
  So a retired key finds no certificate that lacks only its witness.
- **A notice counts only with the keys in force.** The replicas sign it again after a change.

An agent that still lacks the amendment counts as faulty. If a quorum does, a thief with a majority's keys is to those agents [a majority of lying replicas](../../SECURITY.md#what-no-agreement-protocol-can-do), and can commit refusals that no honest replica sees.
So an agent keeps up to 864 refusals since the dispatch in force, and sends a replica the one that its ledger lacks.

**Restarting.** Every start is treated alike, whatever the state of the disk. A disk that comes back old or empty still counts as one fault in that interval, since its owner may have forgotten a final round that it signed.

A **replica** is *recovering*: it gives no vote and answers no client until a probe has passed, and it then takes the latest lock as its own. It still echoes the probes of
others, so replicas that restart together do not wait for one another. An empty disk never starts a history: only the command that creates the pool does.

A majority of replicas that have gone back to old disks would pass each other's probes. So a replica is **anchored** only once it has been level, since its start, with a quorum of the agents, or with a majority of replicas that
are anchored. It then takes the latest lock as its own once more. Until then it neither [refuses](../../docs/protocol.md#refusing) for time, gives notice nor says what is newest, however long that takes.
So after most of the replicas have restarted with the agents away, [the verdict misses its deadline](../../SECURITY.md#what-no-agreement-protocol-can-do). A running replica stays anchored when its keys change.
Without the agents, a replica that restarts must hear every other one, on their own link or by a [detour](../../docs/absence.md#detours).

If a quorum of the agents have gone back too, a second history can start. So an agent that is sent an outcome which does not name its dispatch as the one before shows the sender that dispatch.
A replica whose ledger has another outcome for that interval stops for good, if the dispatch was confirmed under the roster in force.

An agent's round numbers go on rising even if the whole pool has lost power, because it marks them as used on its disk before it signs them.

A liar that echoes a probe can claim to be behind, which hides nothing, or ahead, which only keeps it from being counted.
Agents confirm after the replicas so that the replicas know among themselves whether a dispatch can have been saved, which their notice needs.
