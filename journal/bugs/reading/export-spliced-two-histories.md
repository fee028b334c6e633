# `export` would print two histories as one

**How it showed.** A ledger whose outcomes were each genuine, but of two histories, gave a table with no error. That takes a fork.

**Found by.** Reading the code, in a test of the clients.

**Cause.** Only `statement` and `audit` checked the chain.

**Fix.** `export` reads through `Source.Chain`.

**Test.** `TestAnExportDoesNotSpliceTwoHistories`.

**Cost.** None.
