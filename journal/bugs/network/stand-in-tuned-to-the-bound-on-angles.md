# A stand-in could stop the pool once others opened a tie

**How it showed.** A region tuned a loop with two capacitors so that 1 MW raised an angle by 9.9981 radians, and fell silent. Two other regions then opened a tie. Intervals were refused, and nobody could be left out.

**Found by.** The review of 582b9f50.

**Cause.** The screener refused a network in which 1 MW raises an angle by over 10 radians, while a stand-in was taken with up to 100.

**Fix.** The screener's bound now allows all that the rule against resonance does. By reading, links of under 0.1 MW a radian may leave a way round it, and we have no test that shows one.

**Test.** `TestAStandInCannotStopThePoolWhenOthersOpenATie` in `internal/lab/sim`.

**Cost.** Where there are capacitors, a lie about a pair must be larger before it can be proven. Witnesses still refuse it.
