# A replica that restarted before its move was amended could not be reached

**How it showed.** An operator ran `pool rotate --address --url` with new ports, and the replica restarted before the amendment. It listened where nobody looked for it. With one more replica down, the pool stopped, and the amendment could not be submitted either.

**Found by.** A tester, on real processes.

**Cause.** The command rewrote `listen` and `api` in `config.json` at once, though the roster changes only with the amendment.

**Fix.** The command also records the former places, under `while_listed`. A replica that starts uses those for as long as its `pool.json` lists the former address or URL. A second rotation keeps them.

**Test.** `TestAReplicaThatRestartsBeforeItsMoveIsAmendedListensWhereItIsLookedFor`.

**Cost.** At first this stranded [a replica that missed the amendment](moved-replica-missed-its-amendment.md). Earlier programs do not know the new field.
