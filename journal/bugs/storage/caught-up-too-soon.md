# An agent said `caught_up` while it lacked a dispatch that it had already shown

**How it showed.** The leader saved an interval, told one agent, and lost power. That agent came back with an old disk, rejoined on the lock alone, and gave its operator the dispatch before as current.

**Found by.** The review of 582b9f50.

**Cause.** The agent reported its right to vote as being up to date.

**Fix.** An agent that rejoins on a lock votes at once, but says that it has caught up only when that interval is committed.

**Test.** `TestAgentIsNotCaughtUpWhileItLacksADispatchThatItHasShown`.

**Cost.** An agent that restarts while an interval is locked is not `caught_up` until that interval ends.
