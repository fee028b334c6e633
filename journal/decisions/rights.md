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
