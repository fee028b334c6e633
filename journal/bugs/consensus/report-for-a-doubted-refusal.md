# An agent can send a report for an interval whose refusal it has yet to believe

**How it showed.** In one of some 70,000 runs of the simulator, the replicas alone refused an interval, a replica's keys changed, and every party went back to an old disk. An agent then rejoined before it held that refusal, and sent a report for the interval.
It was locked on that very refusal, so it could vote for nothing else, and its readers were not told that it had caught up.

**Found by.** A long run of the simulator, on new seeds.

**Cause.** A refusal by retired keys is only its sender's word until a majority of the replicas have sent it. Two of five had. The agent [does not wait for such a claim](refusal-completed-at-an-agent.md), since a liar could otherwise keep it out for good.

**Fix.** Still open, and nothing has been tried. The report changes no outcome, but the promise is that a party catches up first.

**Test.** `TestAnAgentThatDoubtsARefusalSendsNoReportForThatInterval` is expected to fail.

**Cost.** None, since nothing is fixed.

**In format 3.** Mended, by [committing in one way only](../../decisions/one-way-to-commit.md). [Its tests changed](../../reviews/changed-tests-commit.md) with that.
