# Each program took a bid of the other for a loss

**How it showed.** An agent was upgraded from 55123b86 just after a save, or went back. With every disk whole, it said that inputs were lost, and sat out.
Its last bid had a dead meter's reading, a clamped curve of 64 points, or an obligation for a dropped product.

**Found by.** A test of the inputs, on real processes.

**Cause.** A bid reaches the vault only with the next write, so a start makes it again. The two programs make other bids of those inputs, and the commitment did not open.

**Fix.** A start also makes the bid by the old program's rules. Until the switch, a bid that differs from that one goes to the vault at once, and the old program is left [its note](upgrade-forgot-an-unconfirmed-bid.md) meanwhile.
That compares the two bids, so it covers any later change to what is bid.

**Test.** `internal/node/inputs/format3_test.go`. The three cases pass both ways on real processes.

**Cost.** Under format 3 each bid is made twice, and one that differs takes a write of its own.
