# `pool show` read alike for drafts that differed

**How it showed.** Two drafts added a tie between other buses, with 1,000 and 90,000 MW/rad. Both read only "gains ties 9". A newcomer's ties and gateways, names, long lists and some settings were hidden too.

**Found by.** A test of the promises about amendments, at 55123b86.

**Cause.** Each field had to be described by hand, and the descriptions shorten and round.

**Fix.** After the words, `show` lists every value in which the two rosters' JSON differs. So a new field is shown by default. A new tie's figures are in the words too.

**Test.** `TestDraftsThatDifferInAnyValueNeverReadAlike`.

**Cost.** A newcomer's whole enrolment is printed, on one long line.
