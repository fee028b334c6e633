# A folder with new keys stopped itself if its region had ever moved

**How it showed.** The procedure for lost keys ended in "a standby has taken over".

**Found by.** A test of the fixes to takeovers and restored folders.

**Cause.** The vault's setup has the term of the last takeover, and a new folder has none.

**Fix.** That term does not bind a folder that has never run and has only its present keys, or one that has already had that setup.

**Test.** `TestAFolderWithNewKeysStartsThoughItsRegionHasMoved`.

**Cost.** None known. The notes still show any takeover under the present keys.
