# A second history went unnoticed while it was just as long as the first

**How it showed.** `TestReplicasStopServingASecondHistoryOnceAnAgentShowsTheFirst` failed under ADMM, in every run. An agent came back with the true dispatch of interval 3, and the replicas went on serving their own.

**Found by.** The project's CI.

**Cause.** An agent showed its dispatch only in answer to a newer outcome that did not follow it. Here both histories ended at interval 3. Under bids the test had passed because that agent had stopped before it stored interval 3.

**Fix.** After a start, an agent also shows its dispatch to each replica that has committed just as much. An agent that was only cut off still shows it with the next outcome, within a period.

**Test.** That test, which is unchanged.

**Cost.** One small message to each replica at an agent's start.
