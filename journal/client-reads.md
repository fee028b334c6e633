# How the client reads from replicas that may lie

**The problem.** A signature shows that a dispatch was saved, but not that it is the
newest. A replica's read barrier makes an honest answer current. A liar skips it, and
serves a genuine old dispatch.

**Options.** Remembering the newest interval seen protects only a client that has
seen it; one that has just started is fooled. Asking a majority and taking the
newest protects every client, at the price of up to one download from each replica.

**The choice** depends on the question.

- *What is in force?* and *is this interval unknown?* need a majority's answers. The
  client also remembers the newest that it has seen, which holds if all replicas lie.
- *What became of interval n?* needs one verified answer. The client asks the replica
  that last answered first, and another every 100 ms.
- *Tell me when n is settled* is a long poll at every replica at once, so that a
  paused one costs nothing. `Watch` is built on that rather than on the event stream,
  because a stream from a replica that withholds outcomes looks just like a quiet one.

`TestOneBadReplicaNeverChangesAnAnswer` gives a silent, crashed, stale or forging
replica a head start. The timings are in [strict-json.md](strict-json.md).
