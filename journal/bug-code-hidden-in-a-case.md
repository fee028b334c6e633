# Code in a MATPOWER case was passed over unless it began its line

**How it showed.** Cases that ended in `summer_peak();` or `if 1, load other.mat; end` were solved as if that code were not there. So was one whose code swapped two generators' names, and an offer then went to the wrong unit.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** The reader runs no code, and so must turn away any that could change the grid. It dropped commas, and looked only at the first word of a line. It also took names to have no bearing on the answer.

**Fix.** It looks at every statement, after a comma, a condition or `else` too, and for `eval` and its like wherever they stand. Three more testers each found forms that the cure before had missed, and one of those is still open: `cellfun('eval', ...)`. The reader lists what is forbidden. A list of what is allowed would end this, and has not been tried. It knows a script that is called with empty brackets, and Octave's `++`. Names that have been read may not be assigned again. We had no MATLAB or Octave to compare with.

**Test.** `TestCodeThatCouldChangeACaseIsFoundWhereverItStands`. `TestCodeThatACaseNamesOnlyInAStringIsFound` is expected to fail.

**Cost.** Such a case must be written out again with `savecase`. So must one with some harmless lines, such as `if x, warning off; end`.
