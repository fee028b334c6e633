# A second file for the coming interval was not held to the jump

**How it showed.** A feed wrote `loads.csv` twice for one interval. The second had 2,000 MW in place of 20, with `max_jump_mw` at 10. It was bid, and sealed as fresh.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Any jump is allowed from inputs that were lost, or were never given. Once the files had moved on to the coming interval, the loads of the one before looked like either.

**Fix.** Only a loss of the disk lifts the bound. If the files no longer have the last loads that were bid, the jump is measured from that bid, which the agent has on its disk.

**Test.** `TestASecondFileForTheComingIntervalIsHeldToTheJump`.

**Cost.** None.
