# A large report gives its mesh

## The problem

A report with bids had a shift factor for each offer and each monitored line or boundary bus. Both grow with the region.
[One of 15,000 buses](large-regions.md) sent 4 MB in a warm interval, 25 MB in a cold one and 50 MB in a shortage. Every replica hashed all of that in every round, and kept a copy for each.

## The roofline

Those numbers follow from the region's 17,700 lines, at 12 bytes each, and a bus or a line for each row and column.

## The options

| option | |
| --- | --- |
| **The report holds the mesh** | Chosen. A report still needs nothing but itself, so proofs, the solver and the checks are unchanged. Only an interval's first report carries it over the line. |
| An offer names its bus in the signed wiring | Saves 0.2 MB an interval more. But a pool without N-1 sends its wiring only for a result, and each proof of miscomputation would need every region's. |
| Zones | See [there](large-regions.md#what-lost). |
| Dropping small factors | The check of prices is to a millionth of a dollar. |

The replicas solve eight lines side by side, along only the paths of the offers' buses, and get the very bits that the agent has. An interval's reports share one table, whose rows grow in place.
A small report, or one whose mesh would not cross the agent's line in time, writes its factors out as before.

## What a liar can do with a mesh

- **Send a false one.** The factors are then validated as if they had been sent, and no more is believed of them. A region could always misstate those.
- **Send a dense one.** Factoring stops at 200 updates for each edge, and the factor may have 8 entries for each. Each node must have cost an edge.
- **Make a few bytes stand for much memory.** The decoder charges it all before it is taken, against the sender's own limit. The work is in proportion, and is done on that sender's link, or else once a round.
  At first each monitored line's path through the factor went uncharged, so a chain of 8,000 lines stood for about 400 MB.
- **Make a proof that nobody accepts.** We missed this at first. A proof was valid only if its memory was within 64 MiB plus three times its bytes, which two reports with a mesh can pass.
  So could an honest region's in a shortage, and a leader's miscomputation would then have had no proof. Only the roster's limit now counts.
