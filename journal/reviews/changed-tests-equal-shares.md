# Tests changed for equal shares

| test | change | why |
| --- | --- | --- |
| `TestBidsAndACentralSolveAgreeWhereEveryOfferTies` | It is no longer expected to fail. | It is cured. |
| `game.issue`, in `coordinator` | A faked central solve goes before the witness, unless the table has none. | Every earlier use had none. |
| The staged and the direct solve, in `coordinator/auction_test.go` | Their outputs must agree to 20 mW in all, and not to 10 kW each. | `sameSchedule` no longer compares outputs. |
| `TestARoundedFactorMovesNoKilowattsAmongEqualOffers` | It is no longer expected to fail, and adds a central solve. | It is cured. |
| `TestTheFactorOfAVeryShortLineMovesNothingAmongEqualOffers` | It is no longer expected to fail, and adds four layouts at 13 reactances. | It is cured. |
| `TestBidsAndACentralSolveAgreeOnAnOfferAtTheShortagePrice` | It is no longer expected to fail, and compares both units at four prices. | It is cured. A second reader found its old case and bound kept. |
| `TestTwoVeryShortLinesBetweenBoundaryBusesMoveNothingAmongEqualOffers` | It is no longer expected to fail. | It is cured. A second reader found its old case and bound kept. |
| `TestANamedLossOfAVeryShortLineMovesNothingAmongEqualOffers` | It is no longer expected to fail, and has three layouts at seven reactances. | It is cured. A second reader found its old case and bound kept. |
| `TestARegionTurnsDownAFalseTakeBackOfItsUnitsAndLines` | The untilted move of 0.02 MW is now that of an offer which hardly rises. A steep one is turned down at 20 MW, or at 30 W off its price. | A steep offer may now follow its price that far, on purpose. |

Someone else has checked the changes to `TestARoundedFactorMovesNoKilowattsAmongEqualOffers`, `TestTheFactorOfAVeryShortLineMovesNothingAmongEqualOffers` and `tiedTriangle`, and found them at least as strict.
The last row is looser only as the product now is, and still tries every bound.
