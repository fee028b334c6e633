# A second reader of CGMES

## The two gaps against SV

Neither is the reader's.

| gap | cause | how it was seen |
| --- | --- | --- |
| 73 MW in the older MicroGrid 3.0 | EQ gives the asymmetrical shifter a winding angle of 30°, but SV is for 5°, which a 2.4.15 model has | SV's own flow and voltages need a ratio of 0.9626 and a shift of −0.196°, as 5° gives. With 5° in EQ the gap goes |
| 22 MW more in that model, at NL_TR2_3 | Its ratio table has ohms where CIM has per cent | Read as ohms, the row gives 560.1 MW for SV's 560.6. We follow CIM, so that reactance is 2.6% higher than was meant |
| 13 MW in RealGrid | SV's rounding, over lines of 0.0002 p.u. | With lines under 0.001 p.u. merged, and tables' ratios at their own ends, 5 of 5,850 buses are over 1 MW off, and the worst is 1.9 MW |

## Finds, all mended

| given | what happened |
| --- | --- |
| Limits as `rdf:Description` with an `rdf:type` | **They were dropped in silence.** Equipment written so was refused, for the wrong cause |
| A value as an attribute, such as `inService="false"` | **It was dropped in silence,** so the line was in service |
| A new bay on the second of two coupled bars | **The bus took the other bar's mRID.** `recut` retired it, with its inputs, and said so |
| The same UUIDs in capitals | Every key was new. `URN:UUID:` was not known |
| CIM's namespace declared only on each object | The file was passed over, with a warning |
| A large file with a namespace on each object, RDF as the default namespace, or markup in CDATA | It could not be cut, and the error said "cut short" or "4 MiB" |
| A zip of 5 MB whose 9,000 entries share one stream of empty blocks | 286 s before the error. Entries may no longer overlap |
| A zip of 1.6 MB with a zip of 4,000,000 entries in it | 3.4 s, since all were listed before they were counted. The list may now have 8 MiB |
| `--named-contingencies` with a model, and again with its boundary set | Each was read alone, and failed |

## What held

Files that are cut, with one line, a byte order mark, CRLF, UTF-16, single quotes, other prefixes, CIM as the default namespace, URNs, and objects in comments.
A new line that hashes like an old one leaves that its number. `pool init` and `pool recut` take a model, and a JSON list of contingencies takes mRIDs.

Only read, beside their tests: the signs and ends of phase shifters, three windings, limits in amperes, half-open ties and dead islands. The check against SV covers some of the first two.

## Left as it is

- When a new model parts a bus, an input for its load stays whole at the old part. We took the new part's figure in the file for a load that is counted twice, but that is not bid:
  `TestTheNewPartOfABusIsNotBidALoadThatItsFeedStillCounts`.
- `--named-contingencies` finds a model's windings by the mRIDs in their names. If those were renamed it fails, and now says to list them.
- SIGTERM did not stop `pool cut` while it read.
