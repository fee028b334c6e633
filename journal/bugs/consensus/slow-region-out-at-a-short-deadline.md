# At a deadline of 20 s, a region that was a second slow was left out

**How it showed.** A fault test with a deadline of 20 s had failed, and its deadline had been lengthened. Put back as it was, it left an honest slow region out
after 3.9 s, beside one agent that never converged.

**Found by.** The review of 582b9f50.

**Cause.** The patience was a twelfth of the deadline, and the allowed delay at most half of that: 0.83 s. So the slow region was charged for every answer.

**Fix.** The default patience is at least 2.1 s, or a ninth of the deadline if that is less. So a slow region's answers cost it nothing from 19 s on.

**Test.** `TestSlowRegionStaysInAtTheDeadlineThatItsTestOnceHad`.

**Cost.** At deadlines from 14 to 25 s, a silent region is waited for up to 0.53 s longer. The whole sum still does not hold there.
