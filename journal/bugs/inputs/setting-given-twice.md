# A setting that was given twice took its last value

**How it showed.** With `"max_load_mw": 500` above an old line that said 5000, a load of 2,000 MW got 204.

**Found by.** A test of bad input.

**Cause.** Each reader of settings had its own use of `encoding/json`, which takes the last of two keys and ignores capitals.

**Fix.** Package `strictjson` reads a party's files, `pool.json`, amendments, a market's files and scenarios. A `region.json` that was once bid is still read as its agent read it, so that past bids verify.

**Test.** `TestAKeyThatIsRepeatedOrSpeltOtherwiseIsRefused` and `TestSettingsThatCouldBeReadInTwoWaysAreRefused`.

**Cost.** A party whose file has such a key does not start until it is mended.
