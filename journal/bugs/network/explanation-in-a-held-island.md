# An explanation counted a held island's shortage twice

**How it showed.** A link from the outside fed an island of a held region, and its schedule fell by 80 MW. The explanation of a price there gave a line 180 MW, where the dispatch had 100. No price or payment was wrong.

**Found by.** A test of held regions on a real pool. No release has the bug.

**Cause.** An explanation adds a dispatch's curtailments to the stand-ins' injections. An island's injections had never lost what its curtailment made up for.

**Fix.** A replica keeps, for its explanations, the injections with that taken off.

**Test.** `TestAHeldIslandsShortageIsCountedOnceInWhatItInjects`.
