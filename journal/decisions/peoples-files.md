# Reading the files that people have

A pilot found 97 of 218 public PSS/E files refused, and 87 ordinary forms of our own CSV files.

## Cases

We took every `.raw` and `.rawx` file in the repositories of PowSyBl, PowerModels, MATPOWER, ANDES, RTS-GMLC and Sienna: 246, with a few copies among them.
133 loaded before, and 202 do now. All 133 give the same regions as before, byte for byte. The other 44 are parser tests or broken on purpose, are of version 30 or older,
have a DC grid or a series device, have a fault such as a circuit listed twice, or (SyntheticUSA) have bus numbers of seven digits, for which our numbering has no room.

| check | result |
| --- | --- |
| 9 pairs of RAW and RAWX from PowSyBl | identical regions |
| 16 files of version 32, against the old reader with the version changed to 33 | identical regions |
| The Eastern Interconnection's DC line, against the AC balance of its two buses at the file's solved voltages | 550.00 and 508.61 MW by both |
| IEEE 300's, likewise | 100.29 against 100.28 MW, and 100.00 by both |
| MATPOWER's `t_case9_save2psse`, and ANDES's IEEE 39, against their `.m` twins | flows differ by 0 |

VSC losses and node-breaker data are checked only against figures worked out by hand, and for agreement between RAW and RAWX. We have no PSS/E.

**RAWX** is restated as RAW 35's records, so the meaning is written once. It is decoded by `go-json-experiment/json`, which gives each row's line and refuses a key that is given twice. `encoding/json` does neither.

**A link** could have been two loads, but `loads.csv` would then have replaced an end in silence. It is plain data in the case, and is added to the buses' shunts as regions are cut.
MATPOWER's converter gives a RAW link a range of ±15%, and PowerModels 0 to its schedule. The file says neither, so ours is fixed. Both take a two-terminal line as lossless, which is 41 MW off in the file above.
We first refused a VSC link whose converters both hold the power. PowSyBl writes such files, with both figures right, so they are read unless they would make power.

**A machine at a load bus** was refused, as programs differ on it. It is now off, as the format's owner is reported to have it, with a warning. To run it would dispatch a plant that its owner switched off. If off is wrong, an offer's status mends that.

**Node-breaker data.** To make each node a bus and each switch a branch is exact, but multiplies the buses several times, makes every switch a contingency, and
changes the ends of ties, on which neighbours must agree. So sections are merged, and a bus keeps its number unless it is truly split. Equipment that is merely switched off stays
at its bus, out of service, where an outage can bring it back. On a bus of its own it could not return.

## CSV files

The header shows the delimiter, so nothing is sniffed. The hard part is that each leniency can hide a decimal comma or a cut:

- With trailing commas allowed, `1,2,50,5,` in `ratings.csv` is two ratings or one of 50.5. It is refused only where the last column may be empty, and two neighbours could be one number.
- Short rows stay refused, or `1,7,50,5` under `interval,bus,mw,note` would pass.
- With reordered columns, a file that is cut in the name Endicott ends in `End`. So `end` without a line break counts only in the interval's column. A test cuts each saved form at every byte.
- With extra columns allowed, a misspelt optional one would be dropped. So a column may be left out only if there is no extra one. `status` may, since files have long lacked it, unless a heading resembles it.
  A heading that is nothing like it, such as `running`, is still dropped.

We ran 484 everyday variants of ten files. None was misread in silence. Two things showed: a column that was filled down to the `end` row, and a `1,200` that was blamed on `pmin` being above 1.2. Both are mended.
Still refused, by line and value, are `$30`, `(12.5)`, a row of units, and blanks between thousands.

## Time

Three runs each, on three cores of a busy machine, to a loaded workload.

| | before | after |
| --- | --- | --- |
| ACTIVSg70k, 31 MB of RAW | 1.4 to 1.9 s | 1.0 to 1.4 s |
| The Eastern Interconnection, 43 MB (one run) | refused | 1.7 s |
| The 70,000-bus MATPOWER case (one run) | 0.6 s | 0.6 s |
| That, with 1,050,000 loads in 16 MB | 2.1 to 2.4 s | 2.1 to 2.2 s |

The new RAW reader first took 2.0 s. Sizing each record's fields at once, and skipping blanks without `strings.TrimLeft`, won that back; we did not time them apart.
A map for each interval, in place of one for all rows, gained no more than the noise.

## The details, in format 3

| what could be read in two ways, and is an error | write |
| --- | --- |
| A heading that may be meant for a missing column, such as `stauts` or `state` | `status`, or something quite different |
| `50,5` without quotes, where commas part the values | `50.5`. With semicolons, tabs or quotes, a decimal comma is read. |
| `1,234`, unless the file's other numbers show a decimal comma. Likewise `1.234` among semicolons or decimal commas. | `1234` or `1.2340` |
| A row with too few values, a value under no heading, or a row above the header | every row in full, under the header |

A time with no offset is refused, and so is one between two openings where an opening is needed. The error names both. A space may stand for the `T`.
