# `export --from 0` printed only the last interval

**How it showed.** It exited 0. So did `--from ""`, as from a variable that is not set.

**Found by.** A test of the clients.

**Cause.** 0 stood for a flag that was left out.

**Fix.** A flag that is given must name an interval, as in the API.

**Test.** `TestAnEndOfARangeThatIsZeroOrEmptyIsNotTakenForOneLeftOut`.

**Cost.** None.
