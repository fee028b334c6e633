# A stand-in limited an interface that had left the map

**How it showed.** A region limited an interface in which no member had a branch, and went absent. An amendment then took that interface off the map, and the next interval was refused.

**Found by.** The review of 582b9f50.

**Cause.** Any region may limit such an interface, but a stand-in lapsed only if its own region's part of the map changed. So the draft listed a limit that the pool did not have.

**Fix.** Every stand-in lapses when such an interface goes, or gains a member's branch (`dispatch.NewHolding`).

**Test.** `TestAStandInsLimitOnAnInterfaceThatIsGoneCannotStopThePool`.

**Cost.** Regions that are absent at such an amendment are undispatched until they return.
