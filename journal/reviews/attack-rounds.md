# An attack on rounds, turns, attendance and the clocks

Someone who had not written the code attacked it for 45 minutes, with the keys of one party and ordinary faults. Every finding came
from reading. Each was shown on the real state machines in the simulator before it was mended. The aims are numbered from the
worst: 3 is an honest region left out, 4 a feasible interval refused or unknown, and 5 time out of proportion.

| aim | the attack | the cause | the cure | test |
| --- | --- | --- | --- | --- |
| 3 | A leader keeps a large region's reports to itself, and issues a round every 0.6 s. | The agent sent a witness a copy only of a report that was a transfer time old, and none ever was. | That wait starts afresh only when a round has used the report. | `LeaderCannotOutrunTheCopiesOfALargeReport` |
| 3 | The same, but it shows one witness the reports, and uses them. | The other witness charged for answers that a certified round had used. | A witness charges nothing while it lacks the report that such a round names. | the same |
| 3 | A leader has one agent sign 200 small rounds a second. | After turn 1 there are 100,000 numbers to ask for. Each share goes to every replica, ahead of reports, and only unsigned ones were rationed. | An agent signs at most eight headers a second that are not certified. | `LeaderCannotFillAnAgentsLineWithItsOwnSignatures` |
| 3 | A witness sends a large region its own headers, and the leader's old ones. | The ration was 32 a second for each leader, and a header was shown again whenever it came back. | Eight a second, and only a header that is news. | `WitnessCannotFillALargeRegionsLineWithHeadersToShow` |
| 3 | A witness replays the first life of an agent that has restarted with its clock a second back. | A life won by its date if a peer sent it, and in any case if its agent did. So the two took turns, and each counted as a restart. | Lives go by date alone. An agent learns from a majority's views how to date its next. | `WitnessCannotRestartAnAgentByReplayingItsEarlierLife` |
| 3 | An agent spoils and declines one dispatch after another, while one region is absent and one is slow. | An audit takes two answers, and had the slack of one. The slow region paid a second for each dispatch. | The debt for a seal starts afresh when the agent begins its audit. | `AgentCannotSpendASlowRegionsAllowanceOnAudits` |
| 3 | A leader sends a slow region nothing, which then pauses for 3 s. | Witnesses helped after a quarter of the slack, and a slow region needs all of it. It lost up to 1.8 s of its allowance. | A known straggler is helped as soon as it owes an answer. | `LeaderCannotSpendASlowRegionsAllowanceByStarvingIt` |
| 3 | On a fast network a leader runs 260 rounds while the witnesses do not hear an agent, and then uses its first answer. | A witness judged what an agent remembers by the reports that it had itself received. | It goes by round numbers. | `LeaderCannotAskForAnAnswerThatAnAgentCanNoLongerGive` |
| 4 | One of four agents shows each header without signing it, and another is 1.03 s slow. | The leader dropped a round 1 s after a quorum had shown it, just before the share that it needed. | While an agent is unheard it waits out the slack. | `AgentCannotMakeTheLeaderDropEveryRoundBeforeASlowRegionSigns` |
| 4 | A leader refuses each interval as it opens, with a witness whose clock is a minute ahead. | The agents' clocks had only to show that the interval had opened. | They must show that its time is up, to within the patience. | `LiarAndAClockThatIsAheadRefuseNoInterval` |
| 4 | The same in a pool that runs on demand. | The agents were not asked at all. | The ages that they give count, if the replica's running time agrees. | `LiarAndALeapRefuseNoIntervalOnDemand` |
| 4 | A leader does nothing, beside a witness whose clock is a minute behind. | That witness timed no turn of an interval that had not opened. | A quorum's openings start the watch too. | `LiarAndAClockThatIsBehindStopNoInterval` |
| 5 | An agent makes the next leaders give up on it, and nobody else. With five replicas the interval took 49.8 s, and 39.6 without the trick. | Each spent a patience on a round that the witnesses would not sign, and the sum has no such row. | A status says whom its replica waits for, and a leader waits while the majority does. A witness objects after 1 s. | `LeaderDoesNotInsistOnLeavingOutARegionThatTheOthersWaitFor` |
| 5 | An agent starts over for the leader alone, in a backdated life. | The witnesses held another life, charged nothing, and ended the honest leader's turn. | One order of lives, as above, and a restart is passed on. | `AgentCannotSetTheReplicasAgainstEachOtherWithBackdatedLives` |
| 5 | A leader has a large region extend a report that the witnesses have only borrowed. The region lost 1.1 s of its allowance. | Only filed reports could restore an abridged one. | Borrowed ones can. | `ABorrowedReportCanBeExtended`, which is not the attack |

Most of these lie where a rule for honest traffic met a pace that the leader chooses, or where two replicas could keep different accounts of one agent.

## Wrong guesses

- The first cure for the clock that is ahead was not enough. An agent that keeps answering sent no standings, so after 5 s of rounds the
  witness had no opinions and trusted itself again. An agent now shows its clock twice within the patience.
