# After an upgrade, an agent took its whole disk for an old one

**How it showed.** By reading, and then in the tests below. A region whose loads dated from before its last dispatch sat out, until its operator had sent every list again.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** Format 1 stored the date of the inputs that were last bid. A cure stored the last interval that the agent may have sealed, under the same name. A dispatch that covers
the region in a later interval shows a loss, and an old disk had only the earlier number.

**Fix.** The new number has a name of its own. An agent that starts on a data folder of format 1 notes the last interval that it may have opened then, and up to there a loss is judged by
format 1's rule. Requests that were stored without loads no longer date the inputs.

**Test.** `TestAWholeDiskOfFormat1IsNotTakenForAnOldOne` and `TestAnOldDiskOfFormat1IsNotTakenForWhole`, in `internal/node/operator`, and
`TestAPoolOfFormat1CarriesOnWithItsHistoryOnceItIsSwitched`, in `internal/node`.

**Cost.** A loss from before the upgrade is found only as well as format 1 found it. An agent that has lost its data folder, but not its inputs, must be sent them again after the upgrade.
