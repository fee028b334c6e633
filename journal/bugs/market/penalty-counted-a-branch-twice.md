# `penalty` counted a branch's contingency overload twice

**How it showed.** It did so if two unguarded regions listed the branch, or if that had a pair with a price and one without.

**Found by.** [A review of the format](../../reviews/review-format.md).

**Cause.** Each part lists its own worst, and all were charged.

**Fix.** In format 4 only the worst has a `price`. The others stay listed, since the parts' digests are rebuilt from the list.

**Test.** `TestABranchPaysOnlyForItsWorstContingencyWhoeverListsIt`.

**Cost.** A verifier needs the rule.
