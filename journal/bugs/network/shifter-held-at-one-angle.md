# A RAW phase shifter with its control off was given the wrong impedance

**How it showed.** A shifter was held at −20°, with `COD` 0 and a correction table in degrees. `tieline solve` took its reactance for 0.1025 and not 0.15, and saved a dispatch that would have put 124 MW on a line of 50.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** Only `COD` said whether a table was of degrees or of turns ratios, so this one was read at the ratio.

**Fix.** The table's range decides wherever it leaves no doubt, and `COD` only otherwise. A file is turned away if neither says, and the two readings differ. Our first cure also turned away any table that did not fit `COD`, and a second tester found a published case that has such tables. We had no PSS/E to compare with.

**Test.** `TestACorrectionTableIsNeverReadAlongTheWrongAxis`.

**Cost.** Some files that loaded must now be corrected, or read with `--ignore-table impedance-correction`.