- For the replayed life, we first meant to bar a life from coming back. That would have let an agent keep the replicas in different lives for good.
- Starving a slow region was expected to have it left out by itself. No steady pace of the twelve that were tried cost it more than 1.8 s.

## What held

- A replica that fills its own link to a large region with probes and requests, while it swallows the reports or the lines: 0.44 s of the allowance at most.
- An agent that declines after giving a good share of the seal. The seal is completed, and the leader carries that lock.

## What was only read

- The witness's judging of dropped rounds. A lie that is pushed out of the book comes back with the agents' shares, and holds up the later rounds. The leader then loses
  its turn, and is not named, as when it shows no witness the content.
- Requests and their lifetimes; the parts of a `Final`, an `Exhibit` and a brief that a sender could leave out; the ballots of refusals; the node's loop, whose batches are too short to stop a turn's clock.

## What the sum left out

- Once the pool hurries, each dispatch from which a region is absent takes a slow region two answers, and it pays for the second.
- In a pool of up to six agents, one that signs nothing makes the slow region's share necessary, so each round takes two of its answers.
- An agent that starts over seven times at one replica, in backdated lives, is at fault there alone. That replica loses its next turn after 1 s.

[All three have since been removed or counted](../decisions/last-call.md#the-three-costs).

## A second attack

Another reader attacked the same area, after the last call, the resting replicas and the quicker verification of reports had been added. Every finding
again came from reading, and failed in the simulator before it was mended. The tests are in [`charging_test.go`](../../internal/lab/sim/charging_test.go), but for the last.

| aim | the attack | the cause | the cure |
| --- | --- | --- | --- |
| 3 | A leader ignores an agent whose link to one witness is broken. | That witness and the leader were a majority, though the other witness heard the agent. | A witness lets one turn pass rather than side with the leader against another witness. If it leads next, it gives the region its time afresh. |
| 3 | A leader has the agents show each dispatch from a spoilt copy, and sends the witnesses the content 0.2 s later. One region is absent and one is slow. | The time for an audit ran from the quorum's answers, before any witness could send the dispatch. The slow region paid over a second for each of three. | It runs from when the witness could. |
| 3 | A replica withholds a large absent region's stand-in from an auditor on 1 Mbit/s. | The auditor waits 4 s for a copy that may be on its line, and an audit had 2 s. | That stand-in earns time as a long brief does, and only the time used is counted. Later audits begin with the replica that obliged. |
| 3 | A leader starves a slow region, whose line then drops for 2 s. | The witnesses' next copy was due only after 3.75 s. | The wait stops growing at half a second, or when the copies take half of the slowest line. |
| 3 | Nobody: an agent's links break for 1 s while it is sent the skeleton of 64 regions. | Each replica took its copy to be on its way for 10 s. It also counted copies that a back-off had kept it from sending. | A new link forgets that, and only what is sent counts. |
| 3 | A leader has the only copy of an agent's opening from before a restart on a clock that went back. It shows that to one witness. | The agent dates a new incarnation only on a majority's word, and that witness charged it for answers in the old one. | A replica that hears an agent in an earlier incarnation than it holds shows its peers the later one. |
| 5 | Under N-1 a leader hides a pair, keeps its rounds from one witness, and stops when the regions have converged. Seven turns ended, and the regions had to disclose their data. | A round was lent only by its leader. The replica without it could not check the other's update, and its own left out a pair that the other insisted on. | Any replica lends a certified round, and a new leader fetches the one that its inputs answer. |
| 5 | Where round trips take 130 ms, a leader whose turn is ending makes its own seem to take none. | Each honest replica then gave up on the other for its slow link, and the liar led again at once. | Only an interval's first leader can lose its turn for that. |
| none | No new leader ever took up the update that most agents were sent. | It had forgotten that round's content a moment before, with the rest of the turn. No test asked. | It keeps that one round, and uses it if the inputs are still the newest. |

The first six break one rule: a replica may charge an agent only for an answer that it has itself made possible. To have sent something, or to have seen a quorum answer, is not that.

### Wrong guesses

- The round that one witness lacks was expected to stop the pool. It does so only until the pool hurries, because a request for the data needs no earlier round.
- That attack first seemed to fail on every seed. The attacker's own state machine was countersigning for the honest leaders.
- For the broken link, withholding the signature was not enough. The deaf witness led next with the region already given up, and the liar countersigned.
- That cure first held for any region, and an agent and a replica with the same wrong clock then cost 15 s. It now holds only where the witness hears nothing. It still has a price:
  beside an agent that is really down, a lying witness can make each honest leader lose a turn.

### Still open

The cures for the broken link and the withheld stand-in both give an agent more time, and the sum has none to give once the pool hurries. So they end there. One
party cannot bring that about and also be the hostile replica, but a long run of rounds or another fault can. Neither case has been played.

### What held, and what was only read

Ten kinds of agent that waste time, under both methods, cost a large region on 1 Mbit/s nothing, and the interval 30.7 s at most.

Only read: the signer's rules, the last call and the share's clock, the rows of the sum, resting between intervals, and the tables that verify reports.
