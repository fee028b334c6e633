# A network that magnifies only a hundred times was turned away

**How it showed.** A pool of eight buses, with one capacitor on one loop, could not be founded: 1 MW would supposedly drive over 1,000 round it. By an exact power flow the most was 129. Thirteen drawn grids were turned away so, six of them with a true factor under 700.

**Found by.** A tester, on real processes.

**Cause.** The bound on [two loops that multiply](two-loops-that-multiply.md) took a region's gain times the most that crosses one of its links. The gain is measured with the region's ties open,
where its loop may be nearer to resonance than it is in the pool. The flow on the link may also be that same loop's, which then counts twice.

**Fix.** An equivalent that has a gain now also describes the capacitors that make it, by the flow that each boundary angle drives through them. The replicas work out what those carry in the pool as it is, and take the
lesser of that and the old estimate. So every network that was saved before is still calm, and a liar can do nothing by inventing a capacitor that it could not do by its gain.
The capacitors are part of the network that a stand-in saves, so the region that changes them is the one that is left out.

We drew 6,397 grids with one or two tuned capacitors, in which no branch carried over 1,000 MW of 1 MW sent between boundary buses. The estimate turned 13 away, and none is turned away now.
Counting the net power at each boundary bus, in place of each link's, needs no new field, but still turned 4 away, one of them with a true factor of 132.

The estimate alone remains for a region whose gain takes more than four capacitors, since each costs every replica a solve, and for a stand-in that an earlier build left.

**Test.** `TestALoopThatMagnifiesAHundredTimesIsNotTakenForTwoThatMultiply`, `TestANetworkIsJudgedByWhatARegionsCapacitorCarriesInThePool` and those after it in its file. The pool of eight buses is now founded, and the outside judge passes it.

**Cost.** Such an equivalent takes about nine more bytes for each capacitor and boundary bus, in a new encoding of format 2. The replicas learn how the boundary moves those capacitors, and so does whoever is shown the region's stand-in.
