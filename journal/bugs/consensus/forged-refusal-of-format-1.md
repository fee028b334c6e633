# In an upgraded pool, retired keys could still forge a refusal that `tieline verify` took

**How it showed.** A pool was founded in format 1 and switched, saved an interval, and then changed a replica's key. A refusal of that same interval, signed with the old keys under the founding roster, counted for an offline reader by itself.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** [The rule for retired keys](../keys/retired-keys.md) spared refusals of format 1, so that they would verify as before. But the forger chooses the roster that a refusal names, and the switch changes no key.
So the rule protected no pool that had ever been in format 1.

**Fix.** The rule goes by the format of the reader's `pool.json`.

**Test.** `TestOfflineRetiredKeysGainNothingByNamingARosterOfFormat1`.

**Cost.** Once a pool is switched, a refusal of format 1 that only replicas signed, one of whose keys is retired, needs the dispatches before and after it, as one of format 2 does. Against a `pool.json` of format 1 it still verifies alone.
