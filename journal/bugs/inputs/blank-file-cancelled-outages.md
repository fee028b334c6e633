# A file of one line break cancelled every outage

**How it showed.** An export failed, and left an `outages.csv` that held only a line break. The agent took it, and the next dispatch used a line that was out.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The agent turned away a file of no bytes, but not one of no lines. It looked for the header only if there was a first line.

**Fix.** A file of nothing but blanks, quotes and a byte order mark counts as empty.

**Test.** `TestAFileOfNothingButALineBreakCancelsNoOutage`.

**Cost.** None.
