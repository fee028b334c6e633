# One number for each piece of equipment, and one command that matches a new model

[The manual](../../docs/models.md) has the rules. [What the agent's store does with them](inputs-by-permanent-numbers.md) has an entry of its own.

## The problem

A model went from the case to the pool by row numbers, or by a hash of a RAW file's names. So a number could change its meaning, and four places guessed whether two things were the same: the store, the held region, the carrying of edits, and the signer's consent.
Tried as a new user would at e9d505af, a bus split dropped an outage that was in force, and a split load was counted twice, which took a price from $27 to $3,867. Of the last 33 bugs found, 14 came from the same day's fixes to that guessing.

## What was chosen

Match once, offline, where the operator can be asked, and record the result in the file. Nothing that runs compares two files.

| choice | the other option | why |
| --- | --- | --- |
| The register is sparse, and a first file has none. | An entry for every piece, which `upgrade` would write. | Old files, workloads and the digests in past bids stay as they are, so there is nothing to convert. A number that only an old file has is found in the folder and the rosters. |
| The enrolment has a salted digest of the register. | The territory alone. | A territory does not show a line's ends, so two models could fit one enrolment. With the digest, a model that changes only figures can be scheduled, and the rules about which file is meant all go. |
| A move without a name or a key is always asked about. | Take a split for granted if the figures are equal and the new bus is coupled to the old. | That is nearly always right, and so was every guess that this replaces. It costs one line typed. |
| `rotate` matches any other file itself, and takes it if nothing is asked or renumbered. | Demand the digest of `recut`'s report, as first designed. | The documented `cut` and `rotate` go on working for a plain week. Only `recut` writes its file, and it prints the report as it does, so a digest shows no more. A serial number catches the stale file that a digest would not. |
| A name passes to a successor only on the operator's word. | It stays with its first piece for good, or finds neither. | With the first, a control system that follows the case moves the wrong line in silence. With the second, one old row has all the files rejected. `passes` is refused while a file has the name. |
| Other equipment must have a register to be enrolled. | The signer's search for a unit that had taken another's number. | That declined a true change: one unit moves, and a new one takes its place. |
| The trial is of the region alone, with its ties held. | Solve the whole case. | A RAW file has no costs, and an operator has none of its neighbours' inputs. Ties that are free at some price would hide an island. |
| Interfaces follow from the enrolments. | Print flags for the clerk. | A clerk who forgot them would leave a limit on the old branches. `propose` now adds them, or declines with the merged flags. |

A week that took 10 commands now takes three from its operator, and one from each other member who consents.

## What the tests found

`lab/modeltest` plays a grid with hidden identities. Each week has up to eight of 28 kinds of change, and is exported with shuffled rows and three in ten branches turned. Each of three regions matches it alone, and an operator who knows the truth answers.
The files must then be the true grid, figure for figure, under the numbers and directions that it has had.

Each of these was a wrong guess of ours.

- **A line that changed hands lost its direction.** An enrolment does not show a line's ends, so the new owner took the case's, and an interface was reversed. It is asked about, unless a RAW name says. For that, a turned branch's name is turned back too.
- **Equal twins are not equal if only one is on an interface,** or has an uneven angle limit. Those now count among a branch's figures.
- **The two ends of a tie remembered different things.** After a bus had changed hands, one end knew a retired tie and the other did not. We first recorded the neighbour with each retired piece. That left the case in which only one end is asked, so now a tie never comes back unasked.
- **Which of two equal ties is the new one decides its number,** and only one end may be asked. The last row is the new one, whatever the answer.
- **An open question raised false ones.** An interface looked redrawn while its branch's direction was unanswered. Each stage now waits for the one before.

On real processes:

- The signer's check declined a moved unit, as above.
- An edit was refused for the sake of a waiting file that a later amendment had already replaced.
- `consent` asked for a yes, and then failed a check. It checks first.
- A branch that shared one end with a moved line was asked about before the line itself, and got that line's answer. The likeliest row now comes first.

By reading, a successor pool would have gone by the old pool's `inputs_from`. The register names its pool.

## Figures

The last rules passed 500 new seeds of 52 weeks in each style, which is 104,000 weekly models.

| the export has | changes | questions | for each change |
| --- | --- | --- | --- |
| no names | 87,410 | 77,539 | 0.89 |
| a RAW file's names | 75,515 | 53,138 | 0.70 |
| a name for everything | 87,406 | 38,337 | 0.44 |
| mRIDs | 87,406 | 30,705 | 0.35 |

Those rates are high by design. Every piece has a plan, so each retirement is a question. Over a quarter of the changes move something, a split moves several things, and a tie's question counts at both ends. An export that is only shuffled asks once how feeds point to it, and never again.

The times are from a machine with three or four runnable threads for each core.

| | |
| --- | --- |
| `BenchmarkMatch`: 70,000 buses as one region, 100 changes | 3.2 to 4.6 s. The profile is flat: maps, searches and names. |
| The whole command, on one of ten regions of ACTIVSg70k: 7,004 buses, all rows shuffled, with its trial | 2.6 s, and one question |

On real processes, all 40 regions of a pool of 9,000 buses took 289 changes on one night. The commands took 46 s in all, one after another, and every interval covered every region.

The five scripts of the user's trial pass, [restated for the commands](register/user-scripts.patch). `TestRealTimeARawModelIsLoadedWithItsPlans` has all five changes in one week.

## What is left

- Without names, two changes at one place can look like one: W4 in the known issues. To ask whenever twins change would catch the uprated sisters, but one public grid has 8,366 branches with an equal twin.
- No reader gives mRIDs yet. `Options.MRIDs` takes them, and `pool cut` must then write a register too.
- A region's edit to a file that waits takes two more commands, and its questions are asked again.
- Nobody's real weekly exports were tried.
