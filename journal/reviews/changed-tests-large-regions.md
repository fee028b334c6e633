# Tests changed for large regions

| test | change | why |
| --- | --- | --- |
| `TestAbridgedReportsOutliveTheReplicasThatCouldRestoreThem`, and those of `whole_reports_test.go` that restart replicas | Their large region has an idle tangle of lines as well. | With its mesh the region's reports became short, and its rounds too few for the fault to fire. No report may hold the tangle, so they are as long as before. `TestAReportWithAMeshOutlivesTheReplicasThatHeldTheMesh` plays the old grid. |
| `TestAnAbridgedReportIsRestoredToTheBit` | It also restores each report with its factors written out. | A report with a mesh has no tails. |
| `TestAProofIsValidOnlyIfALinkWouldTakeIt` | Its guard no longer calls `Cost.Decodes`. | That rule is gone. |
