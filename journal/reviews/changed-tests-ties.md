# Tests that changed when ties were weighed apart

Nobody else has checked these yet.

- `TestMalformedLossesAreTurnedDown`: a piece whose lines weigh nothing is now valid if a tie has weight. That case now clears the ties too, and five cases are new.
