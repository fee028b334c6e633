# A region that was absent at its amendment was held with its retired line and the new one

**How it showed.** A region rebuilt a line, and left the old row in its file, out of service. The dispatch had both closed, so the real one carried 94 MW of 50 with nothing listed.

**Found by.** A test of amendments on a real pool. No release has the bug.

**Cause.** A refit took only new branches from the enrolled stand-in. It kept an old one's signed status, reactance and ratings.

**Fix.** `pool rotate` compares the new file with `region.json`, and the enrolled stand-in says which figures of which branches differ. The refit takes just those.
To take all would lose the region's outages and live ratings. To compare the two enrolled stand-ins would need the old one's key, which a new replica or an upgraded pool lacks.
A change that was made in `region.json` itself is not seen as one.

**Test.** `TestAnAbsentRegionIsHeldOnWhatItsNewFileChangesOfOldBranches`

**Cost.** A few bytes for each changed branch.
