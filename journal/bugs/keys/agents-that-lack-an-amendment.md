# Agents that lack an amendment take a retired key for one in force

**How it showed.** By reading, and then with the agents' real signers and a client. The replicas had retired replica 2's key, and no agent had heard of that. Replica 1 showed the agents its own receipt and one by that key, and they confirmed its dispatch.
The replicas, which reached no agent, refused the interval. A client that asked the liar first read the dispatch.

A tester then staged it on real processes. Every agent saved the dispatch, and both honest replicas served the refusal. When the links healed, nothing more was saved or refused in the four intervals that were watched, and no fork was logged.

**Found by.** A developer, while curing [a wider case](retired-key-completes-a-dispatch.md).

**Cause.** An agent confirms only what a majority of the replicas have, by the newest roster that it knows. A liar that holds a majority of that roster's keys is such a majority, for as long as a quorum of the agents hear no honest replica and have an old `pool.json`.

**Fix.** Still open. To those agents the run is, message for message, one in which there was no amendment and two replicas agreed, so no rule of theirs can tell the two apart. The result is just like a dispatch that was saved before the amendment, which must verify for ever.
All that differs is that some operators have consented. An agent could stop trusting a key as soon as its operator consents to retire it, but a draft may be abandoned, and consent need not be given on the agent's machine. A draft could then stop the pool. We have not built that.
Destroy retired keys, and count a key as retired only once the agents show the new roster.

**Test.** `TestAClientTakesNoDispatchThatAgentsWithoutAnAmendmentConfirmedBesideARefusal` is expected to fail.

**Cost.** None.

**In format 3.** Mended, by [committing in one way only](../../decisions/one-way-to-commit.md). [Its tests changed](../../reviews/changed-tests-commit.md) with that.
