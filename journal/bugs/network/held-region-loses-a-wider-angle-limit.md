# A held region loses an input that widens its angle limits

*Ended in format 5: see [the held region](../../decisions/held-as-bid.md). The rest is as it stood before that.*

**How it shows.** An input widens the interface of a line's uneven angle limits to 500 MW. The region is down when a new file comes into force, which only adds a bus.
It is held on the file's 35 MW. The pool costs $10,358/h, and $6,576/h once the region is back with no new input. No limit is exceeded.

**Found by.** A test of amendments on real pools. It came with bea8ba90 or the fix before that: 42341437 keeps the input.

**Cause.** `TakeInterfaceChanges` takes the tighter of the signed and the filed angle limits, even if the file changes neither, since a branch that was signed open has none.

**Tried, and undone.** 3121542d kept a signed limit if the earlier enrolled stand-in had the same as the new one. That cured this case. But a test of it on real pools held a region on 9 degrees where its files had 2,
after an edit of `region.json` and two files at once. Too tight is the lesser harm.

**Test.** `TestAHeldRegionKeepsAnInputThatWidensItsAngleLimits` is expected to fail.
