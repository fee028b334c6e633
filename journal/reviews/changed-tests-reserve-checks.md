# Changed tests: the checks of reserves

- `TestAHardRequirementThatCannotBeMetIsRefusedWithProof` tried false echoes only if the first report had a support, and so never tried them.
  It now takes the support from the regions' copies when they have disclosed, and asks `check.Farkas` about the genuine echo and the two false ones.
