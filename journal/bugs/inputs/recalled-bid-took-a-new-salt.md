# A disclosed bid took a new salt after a restart

**How it showed.** An agent died as it disclosed its data. The next run bid the same data under another commitment.

**Found by.** The long tests, after salts came to depend on [the count of changes](../../decisions/bids-and-losses.md).

**Cause.** The stored bid lacked its salting.

**Fix.** It is stored with it, and taken up as it was.

**Test.** `TestAnAgentThatDiesAsItDisclosesIsCoveredWithTheSameData`.

**Cost.** A few bytes.
