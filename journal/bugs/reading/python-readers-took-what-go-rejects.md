# The readers in Python took dispatches that `tieline verify` rejects

**How it showed.** With no key at all, `"network": 11` in a ruled schedule could be rewritten as `"link": -1073741813`, and `verify.py` called the result genuine.
With every key, it took about 80 of 1,000 sealed alterations that Go rejects. Among them were another region's bus, a repeated generator, an award for no generator and an exchange with no ties.
It and `check/documents.py` also took a shortage of an undispatched region, and cuts of one whose enrolled stand-in had lapsed.

`check/money.py` erred the other way. It took an undispatched region's ties for open, so on a real pool with two such regions it failed 258 of 366 right figures.

**Found by.** A comparison of the readers with the Go code, and then a fuzzer that seals each alteration anew.

**Cause.** The fuzzer only changed documents after they were sealed, and had none with a ruling or a cut. So the digest caught nearly everything, and the checks behind it were never compared.

**Fix.** `verify.py` makes those checks, and takes no negative whole number. Both readers know which regions have an enrolled stand-in.
`money.py` holds such a region at its stand-in, and asks whether its cuts are within bounds and needed.

**Test.** `FuzzThePythonVerifierAgreesOnEverySealedField`, `FuzzThePythonVerifierAgreesOnEveryField` and `TestEveryReaderHoldsAnUndispatchedRegionToWhatItEnrolled`.
A drill enrols no stand-ins, so `money.py` has no test of this in CI. It was tried once, on records of `check/watch`. It passed 18.8 MW of real cuts, and caught needless ones, ones beyond a unit's capacity, and one that made an import.

**Cost.** About 80 lines of `verify.py`.

**What still differs.** `verify.py` takes an undispatched holder of gateways with no figures at all, since only a solve tells whether its gateways can stand in. Nor has it all of Go's bounds on the size of a figure.
Each of these needs every agent's seal on the false figure. `right_answer_on_the_clock` fails any dispatch with an undispatched region, right or not.
