# Being on a party's machine was a credential in a real pool

**How it showed.** A replica had `admin_tokens` but no `read_tokens`. Any caller of a reverse proxy there read the dispatch, the status and the metrics with no token, as could any user of the machine.

**Found by.** A test of the tokens.

**Cause.** [The earlier fix](strangers-behind-a-proxy.md) waited for `read_tokens`, and knew only two of a proxy's headers.

**Fix.** A local caller needs a token, except in a trial: every replica's address and URL are on loopback, and the party lists no tokens. That is judged at each start and reload. Even there, `Via`, `X-Real-IP` and any header of forwarding call for one. A bare proxy's request is the same bytes as a local one, so nothing finer can tell them apart. Closing trials too would have put tokens into every walk-through, to guard pools that no other machine can join.

**Test.** `TestBeingLocalIsACredentialOnlyInATrialOnOneMachine` in `folder`.

**Cost.** In a real pool a local command needs `--token-file`, and a local Prometheus a token, at an agent too.
