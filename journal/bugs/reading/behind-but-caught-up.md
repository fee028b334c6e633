# An agent that was paused, cut off or stuck said `caught_up`

**How it showed.** It served interval 6 when 16 was saved, and its stream said nothing. On a disk that hung, `/readyz` stayed 200 too.

**Found by.** Tests of the inputs and of the core.

**Cause.** `caught_up` meant only that the agent had rejoined since its start, and only the agent's loop could change it.

**Fix.** It is worked out for each answer. It is false without a majority of links, while an outcome is overdue, and from a stall of the loop until a second after. A stream looks four times a second. A loop that has stood for 15 s is not ready.

**Test.** `TestAnAgentThatIsCutOffOrHasJustStartedClaimsNoMoreThanItKnows`, `TestALoopThatHasStalledIsBehindUntilItsBacklogHasCome`, `TestAnAgentIsBehindOnceAnOutcomeIsOverdue` and `TestTheStreamTellsWhenTheAgentFallsBehind`.

**Cost.** An answer still asks no replica. So a line that dies in silence shows only when its links time out or a deadline passes, and a pause of under 1.5 s not at all.
