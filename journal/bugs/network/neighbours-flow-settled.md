# Members paid each other for a neighbour's own flow

**How it showed.** A neighbour served 2,000 MW between its two gateways. In a pool that cost $6,000/h, one member owed the other $107,500/h.

**Found by.** A test of pools beside outside networks.

**Cause.** An equivalent branch is a tie, and all of its flow was settled. Each member had to recover that from the neighbour.

**Fix.** Each equivalent is shifted by what it would carry with every tie open, and its ends' shunts undo the shift. No angle or real flow changes. That member owes $7,500/h, for its own 150 MW.
To leave equivalents out of the settlement would be wrong, since members' own trade crosses them too.

**Still open.** The shift is enrolled, so it is that of the case. When inputs change the gateways' loads, the change is settled between members as before.
A shift for each interval needs both ends to agree on an input, which is [the open problem of schedules](schedules-that-differ.md).

**Test.** `TestMembersDoNotPayEachOtherForTheNeighboursOwnFlow`. `TestMembersDoNotPayEachOtherForAChangeInTheNeighboursOwnFlow` is expected to fail.

**Cost.** A new cut has other ties than an older one, so all holders enrol together.
