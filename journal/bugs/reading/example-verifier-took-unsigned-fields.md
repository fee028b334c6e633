# `verify.py` took fields that nobody had signed

**How it showed.** It called a dispatch genuine with any `certificate.pool`, `version` or `parts`, with a shortfall put under a region, and with a settlement of reserve that was $0.00005/h out.

**Found by.** A test of the clients. Fuzzing then showed that it took over 100 of 1,000 altered documents which `tieline verify` rejects.

**Cause.** It rebuilt the digest from the fields that it knew, and passed over the rest. It also held the derived figures of reserve only to a tolerance.

**Fix.** It checks every key and type against a table, the order of each merged list, and the certificate's origin. It works the figures of reserve out to the bit.

**Test.** `FuzzThePythonVerifierAgreesOnEveryField`, in which both verifiers must give one verdict.

**Cost.** Some 90 lines, and a line in that table for each new field.
