# One agent could convict an honest leader of misstating a pair

**How it showed.** We read how a proof bounds its error, and then built the case: two regions in a ring, and a line whose terms cancel to only 13 digits, which a sheet may have. With 10,000 radians added to all
the angles in its evidence, the proof made an honest factor of 1 out to be 1.00008, and called the leader a liar. We ran the proof's check, and no whole pool.

**Found by.** A reading of the proof's bounds, for [a finer proof](lie-by-a-hair.md).

**Cause.** The accuser brings the angles, and what they leave out of balance bounds their error. Adding one number to all of them leaves nothing out of balance. But it does change a flow whose terms do not quite cancel.

**Fix.** The bound now also has a share of each angle's size, which is twice what terms may fail to cancel by. That holds in either format, and for a dispatch that is said to break a pair.

**Test.** `TestAnglesThatAreMeasuredFromAfarConvictNoHonestLeader`.

**Cost.** None. An honest accuser's angles are small.
