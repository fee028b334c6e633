# An ordinary fault can lose the evidence of a lie (open)

**How it showed.** Nobody acts on any of these lies, but:

| what happens | cause |
| --- | --- |
| A victim that is paused until the interval ends brought no proof, in 6 of 10 lies. | If it reads the outcome first, `inspect` in `protocol/agent` drops the header as stale. |
| An agent proves a lie, and restarts before any replica has the proof. | The proof is only in its memory. |
| The replicas all restart before the victim is heard. | Their headers are only in memory. |
| An agent's second report comes after the interval is saved. | `take` in `protocol/replica` drops reports of past intervals. |
| A replica on a new disk has the proof, but not who was lied to. | Peers send the proof without the agents' signatures. |

**Found by.** A test of lies under ordinary faults, on real processes. The third row was found by reading.

**Cause.** The table has each.

**Cure.** None has been tried.

**Test.** Each row has one in `internal/lab/sim/unnamed_liars_test.go`, which is expected to fail.
