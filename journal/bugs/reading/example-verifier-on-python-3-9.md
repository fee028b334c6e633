# Under Python 3.9, `verify.py` rejected a genuine dispatch

**How it showed.** A link with a cost curve gave "it is malformed".

**Found by.** A test of the clients.

**Cause.** `zip(strict=True)` came with 3.10.

**Fix.** The two lists have one length by their making, so the check is gone.

**Test.** `FuzzThePythonVerifierAgreesOnEveryField` uses `python3.9` where a machine has it.

**Cost.** None.
