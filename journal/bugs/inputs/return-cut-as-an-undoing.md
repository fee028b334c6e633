# A lent unit came back on old inputs

**How it showed.** A bus and its unit were to pass to a neighbour, and back five intervals later. Both changes were scheduled ahead. The file for the return was matched with no `--first-interval`, and then proposed with one.
The unit tripped while it was lent. Once it was back it was dispatched at 50 MW, on its offer from before the loan, and its bus had the old load. Nothing warned.

**Found by.** An old script, [restated for `pool recut`](../../reviews/promises-format-5.md) with that slip. With the interval given to both commands, the region waits for new inputs.

**Cause.** A file that is cut for a time before the loan calls the loan off, so the unit keeps its `inputs_from`. `not_before` keeps a file from holding sooner than it was cut for, but nothing kept it from holding later.
`rotate --region` matches a plain file for the next interval, so it led to the same.

**Fix.** The region's own `consent` declines a scheduled file that has a piece with its present `inputs_from`, if that piece will have gone by then.

**What that left (W37).** Only the region's folder shows this, so the others' consents could still carry such a draft. Nor was an undoing caught that is amended only after the loan has begun.

**The second fix.** `pool recut` marks what it keeps from going with `stays`. As such a file comes into force, the agent sees whether the file before lacked the piece. If so it records the return in its vault, and goes on as if the file had been cut for that interval.
We had meant to date a return by the rosters alone, but an amendment that is not scheduled does not say when it was made. So an agent that first hears of an undoing after the piece was to go takes it to have gone. If it had not, the region gives its inputs again, and is told to.
Like the date of a model of the outside, the record is lost with the vault.

**Tests.** `TestAModelThatCallsOffARetirementIsNotScheduledForAfterIt`, `TestAUnitWhoseGoingIsCalledOffTooLateDoesNotReturnOnItsOldInputs`, `TestAUnitWhoseGoingIsCalledOffInTimeKeepsItsInputs`.
