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

[All three have since been removed or counted](last-call.md#the-three-costs).
