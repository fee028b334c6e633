# PSS/E RAW files, and numbers that nobody has to agree on

Most North American grid models are kept as RAW files, and ours did not load. Converting one did not help: the result had no
costs, and its units went by row, so all members had to share one file.

## Numbers

The signed protocol, the ledger and the exports know equipment by numbers below 2³¹. A RAW file knows a unit by its bus and
two characters, and a branch by two buses and two characters, which is 51 bits. We weighed these, and built only the last.

| option | why not |
| --- | --- |
| Rows, as MATPOWER's converter gives | Two operators' files collide, and one new line renumbers all after it. |
| The clerk renumbers when the pool is assembled | Enrolments are signed, and each member's stored inputs would need translating. |
| Names in the protocol | Every message grows, and every bound and verifier changes. |
| A 31-bit hash of the key | 100,000 branches would have about two collisions, between members who cannot see each other's files. |
| **The bus's number × 1000, and three digits** | Chosen. Only things at one bus can collide, and whoever owns that bus sees them all. |

The digits are a unit's identifier if that is a number, and otherwise a hash. One pair in 900 at a bus hashes alike, and one of the two then
moves. If that one is a tie, and the neighbour's file lacks the other, `pool assemble` reports a tie on which the ends differ.
Nobody need type such a number: inputs take the file's names, and the agent's answers, the exports and the console show them.

## A case without costs

To take a missing cost for 0 would have let a region run flat out, and set the pool's price, from its agent's start until its first offer.
To hold the unit at the file's `PG` is a guess too. So the region sits out, as it does for lost inputs, and names the unit.
Units with no range could have been excused, but an offer may widen a range without giving a cost, so the rule has no exception.

## Against published files

`bench/twins` gives both networks the same injections. The largest difference in any flow:

| RAW file | twin | buses | flows, MW | loads, MW |
| --- | --- | --- | --- | --- |
| ACTIVSg2000 (Texas A&M) | MATPOWER's `case_ACTIVSg2000.m` | 2,000 | 0 | 0.005 |
| RTS-GMLC | its own `RTS_GMLC.m` | 73 | 0 | 0 |
| PowerModels' `case14`, `case24`, `case30` | the `.m` files beside them | 14 to 30 | 0 | 0 |
| 67 test files of PowerModels, Sienna and RTS-GMLC, some of them copies | MATPOWER's `psse2mpc` of each | up to 2,000 | 0.0004 | not compared |
| GridCal's `ejemplo_facts` (version 34) | its version 33 | 49 | 0.004 | 0 |
| PowSyBl's `IEEE_14_bus_rev35` | its version 33 | 14 | 0 | 0 |

We first let each file supply its own injections, and ACTIVSg2000 was 380 MW off. Its branches are identical, but the published twins
differ in `pmax`, by up to 320 MW. With the twin's offers given by name, and its loads, a real cluster founded on the RAW file gave the twin's
2,000 prices exactly, though no line binds in that case.

We differ from `psse2mpc` on purpose in two things. It takes loads that depend on voltage at the file's voltages, where the DC model has 1 p.u. And it
ignores impedance correction, so that was switched off for the 67 files. Our correction is tested only against figures worked out by hand.

Of 100,000 files with fields swapped and replaced, 31,184 were accepted, and all gave valid regions. None caused a panic, nor did
338,000 from Go's fuzzer. Two of our rules were too strict for real files: MATPOWER writes a turns ratio of 0 for 1, and some files end in a comment with no `Q`.

Node-breaker data, DC links, version 32 and RAWX came later: see [peoples-files](peoples-files.md).

## The details, in format 3

**Transformers** may be in any units (`CW`, `CZ`). A table of impedance correction is of ratios if it keeps between 0.5 and 1.5, and of degrees if it begins at or below 0, or above 1.5.
Any other is of degrees if `COD` is ±3 or ±5, and is an error if `COD` is 0 and the two readings differ. The named contingencies of three-winding transformers follow those of `market.json`.

**Refused, by name and line,** are DC grids that are not blocked (`multi-terminal-dc`), series devices (`facts`), and devices in service of the kinds `gne` and `induction-machine`.
`--ignore-table` takes each of these names, and `impedance-correction` and `substation`. Also refused are a file of changes, anything listed twice, a RAWX table that is unknown,
and RAWX's bypasses and named sets of ratings. So is `50,5` where a number may have a fraction, if any record of that kind leaves out its last fields: that may be a decimal comma. Write `50.0,5` or `50, 5`.

**Node-breaker data** says what is connected. Closed switches join a bus's nodes into sections, and the one with the most terminals is the bus. A warning names what else follows:

- Another section with a branch and one more terminal becomes a new bus. That with node 3 of bus 205 as its lowest is called `205/3`. It has its own load, which a load given for bus 205 does not replace.
- Equipment in any other section, or at a dead node, is out of service. An input can put a unit or a branch back, at the file's bus.
- A switch between two buses, old or new, is a branch, which an outage opens or closes. That from node 1 to 2 of substation 7 is `S7:1-2-1`. Other switches are not kept.

A branch's number is its lower bus's, and three digits that are a hash of its buses and circuit. A machine in service at a bus of type 1 is [refused](../bugs/inputs/machine-at-a-load-bus.md).
A link with an end outside the pool is a fixed injection, at MATPOWER's `PF`. `--ignore-table` also takes `dcline`, `two-terminal-dc` and `vsc-dc`.
