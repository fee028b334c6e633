# Tests changed with the warm barrier

- `TestAThousandEqualUnitsAtOneBusFailNoCentralSolve` no longer expects to fail. It keeps its pool, and adds 3,000 units, two more loads, and the same pools with bids.
