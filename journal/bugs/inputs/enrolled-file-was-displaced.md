# Another file was bid in place of the enrolled one

**How it showed.** A unit that was enrolled at 50 MW made 118.

**Found by.** A test of takeovers and restored folders.

**Cause.** The newest file with the right equipment wins. A takeover filed the former one as the newest, and `pool rotate` took a second.

**Fix.** The setup says which file is the former, and that keeps its place. A second file needs `--force`.

**Test.** `TestNeitherAFormerFileNorASecondDisplacesTheOneThatIsEnrolled`.

**Cost.** None.
