# A thousand equal units at one bus fail a central solve

**Open.** Four regions each have 1,000 equal units of 100 MW at one bus. At four loads of eight, their outputs are 1 to 2 mW from the scheduled injections,
which is more than `check.ExactInside` lets a leader issue. The central solve fails, and an honest region is left out. Bids clear all eight.

By reading only: the check adds the outputs up plainly, and equal terms all round the same way.

`TestAThousandEqualUnitsAtOneBusFailNoCentralSolve`
