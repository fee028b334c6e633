# Ten wrong answers and refusals in plain use

Found at e9d505af, by a check from outside and by trying other programs' bug reports on small grids of our own. All are mended.

| what happened | cause | cure | test |
| --- | --- | --- | --- |
| A tie carried 150 MW where its angle limit allowed 70, and nothing was listed. | `assemble` took a region whose interface the map lacked, and the agent only warned. | `assemble` and `propose` open each new stand-in, and decline with the flags to add. | `one_answer.txtar` |
| A note that said `offline`, or a ticket `#4711`, had all of a feed's files rejected. | The values of unread columns were searched for signs of a status. | Only headings decide. A `#` is in doubt only if the row would look like the others without it. | `TestNoValueInAColumnOfTheUsersOwnHasAFileRefused` |
| `solve` bid a reading of 4,000 MW for a unit of 400, and a pool did not. | The rule was in the agent's store. | It is in `grid`, for both. | `one_answer.txtar` |
| A rerun needed an enrolment, and the changelog did not say so. | | The step is listed. An undispatched region's network is nowhere else. | |
| 150 MW crossed an 80 MW coupler. | Closed switches inside a RAW bus were merged, ratings and all. | A section is parted at each rated switch. | `one_answer.txtar`, `TestARatingOnAClosedSwitch…` |
| A line that was out still drew its leakage, and one that was put in drew none. | `GI` and `GJ` became load as the file was read. | The region's file lists them, and `With` moves them with the status. | `one_answer.txtar` |
| One stray byte garbled every accented name. | The encoding was guessed. | UTF-8, or UTF-16 with its mark. Anything else is an error with its line. | `TestAStrayByte…` |
| `market.json` was refused for a byte order mark. | JSON files did not go through `plaintext`. | They do. | `TestAJSONFileMayHaveAMark…` |
| A case that lacked a section blamed a good record, or asked for offers. | | The error names `mpc.gencost`, or the RAW section whose last line is missing. | `TestASectionThatIsLeftOutIsNamed` |
| Opposed links burnt power. | | [Cables](../../decisions/cables.md). | `cable.txtar` |

## What each cure costs

- **Interfaces.** Adding the map from the enrolments by itself was rejected: two operators with models of their own may each have an interface 1, and the sum of both would be a wrong limit.
  Members can still take an interface off the map on purpose, and the agent then says which limits are unkept.
- **Own columns.** A column called `code` with `OUT` and `ON`, or `Leistung` with figures, was refused where a column was left out. It is now not read, as the manual says.
- **Rated switches.** Each is a branch, and so a contingency under `"all"`. A bus's loads can land on several pieces, and a load for the whole bus would then count twice, so a workload that gives one is refused.
  A running pool gets the pieces only when its operator cuts the region again.
  The bar with the most loads first kept the bus's number. The bars then swapped when the coupler opened, so the rule is now that of an open switch.
- **Leakage.** The file says whether each is in its bus's shunt. Inferring that from the status counted one twice after an edit. Each end goes by its own status. A tie that only the far end has opened is still charged from this one.
- **Encodings.** A file in Windows-1252 with an accent must be saved again. The old script `accent-in-a-windows-name` wanted it read, and `TestANameIsFoundOrItsEncodingIsBlamed` takes its place.
  `pool.json` and documents from the API are written by the program, and a running party reads those as they are.
