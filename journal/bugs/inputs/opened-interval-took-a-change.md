# An interval that had opened, and was over, took a change

**How it showed.** A request got 409, and after a restart 204. So it did with no restart, once a deadline had passed without a quorum.

**Found by.** A check of the clients' record against the promises, and a test of the core.

**Cause.** An interval counted as opened only while the store had its bid. That was in memory until the outcome, and was deleted at a deadline with no round.

**Fix.** On a timetable, every interval with an outcome is closed to a region that has ever bid. On demand, and for a newcomer, a start closes those that have inputs. A bid whose deadline passes is written down.

**Test.** `TestAnIntervalThatEndedWithoutTheRegionTakesNoChange` and `TestABidWhoseOutcomeNeverComesIsWrittenDown`.

**Cost.** A feed gets 409 for an interval that has passed without its region, and must give the change for the next.
