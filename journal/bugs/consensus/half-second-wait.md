# A region that was just back was left out after half a second

**How it showed.** An agent that started within a second of the opening was left out, and so was one that restarted just before it with an empty disk and was a second slow.
Nobody had to be at fault. The soak met it in 4 of 10,124 dispatches, and both the simulator's referee and `check/` excused it.

**Found by.** The review of 582b9f50.

**Cause.** A shortcut for speed: a region's silence before the opening counted against its patience, so one that had been down for a while got only half a second.

**Fix.** Each interval gives every region the whole patience, from the moment at which a quorum has opened it. The referee's excuse is gone too.
The stricter referee then showed the same shortcut for a region whose clock is wrong at the opening, and that has gone as well.

**Test.** `TestRegionThatStartsWithinASecondOfTheOpeningIsInTheDispatch` and `TestSlowRegionThatIsBackAtTheOpeningIsInTheDispatch`. For the clock, `TestRegionWhoseClockIsSetRightASecondAfterTheOpeningIsInTheDispatch`. `TestRegionThatWasGoneBeforeTheOpeningHasTheWholePatience` and `TestARegionThatStaysAwayHasTheWholePatienceInEachInterval` replace two tests that demanded the shortcut.

`TestRegionThatDoesNotOpenCostsThePatienceAndNoMore` then failed by 60 ms under ADMM. It allowed the patience and the time of a calm interval, which has neither the audit of an absent region (44 ms)
nor the tick that finds the patience up (30 ms). It had passed only because the region lost the last 50 ms of its patience to this bug. It now allows for both, and also demands the whole patience.

**Cost.** While any region is down or has a wrong clock, each interval takes about 5.3 s and not 0.8 s.
