# A RAW phase shifter with its control off was given the wrong impedance

**How it showed.** A shifter was held at −20°, with `COD` 0 and a correction table in degrees. `tieline solve` took its reactance for 0.1025 and not 0.15, and saved a dispatch that would have put 124 MW on a line of 50.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** Only `COD` said whether a table was of degrees or of turns ratios, so this one was read at the ratio.

**Fix.** With `COD` 0 the table's own range decides. A file is turned away if its table cannot be of the kind that `COD` says, or if it could be of either and the two readings differ. We had no PSS/E to compare with.

**Test.** `TestACorrectionTableIsNeverReadAlongTheWrongAxis`.

**Cost.** Some files that loaded must now be corrected, or read with `--ignore-table impedance-correction`.
