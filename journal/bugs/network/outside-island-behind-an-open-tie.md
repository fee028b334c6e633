# An outside island behind an open tie brought the pool an import that nobody had scheduled

**How it showed.** A case was cut with `--outside`, and part of the outside network reached the pool only by a tie that was open. The 36.7 MW that this island lacked were listed as a shortage, and as much arrived over the closed ties.

**Found by.** The review of 582b9f50.

**Cause.** The island counted in the balance of its network, so the network's other units moved to serve a load that they could not reach.

**Fix.** Such a case is refused. The error names the bus, and says to give its island a region of its own or mark it as isolated.

**Test.** `TestAnIslandBehindAnOpenTieDoesNotChangeWhatTheOutsideExports` in `internal/power/grid`.

**Cost.** Such a case must be corrected before it loads.
