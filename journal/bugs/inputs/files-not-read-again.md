# Files were not read again after an error that passed

**How it showed.** An agent had run out of file descriptors just as it read new files. It said so, and went on with the old inputs until somebody wrote a file again.

**Found by.** A tester, by reading. Another then showed it on real processes.

**Cause.** Files counted as read once they had been tried, whatever came of that.

**Fix.** After an error of the system's, the files are tried again at every look. The log tells of the same error once.

**Test.** `TestFilesAreReadAgainAfterAnErrorThatPasses`.

**Cost.** While one file cannot be read, the others are read twice a second.
