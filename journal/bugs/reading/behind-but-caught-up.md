# An agent that was paused, cut off or stuck said `caught_up`

**How it showed.** It served interval 6 when 16 was saved, and its stream said nothing. On a disk that hung, `/readyz` stayed 200 too.

**Found by.** Tests of the inputs and of the core.

**Cause.** `caught_up` meant only that the agent had rejoined since its start, and only the agent's loop could change it.

**Fix.** It is worked out for each answer. It is false without a majority of links, while an outcome is overdue, and from a stall of the loop until a second after. A stream looks four times a second. A loop that has stood for 15 s is not ready.

**Test.** `TestAnAgentThatIsCutOffOrHasJustStartedClaimsNoMoreThanItKnows`, `TestALoopThatHasStalledIsBehindUntilItsBacklogHasCome`, `TestAnAgentIsBehindOnceAnOutcomeIsOverdue` and `TestTheStreamTellsWhenTheAgentFallsBehind`.

**What that left.** No answer asked a replica, so a pause of under 1.5 s, or a line that died in silence, did not show. No timer can cure that.

**Second fix.** Under format 4 each answer waits for a fresh question, a `Recency`, to come back from a majority. A replica answers after a probe, as it does a reader, with the last interval that is committed or locked. Readers share a round trip.

**Test.** `TestAnAgentThatMissedAnIntervalInAPauseDoesNotSayThatItHasCaughtUp` and `TestOnlyAMajoritysFreshAnswersShowThatNothingWasMissed`.

**Cost.** Two round trips for an answer or a stream's event, and the patience at most. With a limit of one second, a region with a round trip of 1 s never caught up (`TestAnAgentOnASlowLinkIsShownToHaveCaughtUp`). An open stream asks each second. While a replica is away a probe asks the agents, a few times a second at most. Format 3 keeps the bug.
