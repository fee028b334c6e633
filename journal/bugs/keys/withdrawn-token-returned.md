# A withdrawn token worked after a takeover

**How it showed.** It stopped a unit in a saved dispatch.

**Found by.** A test of takeovers and restored folders.

**Cause.** Only the folder knew of the withdrawal.

**Fix.** The setup keeps its hash.

**Test.** `TestAWithdrawnTokenDoesNotComeBackWithAnOldFolder`.

**Cost.** 70 bytes a token. Until the vault has been read, the old list is obeyed.
