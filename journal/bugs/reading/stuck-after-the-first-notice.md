# A console that saw a notice of interval 1 never worked again

**How it showed.** The quorum was lost before the pool's first outcome. Afterwards the console, and that agent's statement, answered 503 for ever.

**Found by.** A test of the console under faults.

**Cause.** The client told each replica what it had, which was `have=0`. Replicas turn that away, so what it had never changed.

**Fix.** It says what it has only if that is a committed outcome.

**Test.** `TestASourceGoesOnFromANoticeOfThePoolsFirstInterval`.

**Cost.** None.
