# A paused agent gave its share of a seal after the deadline

**How it showed.** An agent was paused in the middle of its check, and gave its share when it woke, 9 s after the deadline. That happened in 4 of 9 runs of one scenario, and changed no outcome.

**Found by.** A record of a pool under aimed faults, on real processes.

**Cause.** A step is given the time once, as it begins, and `seal` in `protocol/agent` held the deadline to that.

**Fix.** The node reads the clock again once the step's writes are durable. If the deadline has passed, the agent sends nothing, and has declined.
A pause can still fall between that reading and the socket. No program can close that gap, and to all others it is a delay in the network of a share that was given in time.

**Test.** `TestAnAgentThatIsPausedWhileItSealsGivesNoShareAfterTheDeadline`. The scenario was not run again on real processes.

**Cost.** None.
