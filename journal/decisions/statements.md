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
So the stand-in is made again from its bid and its held outputs. On real processes with N-1 and ramps, at 200 and 2,000 buses, reruns were within 10⁻⁶ in every output and price, with a region held, undispatched or neither.
In a shortage, how that is shared among buses differed by up to 76 W, imports by 161 W, and a settlement by $1.43/h.

## Reading

Every summary, and every point of a series, decoded a whole record, and a series hashed all its parts too. Replicas now keep summaries, and the last two days' excerpts. Keeping decoded records would take 400 MB a day at 70,000 buses.

| on 3 cores, with the reader; one run each | before | after |
| --- | --- | --- |
| Answers a second to 32 readers of 48 summaries, at 9,000 and 70,000 buses | 30 and none in 2 s | 4,000 and 4,000 |
| The same for a day's series | none in 2 s | 2,400 and 2,500 |
| Four hours of prices as CSV, once repeated cells are not formatted again | 1.5 s | 1.1 s |
| The pool's statement over the API for each day, once outcomes come in binary and not as documents | 3.2 s | 0.66 s |

The first two are then near the gate's own limit on requests. A month of 9,000 buses from a folder takes 3.6 ms of processor time an interval, and over the API 3.8.
What is left: the first reader of a region's day still has every record decoded and hashed, 0.2 s at 9,000 buses and 2.3 s at 70,000. An index of each record's parts would cure that. An agent read each past bid from its vault in about 5 ms, and [more with a day of plans](operators-tasks.md).

## What each line rests on

A `bus` line's load rests on each bid's commitment, and a `load` line on its operator's signed word. Both ends and the witnesses check `tie` and `exchange`. `reserve` and `rent` follow from the other lines, and the rest rest on the seal.
A line is the same in the pool's statement as in a region's. Agents that share a process, as under `tieline up`, answer at the first one's address, which `--agent-url` must then give.

| when | the statement |
| --- | --- |
| An interval is refused. | It is settled on the dispatch that stayed in force. Before the first dispatch there is nothing to settle. |
| A region is held. | It has its held outputs and loads, at this dispatch's prices. |
| A bus has no price, because its region is undispatched, or was held before format 3, or has gained the bus while held. | It takes the mean price at the far ends of its region's ties, or else the pool's mean, kept within the penalty prices. Its line counts those intervals. No money between regions depends on that. |
| A bus is dead. | It has its [published price](../../docs/formats.md#dispatches), and its line counts those intervals. |
| The pool is amended. | Each dispatch goes by its own roster. A line has its last name. |
| The agent lacks a bid, as before format 3. | That interval's load stays in the `load` line, and the command says how many there were. |
| The pool runs on demand. | An interval counts for five minutes. |

A range is whole or an error. In a dispute's correction, any empty list but `telemetry` is an error. A rerun may differ from a dispatch in which a held region was unguarded, since no export has the angles which decide that.
