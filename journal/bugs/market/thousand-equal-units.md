# A thousand equal units at one bus failed a central solve

Four regions each had 1,000 equal units of 100 MW at one bus. At four loads of eight, their outputs were 1 to 2 mW from the scheduled injections,
which is more than `check.ExactInside` lets a leader issue. The central solve failed, and an honest region was left out. Bids cleared all eight.

The solve was right. The check added the outputs up plainly, and equal terms all round the same way.
The check, a region's reports and the replicas' copy of it now add up a bus with `interior.ByBus`, which rounds once. No tolerance changed.

The new last bits showed an older fault. At shadow prices of $10¹¹, in an infeasible interval, a leader's auction failed and a witness's ended, with other pairs. The witness then refused
the honest request for a central solve. It now grants one whenever a pair's shadow price is so high that its last digit spans a flat offer.

`TestAThousandEqualUnitsAtOneBusFailNoCentralSolve`, `TestAWitnessAcceptsAProofThatWeighsManyPairsOfOneLine`
