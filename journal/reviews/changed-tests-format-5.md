# Tests that changed when formats 3 and 4 stopped running

[format-5.md](../decisions/format-5.md) has the reasons. No stored sample of formats 1 to 4 has changed.

| tests | what became of them |
| --- | --- |
| Some 45 of flooded, unguarded and absurd regions, in `coordinator`, `contingency`, `dispatch`, `figures`, `agent` and `sim` | Deleted with those rules. What held under format 4 is in `stalling_test.go`, `magnified_pairs_test.go` and `tuned_neighbour_test.go`. Readers are still tested on such documents. |
| Those of stand-ins that lapse, and those named for format 3 | Deleted. One that compared both formats keeps its newer half, under a shorter name. |
| `coordinator`: `TestALargeHeldRegionCannotForceADenseCentralSolve` | Deleted. It ran only under format 3. **Under today's rules its solve takes 7.5 times the plain one, and it allowed 3.75.** That is R23. |
| `coordinator`: `TestReplicasThatAllLieCannotLetGoOfAPair`, `TestASecondLiarThatBreaksTheSolveIsFoundWhileTheFirstIsAbsentAndAbsurd` | Deleted. Their lies cannot be encoded any more. |
| `coordinator`: the liars of the take-back, and of a split curtailment | They made their lie by running format 3's rule, and now make it directly. |
| `model`: `TestTheFactorsOfLossesAreSaneAndNeverChange` | Deleted with those two fields. |
| `sim`: the two first of `lapsed_ramps_test.go` | The region is undispatched because it loses a bus, and not by a lapse. |
| `sim`: members with no stand-in | The pool is founded in format 3, and switched before its first interval. |
| `sim`: `TestEveryKindOfMessageIsShownInAListedScript` | It excuses `PastStandIn`. `node` tests that message on the real folders. |
| `inputs`: two tests of going back to format 3's program, and the open bug R6 | Deleted. That program cannot start on a converted folder. Two tests of lost changes now confirm the change, as every live format does. |
| `admin`: the switch of format | The settings that a switch needs go in the switch itself. |
| `docs`: a flooded dispatch with false sums | Only `verify.py` must reject it. The Go reader checks an old dispatch's seal, and not its sums. |
| `solve`: gateways against format 3's figures | Deleted. |
| `scripts/check-upgrade` | `rolling` is now `running`. The other scenes cover all four formats. An old reader must stop at the switch, but need no longer say why. |
