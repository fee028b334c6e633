# A branch that was turned round kept its loss point

**How it showed.** A tie's `from` and `to` changed places, and its point of +80 MW was bid as before. Losses went from 1.8 to -4.2 MW, with no warning.

**Found by.** A test of the files, on real processes.

**Cause.** A branch's meaning had its ends in no order. That is right for an outage or a rating, but a point has a sign.

**Fix.** The meaning has the `from` end too. The point lapses, as for an end that moves, and `warnings` says so beforehand.
A row's point lapses too if its named branch gets another number as it is turned. That is named only once the file is read again.

**Test.** `TestABranchThatIsTurnedRoundKeepsItsOutageButNotItsLossPoint`, `TestABranchThatIsTurnedRoundAndRenumberedLosesItsLossPoint`.

**Cost.** The point is that of `region.json` until it is given again. It is not negated, since no amendment edits an input.
