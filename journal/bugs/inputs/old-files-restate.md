# Restored files passed for the inputs that were lost

**How it showed.** An agent found that its restored folder was old, and then took the forecast in that folder's `loads.csv` for the restatement. On real nodes a
region that had signed for 45.4 MW bid 25.4 MW as fresh.

**Found by.** The review of 582b9f50.

**Cause.** Any file with rows restated its list, however long it had been there.

**Fix.** A file restates its list only if its bytes differ both from the file and from the stored copy at the start. A first cure compared dates and modes,
which a `chmod` fooled. A second forgot what it had read at the start if any one file was wrong, so that mending this one restated all the others. `loads.csv`
must also itself reach the loads that were signed.

**Test.** `TestAnAgentWithARestoredFolderDoesNotBidItsOldForecast`, `TestFilesThatWereThereAllAlongDoNotPassForLostInputs`,
`TestARestoredForecastIsNoRestatementWhateverHappensToItsFile`, `TestMendingOneFileDoesNotPassTheOthersOffAsRestated` and
`TestOldLoadsAreNotRestatedByAnotherFileThatIsCurrent`.

**Cost.** An operator whose files are right must change a byte of each. Files that are put into an empty folder after the start are taken as the operator's
word, whatever their age.
