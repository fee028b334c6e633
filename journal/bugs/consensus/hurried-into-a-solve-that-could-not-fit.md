# A pool with a short deadline hurried into a central solve that could not fit

**How it showed.** With 6,000 buses and a deadline of 3 s, a cold interval in which nothing went wrong was refused. Its rounds needed about 1.5 s of the 2.4
that they had.

**Found by.** The review of 582b9f50.

**Cause.** The pool hurried at a third of the deadline, however little was then left for the central solve.

**Fix.** A leader goes on with the rounds if under 4 s would remain.

**Test.** `TestPoolDoesNotHurryIntoACentralSolveThatCannotFit`.

**Cost.** With a deadline of under about 9 s, time alone no longer ends rounds that lead nowhere.
