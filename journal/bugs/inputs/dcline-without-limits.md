# A DC line without limits was refused

**How it showed.** A `dcline` with limits of `Inf` was an error, though units and interfaces may have them.

**Found by.** A test of operators' own files, with `tieline solve`.

**Cause.** Its limits were not clamped.

**Fix.** They are clamped to the largest power that Tieline takes.

**Test.** `TestALinkMayHaveNoLimits`.

**Cost.** None.
