# A convicted key could make every replica check proofs without end

**How it showed.** By reading. The holder of a barred or retired key could sign any number of large proofs against itself. Each was checked in full on its link,
and only then found to be of no use.

**Found by.** The review of 582b9f50.

**Cause.** The replica asked whether it already held a proof against the key only when it came to file the new one.

**Fix.** A link, and the replica behind it, drop a proof against a convicted key before they check it. That is no mark against the sender, since honest parties
send such proofs too. A client [gives up on such a list](../reading/endless-list-of-proofs.md).

**Test.** `TestALinkChecksNoProofAgainstAConvictedKey` and `TestProofAgainstAConvictedKeyIsNotChecked`.

**Cost.** A forged proof against a convicted key is no longer logged as rejected.
