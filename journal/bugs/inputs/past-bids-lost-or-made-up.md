# Bids that were on the disk were lost, and others made up

**How it showed.** After `--vault-from none` an agent answered 410 for its last four bids, and after a restore for all the earlier ones. After a return to the pool, or a restart on a full quota, it served openings that it had never bid, and `verify` blamed it.
An agent that had left the pool served none once it was restarted.

**Found by.** Tests of the amendments, the backups and the settlement.

**Cause.** Only the vault's head led to a write, or an index that had just the pruned intervals and that no backup held. A read that found no bid made one from the inputs. No read was answered until the replicas had confirmed a claim.

**Fix.** A read [bisects all the writes on the disk](../../decisions/bids-and-losses.md#finding-a-past-bid), and opens only a bid that is stored or that matches the saved commitment. An agent that has not read its vault serves those that are known to have counted.

**Test.** `TestABidOnTheDiskOpensWhicheverChainHoldsIt`, `TestNoBidIsMadeUpForAnIntervalThatNoDiskHas`, `TestAnAgentThatHasNoVaultOpensItsPastBids` and `TestAReaderFindsAWriteInAnyChainWithoutReadingThemAll`.

**Cost.** A read opens about the logarithm of the number of writes, and those of six intervals. An interval in which the region made no bid has no `opening`.

## The last bid of an undispatched region

An agent that was down from its seal until then never saw which bid was saved, and served the later of two, or one with a guessed salt. A read of such an interval asks the replicas' API for the verified outcome, and opens the bid that matches.
`TestTheSavedBidOpensThoughItsAgentNeverSawTheOutcome` shows it. An agent that can read no replica's API answers 503. One that has left the pool may never read one again, so a request may name the commitment, which is in the dispatch.
