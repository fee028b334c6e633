# The example verifier accepted a forgery that wrapped a genuine dispatch

**How it showed.** `examples/python/verify.py` called a forged file genuine if the file also held a genuine dispatch under the key `"dispatch"`. Anyone could make such a file.

**Found by.** The review of 582b9f50.

**Cause.** The answer of `/v1/dispatch` wraps its document under that key, and the script unwrapped any file that had it. So it verified one document, while the reader believed another.

**Fix.** It unwraps only a file that has no `kind` of its own, and so is no document itself.

**Test.** `TestThePythonVerifierRejectsAForgeryThatWrapsAGenuineDispatch` in `docs`.

**Cost.** None.
