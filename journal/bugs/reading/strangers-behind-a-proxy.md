# Strangers behind a reverse proxy could read a replica with no token

**How it showed.** A replica asked no token of a user on its own machine. Behind a reverse proxy that sets no `X-Forwarded-For`, every stranger looked like one, even where the operator had listed in `read_tokens` who may read.

**Found by.** The review of 582b9f50.

**Cause.** A request was called local by its addresses and headers alone, and a proxy decides all of those.

**Fix.** Once `read_tokens` is set, even to an empty file, a local user needs a token like anyone else. A reload that sets it also breaks off the requests that came without one. A replica that sets no `read_tokens` is as open to its own machine as before, since the commands that run a pool on one machine rely on that.

**Test.** `TestOnceReadTokensAreSetALocalCallerNeedsOneToo` in `cmd/tieline` runs a real replica through a reload and a restart. Without the fix it gets 200 for 401.

**Cost.** On such a replica's own machine, `status`, `export` and `pool amend` need `--token-file`, and a local Prometheus or agent's console needs a token too.
