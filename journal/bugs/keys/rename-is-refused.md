# Equipment could not be renamed as the manual says

**How it showed.** `pool rotate --region NEW.json --keep-keys` refused a file that differed only in its names. Its advice, to put the file in place and restart, published no name.

**Found by.** A test of the market's tools.

**Cause.** The guard against figures that no amendment would bring into force took names for figures.

**Fix.** It leaves the names out, since the pool takes those from the enrolment.

**Test.** `TestNewNamesCanBeEnrolledButNotNewFiguresAlone` in `folder`.

**Cost.** None. The agent's own API and inputs go by the names of its `region.json`, so that file is replaced too.
