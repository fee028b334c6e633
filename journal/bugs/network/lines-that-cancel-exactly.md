# An honest region whose lines cancel exactly is left out

**How it showed.** A region's two boundary buses were joined only by a line and a capacitor of equal and opposite reactance. It was left out of every interval, though `tieline solve` dispatches it.

**Found by.** The review of 582b9f50.

**Cause.** No stand-in is taken whose boundary buses are joined by far too much reactance, and a region that cannot leave one cannot sign. If its neighbours later left that link as the only way across the pool, no dispatch could be solved, and a stand-in cannot be left out.

**Fix.** Still open. We tried taking every stand-in. The region is then dispatched, but in `TestAStandInThatIsTakenCanBeSolvedWhateverComesLater` a link of 10⁻⁹ MW a radian, which is what such lines leave, fails later solves and has other honest regions left out. That is worse.

To drop the faint link from the stand-in is no cure either. The two lines still carry power round between them, by the angles that the rest of the pool makes. Without their limits they could be overloaded in silence, and with them nothing bounds what they magnify after a neighbour's switching.
Not tried: to dispatch such a region, and have it undispatched rather than held when it is absent. Every reader of a dispatch would need to know that of a region, and its absence would also undispatch any absent neighbour.
Nor would that be enough. While the region is present, a neighbour's switching can make the faint link the only way, and the rule against resonance would by reading blame that neighbour.
The market, its checks and the skeleton would all have to treat the two sides as islands, which is what `TestAPieceBehindLinesThatCancelIsAnIslandWhicheverEndOpensItsTie` asks.

**Format 4** keeps such a network out, by [the bound on compensation](../../decisions/compensation-bound.md). The bug stays where the members have allowed more.

**Test.** `TestARegionWhoseLinesCancelExactlyIsDispatched` in `internal/lab/sim` is expected to fail.

**Cost.** None yet.
