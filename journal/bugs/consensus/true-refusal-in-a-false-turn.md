# Retired keys could sign a true refusal again, in the last turn

**How it showed.** The replicas refused an interval by themselves, and were then given new keys. The same refusal, signed by the old keys in the last turn that there is, put the agents and a replica with an empty disk in that turn. Nothing was saved again.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** A majority vouched for the refusal's digest, which does not cover the ballot, and the party then took its turn from the last copy to arrive.

**Fix.** No party takes its turn from an outcome that rests on retired keys, and no agent from a refusal by the replicas alone until it knows which roster is in force.

**Test.** `TestATrueRefusalThatRetiredKeysSignAgainMovesNoTurn`.

**Cost.** None.
