# A large region could not export its inputs

**How it showed.** At 36,000 buses, `export inputs` and `statement --agent` said that the address was not an agent's API.

**Found by.** A test of the settlement.

**Cause.** The client cut every answer at 16 MiB, the bound on a request.

**Fix.** It takes 1 GiB, and fails on more.

**Test.** `TestAnExportMayBeLargerThanAnyRequest`.

**Cost.** None.
