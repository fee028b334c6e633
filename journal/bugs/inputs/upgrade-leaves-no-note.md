# Inputs from just before the upgrade had no note

**How it showed.** An operator copied its folder, and then told the program of format 1 that a unit had tripped. The pool was upgraded. Before the region's next bid its disk failed, and the copy was restored. The unit was then dispatched at 286 MW, as fresh.

**Found by.** A tester, on real processes.

**Cause.** An agent signed its first [note](snapshot-hides-a-loss.md) only at its first change or bid in format 2. Until then nothing could show that a copy lacked what format 1 had confirmed.

**Fix.** Inputs that are inherited from format 1 count as a change, so they get a note as soon as the pool is switched.

**Test.** `TestInputsThatFormat1ConfirmedGetARevisionWithoutAnyNewRequest`.

**Cost.** An agent that goes back to any copy from before the upgrade now sits out until its inputs are restated, even if that copy lacks nothing.
