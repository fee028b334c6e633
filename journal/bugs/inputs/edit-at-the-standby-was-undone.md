# An edit in the live folder was undone by a restart with `takeover`

**How it showed.** A unit that had been derated to 50 MW made 118.

**Found by.** A test of amended inputs, on real processes.

**Cause.** Every takeover disowned the folder's lineage, even if the agent had last run there.

**Fix.** That step is deleted. Each takeover makes a new setup, so a folder that the agent has left is an old copy without it.

**Test.** `TestAnEditCountsInTheLiveFolderThoughThatIsRestartedByATakeover`.

**Cost.** A takeover by format 3's program makes no new setup. An edit that was left in the old folder then counts on the move back, as it does with that program.
