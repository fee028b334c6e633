# An attack on the shortcuts for hard days

This took the messages, caches and shortcuts that followed `6b98f595`, but not standbys or the outlook. It was short, and most of it is reading.

## Found

[Two holes in the dockets of named contingencies](../bugs/network/invented-parts.md), which are older than that work. Both are mended.

## Tried, and held

| what | how |
| --- | --- |
| Bare copies and coarse aggregates | Their thresholds keep them out of the simulator's small pools. With both set to 1, its short tests passed. So did 153 long ones, with mixed faults, fuzzers, restarts and standbys, before the run was out of time. |
| What sketches show | `bench/leak -intervals 3` still guesses 9 offers on `goc2000-40-congested` and 87 on `goc10000-40`, as [their entry](../decisions/sketches.md#what-it-shows) says. The older program was not run. |
| A warm leader against one that is new in every round | 24 synthetic markets of 400 buses, three intervals each, with and without reserves, losses, towers and breakers. Half had their lines' ratings cut to 60%. Meshes and the barrier were forced, and some 125 of 620 barriers had brinks. Every published price was the same, outputs differed by under 10⁻¹¹ MW, and none took a central solve. Few limits bound: 18 at most. |

## Only read

| what | why it seems to hold |
| --- | --- |
| Sketches | A region chooses to sketch from its own memory, so nobody can ask for one. A repeat has the same cells. It never converges on one, and the step is a median, which one region cannot move. A sketch also shows the MW of up to seven corners of a curve. |
| `Rewiring` | A node applies one for each set of lines that it has taken, and reads the result as if it had been sent whole. **The simulator never applies one,** since that is the node's work, so no seed has tried it under faults. |
| Remainders | They can stand for a NaN or a list of any length, but opening the stand-in refuses those. |
| The bounds that R34 lifted | A placing is still held to its memory, and other shift factors to the bytes that carry them. |
| Shortlists, previews and the rehearsal | A kept trip is used only for the same members on the same skeleton, and a shortlist only for the same fault. Each fate is decided afresh. |
| `Limit.Hold` | Every party works out the lost digits from the stand-in. |
| The early dispatch | A region that the dispatch in force lacks counts as shown, even if an amendment has given it a new stand-in since. That may show the new one early. We wrote no test of it. |
