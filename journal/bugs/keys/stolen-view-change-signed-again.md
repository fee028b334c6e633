# A replica signed a thief's view change again under the next roster

**How it showed.** A replica was shown its own key's signature that it was done with turn 1,000, which it had never made. After an amendment it signed the same under the new roster. With a new key it would thus have kept a thief's signature in force, to add up with a later liar's.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** A replica signs its newest view change anew under each roster, and took the number from the one that it held.

**Fix.** It signs for no turn beyond the present one.

**Test.** `TestAViewChangeByAStolenKeyIsNotSignedAgainWithTheNewOne`.

**Cost.** None.
