# The upgrade took an old copy of a folder for whole

**How it showed.** An agent's disk died during the step to format 3, and a copy took its place. A unit whose stop or derating had got 204 was dispatched in full, with no problem shown.

**Found by.** A test of the upgrade.

**Cause.** The upgrade deleted the replicas' notes of each region's revision. A region that came late was undispatched, so no part could show its folder up either.

**Fix.** Each replica keeps that note, and the dates of the region's last part. An agent whose vault is empty asks for them, and sits out if a majority may have known more than it has.
The switch itself could not carry them, since programs and verifiers of format 3 read its bytes.

**Test.** `TestAnOldCopyOfAFolderDoesNotPassTheUpgradeInSilence` and `TestNoOneReplicaCanHideOrInventALegacy`.

**Cost.** The first start takes a round trip more, or a second with a replica away. A replica that 55123b86 converted has nothing to tell. With one replica away, another that lies can have a region give its inputs again, once.
