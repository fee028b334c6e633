# A leap of the clock cannot be told from a suspension (open)

**How it showed.** In three ways:

- If every clock leaps ahead and stays so for a tenth of the leap, intervals are refused as far as the leap reaches.
- One agent whose clock leaps past the deadline is left out while that lasts.
- Most replicas and half the agents start an hour behind, and are set right five seconds later. The pool then saves nothing for six minutes. It needs no restart.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** A party [believes a leap](../../decisions/suspension.md) once it has lasted a tenth of its length, and an agent seals nothing that would be late if the leap were true.

**Cure.** None has been tried. A challenge and an answer would let the replicas' clocks acquit one agent.

**Test.** `TestALastingLeapOfEveryClockUsesUpNoFuture`, `TestAnAgentWhoseClockLeapsAheadStaysIn` and `TestAPoolThatStartsOnClocksThatAreBehindGoesOnOnceTheyAreRight`, which are expected to fail.
