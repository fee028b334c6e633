# Capacitors that cancel at several buses made the N-1 factors wrong

**How it showed.** A region has four boundary buses in a full mesh, two of whose links are series capacitors. It tunes those so that the weights at each bus, with all that the bus sees of the
rest of the pool, add up to nothing. No loop resonates. Every honest party then worked out a factor of 0.333 for a true 0.278, and every agent sealed a dispatch that ran a cheap unit 17 MW too low.
By reading, true angles would also have proved that the honest leader misstated the pair. It takes tuning to a millionth, so it will hardly happen by chance, but every agent is sent the skeleton to tune against.

The first fix left the same fault in the loss of a closed breaker, which is worked out with its region's ties open. In a region whose weights cancel just then, the cheap unit was sealed up to 176 MW from its optimum, and the outage counted as checked.

**Found by.** A review of how far an honest leader's factors can be out, for [a finer proof](lie-by-a-hair.md).

**Cause.** The elimination passes over a bus whose weights cancel, and a solve holds all the buses that are left at an angle of zero, as if they were joined. The market refuses such a factorisation, but the
skeleton never looked. The two eliminate differently, since only the market keeps a bus of its own choice, so a network could pass the one and spoil the other.

**Fix.** The skeleton must be left with one bus for each piece. If it is not, it is eliminated again as the market is. If that fails too, it is not used, and the region of the bus that cancels is a suspect.

So that no caller can forget, `sparse.Eliminate` and `sparse.Ground` now fail rather than leave such buses. Only `sparse.Shrink` leaves them, for a region that makes them boundary buses and for a search of an order.
For a breaker, such a network is factored with its capacitors a little stronger, and further passes remove the difference. If a trial shows that they do not, the network all but resonates with its ties open, and the outage counts as unchecked.
The check of a central solve's rounding no longer eliminates the whole network in an order of its own. It goes through the regions' factors and the market's. We saw that fault only by reading.

**Test.** `TestCapacitorsThatCancelAtEveryBusOfARegionFalsifyNoFactor`, `TestASkeletonThatCannotBeSolvedIsNotUsed`,
`TestCapacitorsThatCancelWithTheTiesOpenFalsifyNoFactorOfABreaker` and `TestANetworkWhoseBusesAllCancelIsSolvedExactlyOrNotAtAll`.

**Cost.** A breaker in such a region takes sixteen passes in place of three. Every other skeleton and breaker has the same bits as before.
