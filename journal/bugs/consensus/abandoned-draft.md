# A draft that was abandoned as the runbook said could split the pool

**How it showed.** Two operators of four deleted their consents to one draft and signed another. A third, who was dishonest, then signed the first and sent it to a replica that had not heard of the second. The pool had two rosters of version 2, and committed nothing more.

**Found by.** The review of 582b9f50.

**Cause.** The runbook took a draft for dead if a third of the operators had not signed it, though one of those may be dishonest. The only record of a consent was the file that it told them to delete.

**Fix.** A folder also lists its consents in `consented.json`, so deleting one changes nothing. A draft is given up by `pool consent --abandon`, which refuses while the agent or any replica runs. `pool amend` takes such a consent only offline, and that agent does not start without the new version. No command can make the old signatures void, so a party or reader that later goes back to an older `pool.json` could still be given the abandoned draft. The runbook has those copies replaced.

**Test.** `TestAbandoningADraftAsTheRunbookSaysCannotSplitThePool`, `TestADraftIsAbandonedOnlyByNameAndWhileThePoolIsStopped` and `TestScripts/rival_drafts`.

**Cost.** Operators who have split their consents so that no draft can pass must stop the pool.

**An older `pool.json`.** `pool confirm` gave the abandoned draft to a site whose `pool.json` had been restored. A folder now names the roster that it last confirmed in `confirmed.json`, and neither confirms nor starts on a rival. `TestAnOldPoolFileTakesNoAbandonedDraft` shows it. It costs one small file.

**Still open.** A whole folder from before the choice has no such record, and both drafts have a quorum's signatures. Consent in two steps would cure that, since no draft could then be both complete and abandoned. It was not built: every amendment would take a second round among the operators. `TestAFolderFromBeforeADraftWasAbandonedDoesNotTakeIt` is expected to fail.
