# Reading CGMES

Tieline refused CGMES, and a model converted to RAW lost its mRIDs. Two things had to be decided before a reader could be written,
since each operator reads only its own files and the boundary set.

## Who owns an X-node

Both ends of a tie must enrol the same number, buses, direction and reactance. Each operator has only its half of the line.

| option | what it needs | |
| --- | --- | --- |
| The whole line is the tie | each other's half, every time that either changes | no |
| The X-node is one member's bus, and the other half is the tie | the owner needs the other half's reactance, and the far bus, which changes with the neighbour's switching | no |
| **Each has a bus there, and the tie between those has no impedance** | the X-node's mRID, and the neighbour's region | chosen |

So nobody owns it. A half is an ordinary line of its operator, which may rerate, rebuild or open it with no amendment by the neighbour.
The report's traps need no case of their own: an open half, a third line, a switch at the point. Three operators make three ties.
Several operators' files read together give the very same regions as each one's alone, which a test holds them to.
It costs a bus and a branch more for each tie, and `"all"` contingencies lose each line three times. Ties with no impedance were already supported, for breakers.

An operator must say who its neighbours are. The boundary set cannot: it has no numbers of regions, does not know who is a member, and in
ENTSO-E's MicroGrid names Spain and Portugal at a point between Belgium and the Netherlands. If only one side says so, `assemble` fails. If neither does, both get a warning.

A half takes the nominal voltage of its own bus. The sample's operators call one voltage 380 and 400 kV, and its boundary nodes have none.

## Numbers

Numbers have 31 bits, and must be unique among operators who never meet.

| option | |
| --- | --- |
| A hash of the mRID over the whole range | 90,000 branches in 2·10⁹ numbers collide twice on average, between operators who can do nothing about it |
| A block for each region, counted in order of mRID | unique, but one new line renumbers half of a case that is read without the register, as `solve` does |
| **A block of 10⁶ for each region, and a hash within it** | chosen. Of 20,000 branches 1% collide, all within one operator's sight. The register keeps the outcome by mRID, and `recut` gives a newcomer the next free number of the block |

A number at the boundary must not depend on anything that only one side has, so it cannot give way to another. Those are hashed over 10⁹ numbers.
With 500 ties, the chance of any collision is 6·10⁻⁴. It is an error, and another number for the region cures it.
Three digits within a block for each pair of regions were weighed, and dropped: two sides that list different points could then join the wrong ones without an error.

The mRID is in each name, so every place that takes a name takes an mRID with no further code. The price is that names are cut to 25 bytes.

A bus of a node-breaker model takes the mRID of one node, chosen by what switching does not change: a busbar, then having been a bus in the last model, then the count of terminals.
`TopologicalNode`s were not used there, since some exports have no TP, and nothing binds an exporter to keep their mRIDs.

## What is left out

- **Conductance of lines and transformers,** 95 MW in the sample. The RAW reader counts a line's as load, but the sample's references leave it out. It gets a warning with its MW.
- **Phase clocks.** They change no flow if they cancel round each loop, and otherwise the model is refused. A loop through another operator is not seen.
- **Converters** are refused. Making links of them is the next step.

## Checks against public models

On the ReliCapGrid sample, two agents and three replicas were run from each operator's own files. All 27 flows were within 0.32 MW of the trial reader's, and 0.52 MW of pandapower's.

pandapower and pypowsybl could not be installed, so other models were checked against their own SV. Its voltages and taps were put through our branches'
impedances, ratios and shifts, and each bus's balance was taken with our loads. A wrong sign, base or topology shows as hundreds of MW.

| model | buses checked | off by over 1 MW | worst, and why |
| --- | --- | --- | --- |
| SmallGrid: bus-branch, node-breaker and 3.0 | 118 each | 0 | |
| MiniGrid: bus-branch and node-breaker | 15 each | 0 | |
| SimBench EHV, with its converters held | 571 | 0 | |
| ReliCapGrid's Espheim | 128 | 0 | |
| RealGrid | 6,250 | 44 | 16 MW, at a tabular changer whose ratio the check left at the wrong end. 13 MW at one more bus is rounding in SV, over very short lines |
| ReliCapGrid's Svedala | 119 | 6 | 8 MW; its conductance is 34 MW |
| MicroGrid, 2.4.15 and 3.0 | 9 to 16 | most | 13 MW; its conductance is 21 to 56 MW. An older 3.0 export is 73 MW off across its asymmetrical shifter, since [its SV is for another winding angle](../reviews/attack-cgmes.md) |

Two models from pandapower count phase clocks in their SV, and differ only across those transformers. A 2020 export of Svedala has nearly all its equipment out of service, and now gets a warning.
FullGrid has steps that its ratio tables lack, so those now fall back on `stepVoltageIncrement`, with a warning. It is still refused, for a step that a phase table lacks.

## Speed

`encoding/xml` is two fifths of the processor time. One file holds most of a model, so files are cut at the starts of objects, and the pieces parsed side by side.
A cut in the wrong place leaves a piece unbalanced, so it can give an error but never another model. Only the properties that count are kept.

These are whole runs of `pool cut` on models of `cgmestest.Large`, on a quiet AMD EPYC: the range of six runs, at 8f32febe and 076a23c2.

| model | buses | XML | cores | seconds | most memory |
| --- | --- | --- | --- | --- | --- |
| bus-branch | 3,750 | 26 MB | 4 | 0.6 to 0.7 | 105 MB |
| | 15,000 | 101 MB | 4 | 2.4 to 2.8 | 287 MB |
| | 60,000 | 403 MB | 4 | 10.5 to 12.8 | 1,063 MB |
| node-breaker, with eight switches to a bus | 3,750 | 77 MB | 4 | 1.4 to 1.9 | 212 MB |
| | 15,000 | 309 MB | 4 | 6.4 to 8.4 | 706 MB |
| | 15,000 | 309 MB | 2 | 9.4 to 12.4 | 751 MB |

The aim was 10 s and 1 GB for 15,000 buses. In node-breaker detail that takes four cores, and on a busy machine it took 12 s even so.
A model as wordy as ReliCapGrid's Espheim would have twice that XML, and miss it. What stands in the way is `encoding/xml`, and building the case on one core, which took about 4 s of those 12.
