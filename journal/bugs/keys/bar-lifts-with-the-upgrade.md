# A liar of format 1 could make its bar lift with the upgrade

**How it showed.** A leader put a priced pair of three parts in a false update. The program of 582b9f50 convicts it. This one cannot decode the proof, passed it over, and so barred nobody.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** A bar lasted only while its proof verified, and the [new bounds](../../decisions/format-2.md) on what a message may hold apply to old proofs too. A liar that knew them could step over one on purpose.

**Fix.** A replica stored each proof under the convicted key, and only after it had verified it. So if such a proof now fails, and that key is from format 1, the key stays barred. The replica lists the party as unproved in its status. One that has lost its disk takes the bar from a majority of the replicas, and stores it. The bounds stay as they are, since any key of that time could otherwise hold or crash every reader.

**Test.** `TestALiarOfFormat1CannotMakeItsBarLiftWithTheUpgrade`, `TestABarWithoutAProofIsKeptOnlyForAKeyOfFormat1` and `TestABarOfFormat1ThatHasLostItsProofIsPassedOnByAMajority`.

**Cost.** Such a bar has no proof that this program can serve, so only the old one can show why. If the liar is one of three replicas and another then loses its disk, which is two faults, only the third bars it. A replica's status has one more list.
