# An altered export of inputs verified

**How it showed.** A file had a false `"text"`, and then the true one as `"Text"`. `verify` called it all that the region bid, while jq and Python read the false one.

**Found by.** A test of the clients.

**Cause.** `encoding/json` ignores capitals, and takes the last of two keys. Exports were the one document that was not written out again and compared.

**Fix.** They are compared like the rest.

**Test.** `TestAnExportThatCouldBeReadInTwoWaysIsRefused`.

**Cost.** None.
