# Report entries: limits on things other than flows

[Reserves](reserves.md) and [losses](losses.md) each need a limit on a linear function of a region's units and flows. A report's **entries** are those functions: see `model/entry.go`.

- A report lists each entry's name and its value at the report's base. A bid lists its **effects**: what each of its MW adds to the few entries that it moves.
- An entry that counts flows also has `Terms` on the boundary's angles, as a monitored line does.
- A `Sum` may have an entry as a part, and then adds that entry up over every region that states it. To the auction, the take-back, the witnesses and a proof it is one more row.
- **An entry is named, and never defined, by its report.** The sums follow from the names and the pool's rules, so nobody can make up a limit on others. The one private kind, a generator's room, holds only that generator.
- A unit has `Weights`, and answers to its `Worth`: its bus's price, and its weights at the entries' prices. The agent's checks and the central solve use the same weights, from the region's own data.
- A held region's entries are constants, which shift the row.

| option | verdict |
| --- | --- |
| More columns among the shift factors | A generator has up to 20 rooms, so a report would grow with the square of its bids. |
| Let a report carry its own weights | A region could make up a limit that nobody agreed to, and move prices with it. |
| **A list of entries, and short lists of effects** | Chosen. A pool that uses none pays a byte for each bid. |
| Entries in ADMM's slopes too | Not built. Bids end every interval, so ADMM need only come near. Its rounds clear energy alone, and the first round of bids brings the entries in. |

[Links](hvdc-links.md) and [the loss of a unit](lost-units.md) turned out not to need entries.
