# No input is silently misread

**The problem.** A review of the earlier version as its users meet it found confident wrong answers (its figures). A feed of loads
cancelled a planned outage, and 90 MW went over a dead line. `0,02` in a cost row gave $11,397/h in place of $18,355/h. One row of `mpc.A`
vanished, and $593.75/h became $565.21/h. `pmax` of 0 for a whole region gave $5,000/MWh. `drill --out` on a pool's folder ended that pool.

No rivals were built: these are choices of meaning, and not of speed. All 21 published workloads still load.

| decision | the other way, and why not |
| --- | --- |
| A request replaces each list that it has. `[]` empties one, and `DELETE` takes it back. | Merging entry by entry could never take a wrong entry back, and a retry would not restore what was meant. |
| Deleting an interval's last list deletes the interval. | It would otherwise stay as `{}`, and the dispatch would call a dead feed fresh. |
| Tables that MATPOWER or PowerModels would heed are refused by name. | Refusing every unknown table would refuse fuels, coordinates and notes, which those programs pass over too. |
| A cost row may be longer than its cost only by zeros, and only to the length of most rows. | Our first rule, zeros alone, missed `0,02` whenever `c0` is 0, since that 0 becomes the padding. |
| Anything given twice in an interval is an error, even with one value. So is a field twice in one JSON object. | Two equal loads at a bus may be two loads to add. |
| A name one slip from ours is an error. Our stem with a spreadsheet's ending is one only if our file is missing. | Refusing every other file would refuse notes and `expected.json`; `.old` and `.tmp` are how people set a file aside. |
| Units are bounded against their own range in `region.json`, and the region by its sums of `pmin` and `pmax`. | One figure for all units lets a 50 MW unit claim 900. A bound on each unit's jump turns away a true trip. |
| A request is held to the bounds only for the lists that it has. | With lists apart, a derating planned last month would have had that interval's loads turned away. |
| Any change that would cross an interface's limits, now or later, is an error. | The two limits may come from different intervals and sources, and the region would find out by being absent. |
| `synth`, `pool cut`, `propose` and `consent` need `--force` to replace. A result never goes where there is a `pool.json` but no `report.json`. | Tools run `solve` and `drill` again into one folder, so those cannot ask for a flag. |

## An agent that has lost its inputs

With an empty disk an agent bid its base case, 2,758 MW too much (the earlier version). The dispatch in force says from which interval
the region's inputs dated, so the agent can know. The obvious rule is to sit out until its inputs are *as new* as that. It is not enough:
the very next `{}`, which the guide tells every feed to send, is newer, and the base case would then be bid and called **fresh**. So is
an outage on an old disk that was planned for today.

So the agent looks for the entry of the very interval that it signed for, and pruning keeps that one. If it is gone, the agent waits for a
request that has a list of loads and does not build on earlier ones, or for files that reach that far. The test is made when an interval opens, and
not when a request comes, since requests may come before the agent has caught up. What takes the place of lost inputs is no jump.

In the same run as before, on 9,000 buses, the region is now held at its 11,033.56 MW and says why in its log, and returns with the next loads. In a drill
of 8 intervals with two empty and two old disks the outside judge passed every dispatch.

An old disk that already had an entry for the signed interval looked whole. [A later attack](../reviews/attack-inputs.md) changed the rule.

**What it cannot see** is a disk that lacks only inputs which were never signed for. A feed that names `after` is told of that.

## The details, in format 3

- **Tables that are not modelled are an error.** A case with an HVDC grid (`branchdc`, `convdc`, `dcbranch`, `dcconv`),
  other equipment (`switch`, `storage`, `Storage`, `buslink`), or limits and costs of its own (`A`, `N`, `user_constraints`,
  `userfcn`, `softlims`, `branch_limit`) is refused, with the table's name and line, by `solve`, `drill`, `pool init` and
  `pool cut`. An empty table is harmless. Restate a switch as a branch with no
  reactance. Or say `--ignore-table switch`, and get the answer for the grid without it.
- **Other formats are refused by name,** such as CGMES, PSLF's `.epc`, PowerWorld's `.pwb`, and PSS/E's `.sav` or RAW 31 and older.
- **What could be read in two ways is an error,** with its file and line: code that could change a table (which is any that uses a name the reader does not know to be harmless), a RAW record with a field too many, a row of `gencost` that holds more than its cost
  and the zeros that pad it, a bus, generator or branch that a CSV file gives twice for one interval, and a file whose
  name is nearly one of ours, such as `Loads.csv`, `outage.csv` or `loads.csv.txt`.
- **A second reference bus in an island gets a warning.** MATPOWER fixes the angle of each, and Tieline of none.
- **Broken angle limits get a warning.** `solve` and `drill` run a power flow on each dispatch, count the
  branches whose limits it breaks, and name the worst. With no warning, the dispatch is the optimum with those
  limits too. With one, the true optimum costs more, or there is none. A running pool does not know the
  limits and cannot warn, which `pool init` and `pool cut` say of a case that has any.
