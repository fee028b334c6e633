# A sealed schedule for network 0 could not be read back

**Found by** the fuzzing of a sealed dispatch's fields. No release had it.

**How it showed.** A dispatch with such a schedule under `ruled` verified, but its JSON did not, so no reader could take it.

**Cause.** The JSON leaves out a network of 0, which then reads as a link. A region's own file cannot have that number, but nothing refused it in a message.

**Fix.** Every list of schedules in a message must have numbers of at least 1. That costs nothing.

**Test.** `TestAScheduleForNetworkZeroIsRefused`
