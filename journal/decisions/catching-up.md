# Catching up from an empty disk

A replica that is replaced has to fetch and verify the whole ledger before it may vote. With three
replicas, the pool has no spare for that long. `bench/run ledger` measures it: real processes, a
validly signed ledger, loopback, and intervals going on meanwhile.

All figures are single runs on a heavily loaded, shared 32-core machine (load average 70
to 100), so they show proportions and no more.

| 60,000 small dispatches | catch-up | slowest interval meanwhile |
| --- | --- | --- |
| one job checks each batch, and every record is a line in the log | 16.5 s | 0.08 s |
| 16 jobs check each batch, and a long batch is one line | 8.8 s | 0.09 s |

After the change, a profile of the fetching replica still had 91% of its CPU in `Record.Verify`,
nearly all of it the three Ed25519 signatures of each record. The peers were at 16% of a core, mostly
decoding a segment's table anew for each record. 3,000 dispatches of 9,000 buses took 13.4 s, which
would be about 55 minutes for seven years of them.

**A wrong guess.** The first version logged only the newest record of every batch. A drill's test
then could no longer see that a replica with an old disk had fetched the interval that it lacked,
and neither could an operator. Batches of up to 16 records are logged in full.

**Not tried.** Fetching, checking and appending still take turns, so each batch (1,024 records or
4 MB) pays a round trip. Asking for the next batch while this one is checked would hide that.
Checking only the newest seal and trusting the chain of digests would be quicker still, but a
replica serves each record with its own signatures, and must not store one that it has not checked.
