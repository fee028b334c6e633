# Tests changed for equal shares

| test | change | why |
| --- | --- | --- |
| `TestBidsAndACentralSolveAgreeWhereEveryOfferTies` | It is no longer expected to fail. | It is cured. |
| `game.issue`, in `coordinator` | A faked central solve goes before the witness, unless the table has none. | Every earlier use had none. |
| The staged and the direct solve, in `coordinator/auction_test.go` | Their outputs must agree to 20 mW in all, and not to 10 kW each. | `sameSchedule` no longer compares outputs. |
| `TestARoundedFactorMovesNoKilowattsAmongEqualOffers` | It is no longer expected to fail, and adds a central solve. | It is cured. |
| `TestTheFactorOfAVeryShortLineMovesNothingAmongEqualOffers` | It is no longer expected to fail, and adds four layouts at 13 reactances. | It is cured. |
