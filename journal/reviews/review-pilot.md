# A new user's pilot, and a second reading of takeovers and disputes

RTS-GMLC ran in four regions on three sites, with N-1 and a period of 3 s, on a program from `scripts/release`. One from `go install` in a clone of a local git URL solved the ten small cases:
nine are right, and `whole-transformer-lost` needs contingencies of several branches. Two more pools had HVDC links, and a RAW file with an outside network. All seven tasks were done from the manual.

## Found

| what happened | cause | now |
| --- | --- | --- |
| A reading of 3,000 MW drove a price to −$1,000. `solve --correct` with `{"telemetry": []}` said that nobody would gain without it. | An agent takes an empty list to undo that interval's. A correction laid it over the bid, which changed nothing. | It takes the readings back. Any other empty list is an error, since a bid does not say what came before. |
| After an edit of `region.json`, a standby took over and bid 1,980 MW for 2,030, without a word. | The vault has only that file's digest, and the manual did not ask for a new standby after an edit. A restored folder fares the same. | The manual asks for one, and any start on another file than the last run's is logged. **The old figures are still bid.** The cure is to keep the file in the vault, which would also keep every export whole. `TestAnOldCopyOfAFolderDoesNotBidItsOldRegionFile` shows the bug with a restored folder. |
| A statement had a link's flow under `exchange`, its losses under `rent`, and a tie 2000000000. | The manual was older than links. | It says so. |

Left as they are: a statement that starts before the pool did is an error, which names the start. `standby` wants a new folder each time. `warnings` in `dispatch` follows a request by up to one poll, though the header is at once.
A price's split takes a bus's number, and not its name. Each `pool` command repeats the warning of a short deadline.

## What held

- **Thirty takeovers, there and back.** The live copy was frozen within 30 ms of an opening, and thawed 0.5 to 0.75 s later, about as the standby claimed. Four desks wrote to both copies throughout.
  None of 1,689 writes that got 204 was lost, nobody was named, and the old copy stopped every time. Intervals 58 to 82 all reran to their saved figures from the last copy's exports.
  Seven intervals were refused near the end, while a compiler had the same four cores, so those show nothing of progress.
  Thirty more on free cores lost none of 1,964 writes and named nobody. No interval was refused, and the region was held in three.
- **Files.** Rows outlast a move with no file. On moving back, the older file is not taken, and is named. A standby from before new equipment sits out, and says why.
- **Reruns** gave the saved figures with a held region, offers bid at a new cap, telemetry, links and an outside network.

## Only read

- A liar cannot block a move: it can sign no answer to the roll call, and its silence costs one wait. It cannot stop an agent: a note must be newer than the agent's own to count, and a standby's claim has no term.
- A standby has an empty disk, so it counts as faulty in the interval of its move, like any such agent. It does not remember the old copy's votes.
- An excerpt must have its part and every neighbour's ties, and a statement checks each span and the chain. So a replica can drop nothing from one.
- `verify` holds an export to the load and cost that were signed. A region that moves load between its buses in the text passes, and only the rerun shows that, without saying whose it was.

## Changed tests

Those of [files](changed-tests-files.md), [times](changed-tests-times.md) and [the console](changed-tests-console.md) are as strict as before, as are the drill's stamps.

| test | verdict |
| --- | --- |
| `TestNoWriteThatGot204IsLost`, restoring every replica | The checks are the same. No interval now runs during or after those three cases, but none was asserted before. |
| `inputs_are_committed` | It excuses only an impostor, in its own interval. |
| `TestLeadersDoNotEachWaitForAnAgentThatWithholdsItsShareOfTheSeal` | The new excuse infers a late change of leader, and does not see one. None of the 80 runs uses it today: each has one change, where two are allowed. |
| `TestALargeRegionOnAThinLineStaysInThoughALiarTakesItsFirstWholeReport` | Stricter: it keeps its old moment. |

This reading changed `TestDeploymentGuideWorksAsWritten`. It runs the same commands, from the pages where they now stand. The PSS/E pool has its own ports, and the restored replica's data is moved aside and not deleted.
Checked by another reader, who compared the scripts before and after: as strict. No command or check is lost. The procedures now follow the PSS/E pool, where they came before it.

## The manual

The deployment guide and the runbook had 40 KB each, and four procedures twice. Each now stands once, in `procedures.md` (30 KB), which leaves them 31 and 18. That saved only 1 KB:
the copies were short, and said different things. Putting them all in the runbook made that 48 KB.
