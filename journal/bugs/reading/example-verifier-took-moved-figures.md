# The example verifier accepted a shortage that had been turned into a set point

**How it showed.** A forger with no key moved an absent region's held exchange from `violations` to `generators`, and lowered the penalty. `examples/python/verify.py` called that genuine. `tieline verify` did not.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** The script sorted entries into the signed lists by their marks, whichever list of the document they were in. It also joined two pairs of hashes without checking their lengths.

**Fix.** Only a violation may be held, only a constraint or a violation may name a pair or an interface, and those hashes must be whole. So must the salt, keys and signatures in `pool.json`, as a second tester pointed out.

**Test.** `TestThePythonVerifierRejectsFiguresThatWereMovedToAnotherPlace`.

**Cost.** None.
