# A RAW phase shifter with its control off was given the wrong impedance

**How it showed.** A shifter was held at −20°, with `COD` 0 and a correction table in degrees. `tieline solve` took its reactance for 0.1025 and not 0.15, and saved a dispatch that would have put 124 MW on a line of 50.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** Only `COD` said whether a table was of degrees or of turns ratios, so this one was read at the ratio.

**Fix.** A table whose range cannot be of ratios is of degrees, whatever `COD` says. A file is turned away if a shifter has a table of ratios, or if `COD` is 0, the table could be of either kind, and the two readings differ. Our first cure also turned away a table of degrees at `COD` 1, and a second tester found a published case that has one. We had no PSS/E to compare with.

**Test.** `TestACorrectionTableIsNeverReadAlongTheWrongAxis`.

**Cost.** Some files that loaded must now be corrected, or read with `--ignore-table impedance-correction`.
