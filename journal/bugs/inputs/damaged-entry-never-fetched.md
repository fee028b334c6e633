# A running agent never fetched a damaged entry of its vault

**How it showed.** One flipped bit gave 410 for up to 14 intervals, though every replica had the entry.

**Found by.** A test of the backups.

**Cause.** An agent read its past once in each run.

**Fix.** A read that misses an entry has it fetched, and answers 503 until it is there or the replicas have said that they lack it. The agent also reads its entries again and again, as a replica does.

**Test.** `TestARunningAgentFetchesAnEntryThatIsDamaged`, `TestAnAgentLearnsThatNobodyHasAnEntry` and `TestAnIntervalThatTheDiskLacksIsNotAnsweredWithTheBaseCase`.

**Cost.** A pass reads 256 entries in a beat. It begins at most once a minute, and rests for twenty times its length, up to a day.
