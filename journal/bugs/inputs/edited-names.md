# Names that were edited and enrolled in turn

**How it showed.** An edit that undid an enrolled rename was overwritten in silence. After one unit was renamed by an edit, an enrolment did not rename another. Each time, a trip got 400.
After a takeover, a past row under a name that had come and gone by edits had all files rejected, and a unit made 100 MW and not 90.

**Found by.** A test of the files, on real processes. The first came from [the fix for enrolled names](new-name-was-unknown.md).

**Cause.** A file got the enrolled names whenever it had all of an earlier enrolment's, and only then. Names from before an edit are kept only in the live folder's `regions/`.

**Fix.** An enrolment renames each piece of equipment by itself. When an edit goes back to an earlier enrolment's name, the vault notes that those enrolments are settled.

**Test.** `TestAnEditCanUndoARenameThatWasEnrolled` and `TestAnEnrolledNameHoldsBesideOneThatWasEdited`.

**Cost.** A vault that is begun anew lacks the note. It needs none, since the rotation that begins it enrols the names of `region.json`. `TestAnEditThatUndidARenameOutlastsANewStartOfTheVault`

## Still open

- An edited name outlasts an enrolment that only changes that name, since the file does not show which came first. Make the change in `region.json` too. `TestAnEnrolmentRenamesAUnitWhoseNameWasEdited`
- The standby still lacks the name. Copy the live folder's old file into its `regions/`, or give the row the present name. `TestAStandbyKnowsANameThatCameAndWentByEdits`
- An edit that undoes a rename after that rotation, and before the agent starts, is overwritten. An empty vault does not show that the agent ever ran on the new name. Make the edit again. `TestAnEditCanUndoARenameJustBeforeANewVaultBegins`

No fix has been tried. The last needs the folder to keep what it last ran on. The first two need the vault to keep each edit of names. That record must be in pieces, and pruned, since one edit can rename every bus.
