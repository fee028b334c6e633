# The client waited half a minute for silent replicas before it gave a refusal

**How it showed.** One replica answered at once with a refusal that no agent had confirmed, under keys that were in force. The other two were silent, and a read with five seconds to spare failed.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The client asks a majority whether [those keys are retired](../keys/retired-keys.md), and goes on without one if it must. But it first waited out each request's 30 s.

**Fix.** It waits 3 s, as long as for any other question that may have no majority.

**Test.** `TestSilentReplicasDoNotKeepARefusalFromTheClient`.

**Cost.** A client with an old `pool.json` is not warned of retired keys if every honest replica takes over 3 s to answer.
