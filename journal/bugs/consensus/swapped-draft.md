# `pool consent` signed a draft that was swapped after it had been read

**How it showed.** An operator read a draft in the clerk's folder, and then ran `pool consent` on the same path. A clerk who swapped the file in between got a consent to its own draft.

**Found by.** The review of 582b9f50.

**Cause.** The command read the file afresh, and nothing named the content. The printed name of a draft had only 48 bits.

**Fix.** `pool show` prints the whole digest, and `pool consent` requires it as `--digest`.

**Test.** `TestScripts/swapped_amendment` and `TestScripts/swapped_with_digest`.

**Cost.** Scripts that call `pool consent` must pass the digest on.
