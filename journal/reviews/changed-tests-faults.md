# Tests changed when the dispatch came to be sealed during the wait

See [the entry](../decisions/fault-rows.md). No limit or seed changed.

| test | change | why |
| --- | --- | --- |
| `TestTheRoundsRunWhileASilentRegionIsWaitedForButNoDispatchGoesOut` | It is now `TestADispatchIsSealedWhileASilentRegionIsWaitedForButNoAgentSignsIt`. No agent may sign before the patience is up, though a lying witness vouches at once. | The dispatch goes out early, and the agents' signatures are what is held back. |
| the agent's `bench.send`, and the simulator's coups | The leader vouches too. | Or no agent would sign a dispatch with an absent region, and those tests would pass for that reason. |
| script 06 | It has the leader's vouch. | The same. |

## Freezing a process

`TestAnAgentMovesToItsStandbyWithEveryWriteThatGot204` failed once, because the old copy signed the standby's fresh number after it had been sent SIGSTOP. So it was still running, and the standby was right to decline.
The signal stops nothing until one thread has taken it, and we suppose that this one was in a sync. We did not reproduce that. `freeze` now waits until the process has stopped. No limit or assertion changed.
