# Tests changed with the audits of a lost site

- `agent.TestTheDispatchDoesNotDecideWhatIsAudited` begins twenty audits of one dispatch. It now forgets the last audit before each, as it forgot the count of draws, since a repeated dispatch keeps its draw.
- `agent.TestAStandInIsFetchedOnceButEachDispatchIsCheckedAgainstIt` moves an angle of its second dispatch by 10⁻¹⁵. Under ADMM that dispatch had the very figures of the first, and so needs no new reply.
- `check/watch` reads `/v1/dispatch` from each replica before its last sweep. With a long `--pause` it had stopped short of a dispatch that the agents rightly had in force.
  **Checked by someone else,** by reading: it is at least as strict. No check changed and no read is dropped. The new reads are judged like any other, and `nothing_lost` and `recovers` now reach the newest interval.
  An agent that shows an outcome which no replica serves still fails `in_force`.
- `sim.TestReplicaCannotKeepAnotherFromCatchingUp` also loses the lock and the content that honest peers pass on to the witness, until it has the interval. With five replicas both had reached it
  just in time, so it never fell behind, and the test failed for not having tried the mesh. Its seed, timing and demands are unchanged.

## Once slips were corrected

**Checked by someone else,** by reading: each is at least as strict. That reader then gave `OpenHeld`'s step its brief, which changed one call in `figures` mechanically.

- `TestALargeHeldRegionCannotForceADenseCentralSolve` is no longer expected to fail, and is otherwise the same.
- `TestALargeHeldRegionWhoseSheetSlipsFromItsNetworkIsSolvedInOneTry` now names the reason for which a gross slip is refused. It no longer demands that such a stand-in opens first.
- The coordinator's `takes` also measures a stand-in's slip, as replicas now do.
- `TestAnAuditorOpensALargeRegionInSeveralSteps` is no longer expected to fail. It now also sees that the audit ends in a seal.
