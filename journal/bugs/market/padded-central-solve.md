# Witnesses compared only part of a central solve

**How it showed.** A leader solved honestly, and added to one region's slice four meters of branches that do not exist. The witnesses countersigned. The agent repeated the meters, as it must, so its answer
was out of bounds. The region was left out, and nobody was named. One sum of no weight did the same. The leader could also have an overload published "after the loss of branch 987654".

**Found by.** The review of 582b9f50.

**Cause.** A witness compared only prices and outputs with its own solve. The regions' checks, which it also runs, do not mind idle fields.

**Fix.** A witness erases the figures that rounding can move, and demands the same bytes as its own solve for all the rest (`sameSolve`). So a field that is added later is compared by default.
A difference is never proof of a lie.

**Test.** `TestLeaderCannotHaveAnHonestRegionLeftOutByIdleMeters`, `TestLeaderCannotHaveAnHonestRegionLeftOutByAnIdleSum` and `TestLeaderCannotPublishAContingencyThatDoesNotExist`.

**Cost.** An honest leader would lose its turn if another processor priced another set of limits. We made 2,453 central solves of small awkward markets on amd64, and 46 of up to 2,000 buses, and had a
witness on emulated arm64 judge them. It countersigned all, and no solve's outputs differed by as much as a microwatt.
