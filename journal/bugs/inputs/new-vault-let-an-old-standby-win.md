# After a clock was ahead and the vault began anew, a takeover undid an edit

**How it showed.** A unit that was derated to 60 MW made 118.

**Found by.** A test of takeovers with wrong clocks.

**Cause.** The new vault numbered its setups from the present. Every copy of the folder had had a higher number, and so passed for current.

**Fix.** [The lineage is dropped](../keys/thiefs-edit-outlasted-a-new-vault.md) at a new start of the vault.

**Test.** `TestACopyIsStillOldAfterAClockWasAheadAndTheVaultBeganAnew`.

**Cost.** None.
