# A bad file dropped an outage that was waiting for room

**How it showed.** Half of the quota was used, so a planned outage waited outside the vault. Another file was then cut off, and dispatches put 150 MW on the open tie.

**Found by.** A test of the inputs, on real processes.

**Cause.** Rows that waited got in only when the whole folder was taken again.

**Fix.** Far rows that switch equipment do not wait, up to 16 KiB at a time. The spool keeps the last good file of any others, and offers that by itself while the folder has a problem.
It keeps that copy on its disk, so a restart loses none. The vault notes the first interval whose rows wait. A standby that lacks them sits out from then on, where it used to bid older figures as fresh.
If it lacks only loads, and has none so recent, it bids, and the dispatch calls those stale.

**Test.** `internal/node/inputs/waiting_test.go`, in which `TestAStandbyBidsARowThatWasWaitingForRoom` is expected to fail.

**Cost.** One synced copy of each version of a file that has rows waiting.

**Still open.** Those rows are lost with the folder, since the replicas had no room for them. `inputs.problem` names the file until it is written again.
