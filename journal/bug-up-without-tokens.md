# `tieline up` printed nothing once its replicas set `read_tokens`

**How it showed.** The pool ran, but `up` showed no outcome, gave no error, and never ended with `--intervals`.

**Cause.** [Such replicas now ask local users for a token](bug-strangers-behind-a-proxy.md). `up` sent none, and took each refusal for a replica that was still starting.

**Fix.** `up` and its console send such a replica the token in its folder.

**Test.** `TestUpReadsItsOwnReplicasThoughTheyWantTokens`, which runs until its time limit without the fix.

**Cost.** While `up` runs, any user of that machine can read the ledger through its console, as through `tieline console`.
