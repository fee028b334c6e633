# An unsigned dispatch crashed every reader, and any agent that read it

**How it showed.** One replica's API added a requirement for reserve to a dispatch of a pool that has no product. `verify`, `status`, `export`, `statement` and `audit` panicked. So did each agent whose console or statement asked that replica, and the pool stopped.

**Found by.** A test of the clients, behind a proxy that altered answers.

**Cause.** To save time, a dispatch was laid out while it was being verified. The layout looks a shortfall's product up in the pool's rules. The mirror and the client read on goroutines of their own, where nothing recovered.

**Fix.** A document is verified first, and laid out afterwards. Each goroutine that reads for the client, the mirror or a statement also turns a panic into that read's error, with `parallel.Contain`.

**Test.** `TestADispatchIsNotLaidOutUntilItIsVerified`, `TestAPanicInReadingOneReplicaCostsOnlyItsAnswer` and `TestAPanicInOneReadIsThatReadsError`.

**Cost.** A read takes the sum of the check and the layout, and not the longer of the two.
