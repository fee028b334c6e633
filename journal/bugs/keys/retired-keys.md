# Retired replica keys could forge a refusal that parties and readers believed

**How it showed.** With the three replicas' founding keys, one member stopped the pool with one message, had a saved dispatch repaired into a refusal, and gave a replacement replica another history. It also gave an agent with an empty disk that refusal, put it in the last turn with a forged lock, and fooled every read of a new client, and `tieline verify`.

**Found by.** The review of 582b9f50.

**Cause.** All the replicas together can refuse an interval, under any roster that there has ever been. `keys.json` kept every generation, so break-ins that were years apart added up.

**Fix.** Such a refusal is [only its sender's word](../../../docs/protocol.md#retired-keys). A first cure covered repairs, single messages and two of the client's reads. It left out the exchange of history between replicas, agents, `Await`, `InForce` and any party or client with an old `pool.json`, and the client remembered a forgery before it had asked the others. The client now asks in the one place where it takes an outcome, and passes over the liar. A running party drops a seed once its `pool.json` has retired it. It keeps the old TLS key, without which a replica that missed the amendment would not hear it. A party with an old `pool.json` that can reach no honest replica has nothing to tell it that the keys are retired. Keys that had only just been retired were [a bug of their own](keys-just-retired.md).

**Test.** The tests whose names begin `TestRetiredKeysCannot`, `TestHistoryThatRestsOnRetiredKeysIsNotTakenFromOnePeerOfFour`, `TestARefusalByRetiredKeysIsTakenOnlyFromAMajority`, `TestNoReadOfANewClientTakesARefusalThatRetiredKeysHaveForged`, `TestReadingScripts/retired_keys` and `TestARetiredSeedLeavesTheKeyFileAndAReplicaThatMissedThatIsStillTold`.

**Cost.** Such a refusal cannot be read or repaired without a majority of the replicas, and offline it takes two more files. The client spends one more round trip on each refusal that no agent confirmed.
