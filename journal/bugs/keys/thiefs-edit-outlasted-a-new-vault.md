# A thief's region.json was still bid after --vault-from

**How it showed.** The operator restarted its agent once after the theft, and then went back to a trusted entry. The thief's derating and its lack of bounds stayed.

**Found by.** A test of the recovery from a theft.

**Cause.** The folder had had a later setup than that entry's, so its files passed for an edit.

**Fix.** A folder's lineage names the start of its vault, and is dropped at a new one.

**Test.** `TestAnEditSinceTheTrustedEntryDoesNotOutlastANewStartOfTheVault`.

**Cost.** The operator's own edits since that entry are set aside too, with the usual warning. With `none`, the folder's files are all that there is.
