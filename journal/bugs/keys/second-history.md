# Restored replicas refused intervals that had been saved

**How it showed.** All three replicas came back from hourly backups. They found the missing intervals overdue and refused them by themselves, and served those refusals, even while every agent showed a later outcome. The same happened with two empty disks and a third that was whole but behind.

**Found by.** The review of 582b9f50.

**Cause.** A backup carried the mark `founded`, and one peer with that mark let the others rejoin. Nothing that allowed a refusal or a read asked whether the interval was known to be committed.

**Fix.** `restore` swaps that mark for `restored`. A replica without it rejoins only beside a majority that have it, or once it is level with a quorum of the agents. No replica joins a refusal, or passes a read, while it has been shown a later outcome, and none refuses for time or passes a read while over a third of the agents claim one. With real processes, three old disks still served a stale read in the moment before the agents had dialled. So after a start, [reads wait for a quorum of the agents](../consensus/old-disks-answer-before-an-agent-is-heard.md). Old disks that were put back by other means carry no mark, so [refusals wait for the agents too](../consensus/old-disks-refuse-without-the-agents.md).

**Test.** `TestReplicasThatHaveJustStartedHearTheAgentsBeforeTheySayWhatIsNewest`, `TestRestoredReplicasRefuseNoIntervalThatWasSaved`, `TestReplicasOnOldDisksRefuseNoIntervalThatTheAgentsShowSaved` and `TestOneWholeDiskThatIsBehindStartsNoSecondHistory`.

**Cost.** A pool that has lost a majority of its disks waits for a quorum of its agents.
