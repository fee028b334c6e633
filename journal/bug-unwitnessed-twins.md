# Replicas that all lie can choose between twin circuits under N-1

**How it showed.** With no honest witness, replicas moved a price in one or two intervals of a hundred, in pools that were built of twin circuits. [The survey](last-digits.md#what-a-leader-can-still-move) has the figures.
Each such dispatch is feasible and least-cost, and its prices are among the right ones.

**Cause.** Only their relaxations, a few watts apart, say which of two twin pairs is priced. An agent checks a pair to 400 W, because half of it is another region's flow.

**Fix.** Still open. Holding a tie's flow to 0.1 W in the audit cut the intervals with a moved price from 15 in 1,000 to 7. Holding every flow so cut them to 1, but an agent could then
have another left out. [What a cure needs](last-digits.md#still-open-pairs-with-no-honest-witness) is known. The README states this limit.

**Test.** `TestReplicasThatAllLieHaveNoChoiceAmongTwinCircuits`, which is expected to fail.

**Cost.** None so far.
