# Explaining a price

A pilot's users asked why a bus cost $36.85, and its page had only a history. A limit's part of a price is its shadow price
times the bus's shift factor on it. A dispatch has the first. The question was who could work out the second.

## Who knows what

| party | holds | can work out |
| --- | --- | --- |
| a reader | prices, shadow prices, ties | energy and congestion, but no shift factor |
| an agent | its own network; under N-1 also every Ward equivalent | its buses' factors on its own lines and on ties. Not on a line inside another region, and nothing without N-1 |
| a replica | every region's stand-in, which in format 3 has its whole network and injections | everything, but only for the dispatch in force |

Our first guess was that only a bus's own agent could explain its price. It is the party that cannot: most of what
moves a price binds in other regions. On ACTIVSg70k, five of the six largest parts at bus 30002 did.

## Options

None of those that lost was built.

| option | why not |
| --- | --- |
| Sign the factors into the dispatch | 1,180 limits by 70,000 buses is 83 million numbers, and changes the format. |
| Give the reader the stand-ins, whose digests the dispatch has | All would be verified, but every reader would have every bus's load. |
| Give the reader only the networks | A stand-in has one digest for its network and its loads, and the networks are private too. |
| Explain an old dispatch on today's network, if the parts add up | It needs no memory. But in 400 regions something is switched in most intervals, and old ratings are gone. |
| Store each interval's stand-ins | About 2 MB an interval at 70,000 buses, and every load on the replicas' disks for good. |
| **Replicas keep the last stand-ins in memory, and solve when asked** | Chosen. |

Nothing signs the answer, so a verified console wants the same bits from a majority. It takes from them only the factors, flows and ratings,
and works out the rest from the signed dispatch. What the factors do not account for is shown as unexplained, and is never spread over the parts.
The price of this choice is that a split lasts a day at most, and not past a restart of two replicas of three.

The reference is the served load of the bus's island, so that the energy is that of the table of prices. A slack bus would have needed no loads, but
would have given users two figures called energy. With losses [the two differ](operators-tasks.md#smaller-gaps).

## Figures

ACTIVSg70k in 400 regions, with 1,180 binding limits, on three cores that a solve was also using:

| | |
| --- | --- |
| keeping a dispatch's networks, which is all that an interval pays | 0.05 to 0.26 ms |
| the first price of a dispatch: one factoring, and a solve for each contingency that binds | 1.4 s |
| each further price | 5 ms, and 199 kB before compression |
| the most that was unexplained, at 300 random buses | $0.00007/MWh |
| the most by which a flow differed from its rating plus its listed overload | under 1 W |

On the demo's 9,000 buses, with real processes, a verified console gave a dispatch's first price in 50 to 90 ms, and the next in 5.
We then asked it for random prices for 50 s, while an agent and then also a replica were paused. All 1,001 had a split, 321 of them at a held region's buses, with at most $0.00001 unexplained.

A region's flows take one factoring of its own network, when its operator first asks. They rest on the boundary angles whose digest is in the region's part.
