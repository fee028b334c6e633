# Tests changed for large regions

| test | change | why |
| --- | --- | --- |
| `TestAbridgedReportsOutliveTheReplicasThatCouldRestoreThem`, and those of `whole_reports_test.go` that restart replicas | Their large region has an idle tangle of lines as well. | With its mesh the region's reports became short, and its rounds too few for the fault to fire. No report may hold the tangle, so they are as long as before. `TestAReportWithAMeshOutlivesTheReplicasThatHeldTheMesh` plays the old grid. |
| `TestAnAbridgedReportIsRestoredToTheBit` | It also restores each report with its factors written out. | A report with a mesh has no tails. |
| `TestAProofIsValidOnlyIfALinkWouldTakeIt` | Its guard no longer calls `Cost.Decodes`. | That rule is gone. |
| Those that use `withLongBriefs` | Its large region now changes a reactance in each interval. | Otherwise the second interval's brief would be short, and they would show nothing. |
| `TestRegionThatSwellsABriefAndDeclines…`, `…AndIsDown…` | No longer expected to fail. They keep the old grid, now `withLongSheet`. | A new open test has the grid that changes. |
| `Audit.Narrow`, a helper of `audit_test.go` | It narrows the measured outages too. | An audit now uses those. |

A second reader found those six as strict as before: no assertion on the pool, seed or fault changed. `…AndIsDown…` also passed when it was played once on the grid that changes.

A second reader has given [a verdict](promises-new-market.md#changed-tests).
