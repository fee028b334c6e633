# The example control system died at an overloaded interface

**How it showed.** `examples/python/control.py` stopped with a `KeyError` at the first dispatch that listed an interface as overloaded. That is just when a control room needs its set points.

**Found by.** The review of 582b9f50.

**Cause.** It took every violation to be at a branch or a bus.

**Fix.** It names whichever of a branch, a bus and an interface the violation has.

**Test.** `TestThePythonControlSystemOutlastsAnOverloadedInterface` in `internal/node/operator`.

**Cost.** None.
