# Under ADMM a leader could steer outputs, shortages and prices

**How it showed.** By treating some reports as late, a leader with honest witnesses moved output or shortage in 61 of 160 intervals. It had once moved 349 MW of shortage, and a price by $8/MWh.
The README excepted such pools from its tenth promise.

**Found by.** The review of 582b9f50.

**Cause.** ADMM rounds share equal offers by the path that they take, and stop too coarsely for the tilts and relaxations to fix the answer. The exact checks were made only in pools that bid.

**Fix.** No ADMM round is ever the last. Once they have all but converged, regions bid what is within a cent of their price, and the exact checks hold in every pool.
That removed most branches on the method, and the exception.

**Test.** `TestLeaderHasNoChoiceInAPoolOfADMMRounds` and `TestNoPoolTakesTheResultOfAnADMMRound`. Six tests assumed that an ADMM round could be the last, and now demand the new rule.

**Cost.** Up to four more rounds, though often fewer than before. The replicas see the exact offers that are at the margin. A pool that is held to 200 rounds spends those after convergence on bids.
