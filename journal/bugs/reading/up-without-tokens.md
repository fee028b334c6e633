# `tieline up` printed nothing once its replicas set `read_tokens`

**How it showed.** The pool ran, but `up` showed no outcome, gave no error, and never ended with `--intervals`.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** [Such replicas now ask local users for a token](strangers-behind-a-proxy.md). `up` sent none, and took each refusal for a replica that was still starting.

**Fix.** `up` sends such a replica the token in its folder. Our first version gave its console that token too. A console asks its readers for none, so any user of the machine could then read the ledger. `up` now starts no console for such a pool, and says so.

**Test.** `TestUpReadsItsOwnReplicasThoughTheyWantTokens`, which runs until its time limit without the fix.

**Cost.** Whoever wants a console there must run `tieline console --token-file`, which any user of that machine can then read.
