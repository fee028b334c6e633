# An offer for a unit under its coming name lapsed

**How it showed.** A unit was to be renamed, and got an offer for after that. It was taken out instead, and came back under the new name. The offer did not count, with a warning.

**Found by.** The random test of the inputs, with seed 711362.

**Cause.** The offer was taken to be for the unit under its old name, and what is away cannot be renamed.

**Fix.** [Its claim](../../decisions/claims.md) has the name that it was given under.

**Test.** `TestAnOfferUnderAComingNameHoldsHoweverThatNameComesOrIfItDoesNot`.

**Cost.** One record in the vault for each such input, until the amendment.
