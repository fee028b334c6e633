# After an amendment, a member's shortage was shed at an absent region

**How it showed.** A pool had one hard limit, which played no part. An importer was absent when another member enrolled a line, and later the pool was 50 MW short.
All of that was cut from the absent region's load, and every price was $72/MWh where $5,000 is right.

**Found by.** A test of held regions on a real pool. It came with the fix of [far amendments](far-amendment-strands-a-held-region.md). A neighbour's amendment had done the same before that.

**Cause.** A signed stand-in that gave way was cut like a guess: on any violation, and at 90% of the shortage price.

**Fix.** The refit marks it as `Stranded`. It is held whole if the pool has any dispatch. If there is none, its cuts cost more than all that has a price, so they go only as far as a hard limit needs. That is a rule of format 4.
The referee now fails a cut of set points that can relieve no hard limit, or that follows only a limit's turning soft.

**Test.** `TestAMembersShortageCutsNoSignedLoad`. Without the fix it has 168 MW cut, where 0 and 10 are needed.

**Cost.** One flag in a stand-in. A pool whose limits are all hard is dispatched as before.
