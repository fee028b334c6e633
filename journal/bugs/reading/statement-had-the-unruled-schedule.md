# An agent's statement had a gateway on a schedule that was not dispatched

**How it showed.** Two holders gave different schedules, and a gateway was dispatched at 50 MW. `statement --agent` charged its bus for 150 MW, and credited 100 on the `load` line. The totals were right.

**Found by.** A test of the market, on real processes.

**Cause.** The statement took each bus's load from the bid, without the ruling.

**Fix.** It moves the buses to the ruled schedules, by the code that does so for the dispatch.

**Test.** `TestAStatementHasAGatewayOnTheScheduleThatWasDispatched`.

**Cost.** None.
