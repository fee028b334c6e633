# A link to an absent region never came back after a dip

**How it showed.** The present end limited the link for one interval, and the absent region stayed 60 MW short.

**Found by.** A test of a running pool.

**Cause.** The link was held at its MW in force, [by choice](help-by-the-fewest-links.md). But the held injections balance at what their region signed.

**Fix.** In format 4 it carries that, as far as the present end's status, limits and ramp rate allow.

**Test.** `TestALinkWithAnAbsentEndComesBackAfterADip`, which replaces the test of the old rule, and keeps that for format 3.

**Cost.** The absent end's own ramp rate does not slow the return.
