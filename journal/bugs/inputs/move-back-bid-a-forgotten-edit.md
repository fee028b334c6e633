# Moving back bid an edit that the agent never ran on

**How it showed.** A unit made 50 MW for 118, with no warning.

**Found by.** A test of takeovers and restored folders.

**Cause.** The first folder still had the newest generation.

**Fix.** Each takeover makes a new setup, which the folder that was left has never had.

**Test.** `TestATakeoverDoesNotBidAnEditThatTheAgentNeverRanOn`.

**Cost.** An edit of a standby must be made after the takeover.
