# A true step in the files never got in while another desk spoke

**How it showed.** Loads came by file, and another desk sent telemetry in each interval. One load rose by 15 MW, with `max_jump_mw` at 10. Every later set of files was rejected, and the region was dispatched on its old loads, marked as stale, for good.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** A jump is allowed for each interval since the operator last spoke, and the other desk kept that at one. Requests had been cured of this, but files had not.

**Fix.** For the next interval, the count begins no later than when the files were first turned away for a bound, or than their last good loads if those are newer. Without that second clause one typing error lifted the bound for a day-ahead file, as a second tester showed.

**Test.** `TestMendedFilesCatchUpThoughAnotherDeskKeepsSpeaking` and `TestAFileThatWasTurnedAwayWidensNoJumpFromLoadsThatAreFresh`.

**Cost.** A wrong load that was written again and again got in at last, until [that was stopped](repeated-wrong-load-got-in.md). A restart begins the count anew.
