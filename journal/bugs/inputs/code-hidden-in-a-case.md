# Code in a MATPOWER case was passed over unless it began its line

**How it showed.** Cases that ended in `summer_peak();` or `if 1, load other.mat; end` were solved as if that code were not there. So was one whose code swapped two generators' names, and an offer then went to the wrong unit.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** The reader runs no code, and so must turn away any that could change the grid. It dropped commas, and looked only at the first word of a line. It also took names to have no bearing on the answer.

**Fix.** The reader now has a list of what is allowed: MATLAB's keywords, some forty harmless functions, MATPOWER's names for columns, and variables that the case is sure to have set. Any other name is an error. So are Octave's `++` and `*=`, and a quote that MATLAB or Octave might not take for a string. Names of equipment that have been read may not be assigned again.

The first cures listed what was forbidden, and four testers in turn each found a form that was missed, such as `cellfun('eval', ...)`. That list is deleted. A fifth then hid code behind `d-'#'`, whose quote the scanner took to transpose, and that is mended too. We had no MATLAB or Octave to compare with. Some 340 published cases are read, or turned away, just as before.

**Test.** `TestCodeThatCouldChangeACaseIsFoundWhereverItStands` and `TestCodeThatACaseNamesOnlyInAStringIsFound`.

**Cost.** A case with such code must be written out again with `savecase`. So must one that calls a harmless function which is not on the list. Each case is scanned twice.
