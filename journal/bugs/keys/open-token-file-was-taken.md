# A file of replica tokens that anyone could read was taken

**How it showed.** A console ran on one of mode 644.

**Found by.** A test of the rights.

**Cause.** Its mode was not checked.

**Fix.** It is refused.

**Test.** `TestAFileOfTokensThatOthersCanReadIsRefused`.

**Cost.** None.
