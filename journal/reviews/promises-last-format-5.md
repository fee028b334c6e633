# The last record of format 5

A check of `fbf37ef3` on real processes, by someone who wrote none of it. It has the first records of 400 agents, of faults in a storm, and of stores and corrections under load.
**No run lost an input, a dispatch or a revision, and no dispatch that was judged on its true inputs was wrong. On crowded cores, both storms had intervals go unsaved.**

## What failed

| run | verdict | cause |
| --- | --- | --- |
| `peak` in a storm, first play | **P22**: intervals 4 to 11 were refused, and all but the last had a majority and a quorum. | R13. Other work put about 17 runnable threads on each of its cores. Honest leaders used up their shares, and in most of those intervals a central solve followed. |
| The drill in a storm, first play | **P22 and P23**: interval 4 had no fault, and was neither saved nor refused within two deadlines. The drill stopped there. | R13, on the same cores: the central solve took 57 s. The drill's recording proxy then passed two frames a second between replicas, so a change of leader took 40 s. The drill's own rule found this, and `check/` only the skipped faults. |
| `chaos`, seed 8115 | The rig says P23: interval 6 was refused 12 s late. | A split took a replica and a quorum away together. P23 does not cover that, and SECURITY.md lists it. The rig asks for more. |
| `chaos`, seed 8113 | The rig says P175: no replica had the last revision at the end. | The rig gathered 4 s before that was saved. Each replica had it in all of its 1,300 later lists. It was neither verified nor judged. The rig now waits. |
| `peak` in a storm, both plays | The judge stopped at interval 3, and in the second play found a wrong count in interval 1. | The rig planned the storm after the feeds had written those two, so the judge got outages that nobody had sent. The agents' own bids show that. The rig now plans first. |
| `takeovers`, first play | No verdict, after four takeovers | The scenario met a region with no generator. It was mended, and played on the same seed. |

Each storm was played again with the same seeds and limits, on quieter cores. That shows the cause, and does not undo the first play.
A rehearsal of 400 agents on crowded cores had its first interval refused in the same way. **In all three, a pool that was only slow had its regions disclose their data, and the central solve took much of the time that was left.**
The rig gives a replica two threads, where R13 advises four cores.

In another rehearsal a region was left out, against P28 as the rig counts. It was down for 4 s, and its start took one more, which together pass the patience.

## The runs

| scenario | seed | buses, regions | deadline, s | with | saved | partial | faults | slowest, s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 8111 | 9,000, 400 | 60 | | 11 of 11 | 2 | 488 | 19.9 | held |
| `peak --storm 300` † | 8114 | 10,000, 40 | 60 | crowded cores | 5 of 13 | 1 | 66 | 45.7 | **P22**; not judged |
| the same † | | | | | 13 of 13 | 2 | 66 | 14.0 | held |
| drill, `25k+storm=300` | 8103 | 25,000, 400 | 60 | crowded cores | 3 of 4 | 0 | 0 | | **P22, P23** |
| the same | | | | | 12 of 12 | 1 | 9 | 12.5 | held |
| `corrections` | 8112 | 600, 13 | 19 | standbys, outlook | 35 of 35 | 0 | 70 | 8.2 | held |
| `chaos` | 8113 | | 60 | standbys, outlook, corrections | 15 of 15 | 1 | 54 | 11.0 | above |
| `chaos` | 8115 | | 19 | the same | 24 of 28 | 1 | 117 | 15.1 | above |
| `takeovers` † | 8116 | | 60 | standbys | 32 of 32 | 0 | 13 | 3.1 | held |
| `power-cuts` † | 8117 | | 60 | standbys | 15 of 15 | 0 | 80 | 15.0 | held |
| `regions-cut` † | 8118 | | 60 | | 14 of 14 | 10 | 15 | 5.8 | held |
| `chaos-aimed` † | 8119 | | 60 | standbys, five replicas | 26 of 26 | 0 | 33 | 22.5 | held |
| `leader-lies-faults` † | 8120 | | 60 | | 16 of 16 | 0 | 7 | 10.3 | held |

† marks the program with a clock that can be set. The rig counts a fault for each party that it kills or pauses. No time here is a measurement.
The pools of 600 buses had the whole market, three links and 20 stores. The four refusals of seed 8115 each lacked a majority or a quorum for part of the time.

- **Large pools.** `peak` strikes in the middle of each interval's rounds: the leader, a witness, a tenth of the agents, or everyone. A storm trips 300 more lines in each interval, in a fifth of the grid.
  The rig's grids are synthetic. The drill's is ACTIVSg25k, and `check/run --drilled` and the judge of large grids checked it.
- **The judge** passed every dispatch but those of the rig's first storm. In its second, intervals 1 and 3 were judged on the outages that had been sent.
- **Corrections.** 36 revisions were saved, and every replica had them all. The judge found 35 to be the optimum for the true load, and both verifiers took them. Of 1,346 readers, 1,320 were answered, never with less than had been saved, and the rest got an error.
  Faults came at the rerun and at the saving: a power cut, a damaged file, and an empty or old disk at one of only two replicas that had the revision. No first dispatch changed.
- **Stores.** 5,836 energies agreed with a separate calculation, and so did each `adder_cost`. A store was held 64 times, as it had last signed.
- **Standbys and outlooks.** The twelve aimed takeovers took 1.4 to 1.8 s. All 188 pieces of advice verified, and followed the ledger's dispatch.

## A find in the manual

A standby that took over 1.9 s before an opening answered 409 to that interval's inputs, and the region bid its older ones. A speaker writes its intent 5 s ahead, so that is the design.
No document said so. The procedure and the API's text do now.

## A second reading of the rig's patch

The patch's excuses for standbys were **less strict** than the rig had been. Nine faults were planted in a sound record or in the rig's own parts.

| planted | before | now |
| --- | --- | --- |
| A copy that sealed pleads `shared_unknown`. So does a region with no standby. | both caught | caught |
| A write that got 204 at a copy is not bid. One that got 409 is. | both caught | caught |
| A 204 takes over a second. | recorded as no answer, so its loss was allowed | recorded |
| A write that got 202 is bid in a region with no standby. | hidden | caught |
| Two copies seal different digests in one round. | hidden | caught |
| A region with a standby loses a bid with a disk, which L5 denies. | hidden | caught |
| 2*q* − 1 halves are up, which is a quorum. | any refusal was excused | not excused |

`takeovers` also waited without a verdict while both copies spoke, and looked for a needless takeover only once. It now demands the right speaker in every region before each fault.

These changes have had no second reader. Nor have the new `stores.py`, `revisions.py`, `peak` and `corrections`. With 400 regions, the crowd reads 40 of them, and the 387 feeds that do not race ask and retry less often.
The wait for the last revision and the earlier planning of a storm came after the runs above.

## Not tried

Model loads under faults, so P147, P148 and P150 rest on tests and [an earlier check](promises-format-5.md). Whether advice has the right figures. A correction across an amendment, or one that holds a region or that a region with a standby proposes.
`handover`, removing a standby, liars beside standbys, wrong clocks and thin lines. Stores, standbys or corrections in a large pool, and 70,000 buses.
