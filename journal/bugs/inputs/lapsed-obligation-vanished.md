# A lapsed obligation was pruned with its warning

**How it showed.** A product was replaced. The dispatch held no reserve, and `warnings` was empty before and after.

**Found by.** A test of amended inputs, on real processes.

**Cause.** Pruning dropped lapsed requests after four intervals, and no lapse was foretold.

**Fix.** A lapse is named from when it is scheduled until it is mended, or for 2,016 intervals. Each topic's last lapsed request is kept so long.

**Test.** `TestALapseIsForetoldAndIsNamedUntilItIsMendedOrLongPast`.

**Cost.** A request that was rightly dropped is named for that long too.
