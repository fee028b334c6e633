# A held region loses an input that widens its angle limits (mended in part)

**How it shows.** An input widens the interface of a line's uneven angle limits to 500 MW. The region is down when a new file comes into force, which only adds a bus.
It is held on the file's 35 MW. The pool costs $10,358/h, and $6,576/h once the region is back with no new input. No limit is exceeded.

**Found by.** A test of amendments on real pools. It came with bea8ba90 or the fix before that: 42341437 keeps the input.

**Cause.** `TakeInterfaceChanges` took the tighter of the signed and the filed angle limits, even if the file changed neither, since a branch that was signed open has none.

**Fix.** A signed limit stays if the earlier enrolled stand-in shows that no file has changed it. `TestAHeldRegionKeepsAnInputThatWidensItsAngleLimits` shows that. It costs nothing.

**Still open.** A refit has no earlier stand-in if the equipment is the same, or none was enrolled. Keeping the signed limit then could exceed one that the first of two files had tightened, so the tighter still holds.
`TestAHeldRegionKeepsWiderAngleLimitsThoughItEnrolsTheSameEquipment` is expected to fail.
