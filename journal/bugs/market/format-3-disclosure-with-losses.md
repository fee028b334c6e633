# Under format 3, a region with losses could not disclose its data

**How it showed.** Every such region was left out of a central solve, since "the disclosed data has other ratings or interfaces than the report". No release had this.

**Found by.** A test of floods under format 3.

**Cause.** A disclosure was always checked under the newest rules, and only format 3 states the ranges of loss factors.

**Fix.** It is checked under its roster's format.

**Test.** `TestEveryAgentSealsAFloodBesideLossesLinksAndLostUnits`.

**Cost.** None.
