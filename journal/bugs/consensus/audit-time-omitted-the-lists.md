# An auditor was given no time for the lists that came with a stand-in

**How it showed.** By reading, and then by measuring. With 30,000 overloads listed by a neighbour of the absent region, the audit's reply took over a second at 1 Mbit/s, and its reader was given a few milliseconds. We did not play a pool in which that left a region out.

**Found by.** A reader of the code.

**Cause.** The time went by the stand-in, its boundary values and its brief. The reply also has the boundary values and the lists of the region's neighbours and partners.

**Fix.** The time goes by the whole reply.

**Test.** `TestAnAuditIsGivenTimeForTheListsOfTheAbsentRegionsNeighbours`.

**Cost.** An agent that pretends to audit gains that time too, within the same bounds as before.
