# A withdrawn token worked after a takeover

**How it showed.** It stopped a unit in a saved dispatch.

**Found by.** A test of takeovers and restored folders.

**Cause.** Only the folder knew of the withdrawal.

**Fix.** The setup keeps its hash.

**Test.** `TestAWithdrawnTokenDoesNotComeBackWithAnOldFolder`.

**Cost.** 70 bytes a token. Until the vault has been read, listed tokens get 503, so a control system with one cannot read an agent that has restarted while cut off. `TestAnOldFolderObeysNoWithdrawnTokenBeforeItHasReadTheVault` shows that.

**Still open.** The folder's own token works meanwhile, since an operator must be able to see why an agent cannot read its vault. A replica has no vault, and keeping its withdrawals at the other replicas has not been tried. `TestAReplicasOldFolderObeysNoWithdrawnToken` is expected to fail.
