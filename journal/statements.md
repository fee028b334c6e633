# Statements, disputes, and reading that keeps up

A pilot on RTS-GMLC found exports in $/h with no totals, 282 prices missing from a day, and no way to rerun an interval. Options without a figure were reasoned about, and not built.

## Ties

We first took "by tie" to be a matter of adding up. It was not: a dispatch had only each pair of neighbours' sums, and the angles are in no ledger.

| option | verdict |
| --- | --- |
| Lines by neighbour only | Built first. Two companies that own different ties between the same regions cannot use it. |
| Each agent stores its boundary values | Nothing for an absence or after a lost disk, and no third party can check it. |
| Both ends list each tie | About 21 bytes a tie: 16% of a dispatch of 9,000 buses and 389 ties. |
| **The lower region lists it** | Chosen, at half of that. Listing under the `from` end would split an exchange's sum over two parts. |

The cost is that every reader sees each tie's flow, and that an excerpt carries its lower neighbours' leaves and exchanges. Without those, a region's month would need each neighbour's month too.

| field | both ends, and auditors | witnesses | any reader |
| --- | --- | --- | --- |
| a tie's `mw` and `price` | work them out from the two boundaries, to the bit | likewise | that the tie is enrolled between the two, and that the ties add up to the exchange |

## Adding up to the cent

Sums are doubles, added in the order of the intervals, and rounded once. Rounding each interval to cents would drift by up to $43 a month on a steady line. The two ends of a tie add the same terms with the other sign, so they round alike.
Totals are sums of rounded lines, in big integers, since a region may sign for 10⁶⁰. The signed totals, load and exchange, keep their own lines, from which the itemised ones are taken. So showing loads by bus moves no total.

## A price for a held bus of formats 1 and 2

| option | verdict |
| --- | --- |
| Its last own price | A region could keep a price by falling silent, which format 2 dropped them to prevent. |
| Its settlement over its net import | Unbounded when flows in and out cancel. |
| **The mean at its ties' far ends** | Chosen: its ties are settled there. It takes the whole dispatch, which is fetched only then. |

## A held region in a rerun

No ledger keeps a stand-in. Solving the interval in which it was left would need every region's export of that one too, and so on back. Entering the region as present, with fixed units, would let its loads be cut.
So the stand-in is made again from its bid and its held outputs. On real processes with N-1 and ramps, reruns were within 10⁻⁶ in every output and price, and 10⁻⁵ MW in imports, held or not. That last is $0.11/h at the price of an overloaded line.

## Reading

Every summary, and every point of a series, decoded a whole record, and a series hashed all its parts too. Replicas now keep summaries, and the last two days' excerpts. Keeping decoded records would take 400 MB a day at 70,000 buses.

FIGURES
