# A link's status of 0 was refused

**How it showed.** A link's outage that fitted the OpenAPI file got 400.

**Found by.** A test of the inputs, on real processes.

**Cause.** The file allows 0 and 1, and the decoder took only a boolean.

**Fix.** It takes both.

**Test.** `TestALinksStatusMayBeANumber`.

**Cost.** None.
