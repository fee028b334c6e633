# Separate rights, reloading, and keys as credentials

**The problem.** Trying Tieline as a new operator showed that the password of a control room's screen also wrote
the region's offers, and that a replica's token to read also submitted amendments. SIGHUP killed the process, so a
renewed certificate cost a restart. Keys could only lie on disk in the clear.

Nothing here was measured: these are choices of design, and the options not taken were not built.

**Rights are a ladder:** read, write, administer. Sets of rights would allow a feed that writes but cannot read, and
a feed needs to read its inputs back. Each right has its own file, so that the list for screens can be
handed to someone else to keep. A token listed twice is an error, since taking the higher right would bring back the screen
that writes, unseen. Each token has its own share of an agent's port, so screens cannot crowd out the feed.

**A reload reads everything before it uses anything.** Checking a token only when a request arrives is not enough,
because a stream lasts for days. So a request ends when its token is withdrawn. Merely cancelling it would be wrong:
a handler that takes a cancelled request for a lost connection writes nothing, and Go then answers 200 to a PUT that stored
nothing. The connection is broken instead. Watching the files was the other option; it can catch a certificate without its new key.

**Keys come from systemd's credentials,** and Tieline has no encryption of its own: a passphrase would stop an unattended restart.
Credentials cannot change while a service runs, but a rotation must not need a restart at the moment of the amendment. So a rotation
writes only the new key to `keys.json`, and the operator makes that file one more numbered credential. Writing the whole ring there
would have put the key in use back on disk. The price is that the new key is on disk in the clear for a while. A running party now only ever
adds to its ring, since the file may go before the next restart.

**Left as it was.** A user on a replica's own machine may still submit an amendment without a token; it is the consents that give it force. [That now ends once `read_tokens` is set](../bugs/reading/strangers-behind-a-proxy.md).

## Tokens, in format 3

`"public_read": true` lets anyone read. Submitting an amendment from another machine takes a token from `admin_tokens`, and one replica
is enough: `tieline pool amend ... --url https://one.example.net:7101 --token-file FILE`. For a private
certificate authority, add `--ca-file`. The command succeeds only once that replica has heard that a majority hold the amendment, so it fails at a site that is cut off,
and may fail at one that the amendment replaces. Then submit it to another site. With one URL you take that site's word, so look for the new version in the next dispatch.

A token is a password for an API. Give each user one of its own, with no more right than it needs. Each setting in `config.json`
names a file that only its owner can read, with one token a line, such as `openssl rand -hex 16` prints.
A line that starts with `#` is a comment. No token may be listed twice.

Until `read_tokens` is set, a user on a replica's own machine needs no token to read, or to submit an amendment that has its consents. Once it is set, even to an empty file,
such a user needs one like anyone else: give the commands `--token-file`, and an agent's console `replica_tokens`. **Set it before you put a reverse proxy there,** since all whom a proxy passes on
without `X-Forwarded-For` look like such users. A token that is given as a browser's password only reads.

A command's `--token-file` has a line `URL TOKEN` for each replica. A bare token is taken only with exactly one `--url`, so that no site is sent another's.

**Change tokens or renew the certificate** without a restart: replace the files, and run `systemctl reload tieline-replica`,
which sends SIGHUP. That also rereads the three settings above, but the certificate and its key must keep their paths. Requests and streams of a token that was withdrawn are broken off.
**Then read the log,** because `systemctl` cannot tell how it went: after a bad file, one error gives the place and nothing changes.
Mend that file at once, since it would stop the next start. All other settings, and `replica_tokens`, take a restart.
