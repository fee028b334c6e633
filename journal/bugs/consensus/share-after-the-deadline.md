# A paused agent gives its share of a seal after the deadline (open)

**How it showed.** An agent was paused in the middle of its check, and gave its share when it woke, 9 s after the deadline. That happened in 4 of 9 runs of one scenario, and changed no outcome.

**Found by.** A record of a pool under aimed faults, on real processes.

**Cause.** A step is given the time once, as it begins, and `seal` in `protocol/agent` holds the deadline to that.

**Cure.** None has been tried. The node could read the clock again before it sends, which would narrow the window.

**Test.** None. The pause must fall inside one step, and the simulator's steps take no time.
