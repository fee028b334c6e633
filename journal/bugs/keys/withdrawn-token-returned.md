# A withdrawn token worked after a takeover

**How it showed.** It stopped a unit in a saved dispatch.

**Found by.** A test of takeovers and restored folders.

**Cause.** Only the folder knew of the withdrawal.

**Fix.** The setup keeps its hash.

**Test.** `TestAWithdrawnTokenDoesNotComeBackWithAnOldFolder`.

**Cost.** 70 bytes a token.

**Still open.** Until the vault has been read, the old list is obeyed. `TestAnOldFolderObeysNoWithdrawnTokenBeforeItHasReadTheVault` is expected to fail.
We built [a cure](tokens-wait-for-the-vault.patch), in which listed tokens get 503 meanwhile, and undid it. A folder cannot tell that it is old, so every start had to wait.
A control system then could not read the dispatch in force from an agent that had restarted while cut off, which breaks P120 after ordinary faults. `TestSIGHUPReloadsTokensAndCertificateOrNothing` failed too.

A replica has no vault. We had one [with a new disk obey no token until a reload](../../reviews/twenty-five/new-disk-obeys-no-token.patch). That passes its test, but a whole old folder still obeyed the withdrawn token, and a lost disk locked out the present readers.
Keeping its withdrawals at the other replicas has not been tried. `TestAReplicasOldFolderObeysNoWithdrawnToken` is expected to fail.
