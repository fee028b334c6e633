# A tangled disclosure took seconds to reject, and so stopped the pool

**How it showed.** A region of 8,500 buses disclosed, unasked, a network whose lines were joined at random. The report had 360 kB, and held each replica's loop
for 3.8 s. Real nodes saved nothing in 60 s.

**Found by.** The review of 582b9f50.

**Cause.** A replica factors a disclosed network to validate the report, and the only bound on that work was 5 billion updates.

**Fix.** It gives up at the bound by which a central solve already called a region tangled: 3 million updates, and 500 for each line. A disclosure of [thousands of islands](disclosure-of-many-islands.md) is still costly.

**Test.** `TestATangledDisclosureIsNotCostlyToFactor`, and `TestAgentCannotStopThePoolWithADisclosureThatIsCostlyToFactor` on a real replica. Both compare
processor times. The second once had to save an interval of 20,000 buses first, which failed on crowded cores.

**Cost.** An honest disclosure is factored twice. At 8,500 buses it takes about 65 ms to validate, and took 43.
