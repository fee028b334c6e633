# Taking a request back uncovered an earlier row beyond a bound

**How it showed.** A request overruled a mistyped row of an earlier interval. It was deleted, and 110,000 MW passed a bound of 1,000.

**Found by.** A test of the inputs, on real processes.

**Cause.** Only rows of the same interval and list were checked, and only if a whole list went.

**Fix.** Requests and deletions pass one gate, which checks all that would differ in force.

**Test.** `TestNothingThatARequestOverruledIsUncoveredBeyondABound`.

**Cost.** With bounds set, to replace a list builds the interval's inputs a few more times.
