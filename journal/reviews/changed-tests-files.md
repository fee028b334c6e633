# Tests that changed as more files were read

| test | change, and why |
| --- | --- |
| `TestACaseIsNeverReadAsAnotherGrid`, `cmd/tieline/testdata/case.txtar` | `dcline` is now read, so the script refuses `branchdc` instead. `TestBadLinksNameTheirLine` has the refusals of code that changes `dcline`. |
| `TestWhatARawFileHasAndWeDoNotModelIsRefusedByName` | Lost its two-terminal, VSC and substation rows, which `link_test.go` and `psse_substation_test.go` now read. |
| `TestASubstationThatIsNotAsItsBusesSayIsRefused` | Removed. `TestAClosedSwitchJoinsTwoBusesAndADeadNodeJoinsNothing` gives both its cases their meaning. |
| `TestAMachineAtALoadBusIsNotDispatchedInSilence` | Stricter: the file must load, with the machine off and a remark. |
| `TestBadRawFilesNameTheirLine` | Version 31 is refused in place of 32, in new words. |
| `TestDamagedRawFilesCauseNoPanic`, `FuzzParseRaw` | Their seeds have real links and substations, which are no longer ignored. |
| The workload's test of bad files | `bus,interval,mw` is now a good header, so the bad one is `bus,interval,kw`. |
| `FuzzParseCase` | No longer compares `References`. The writer chooses its own one reference bus, as MATPOWER needs, and the fuzzer found a case whose own was another. |
