# A record holds nothing that an offender chose

**The problem.** A ledger record held its proofs whole, with unchecked shares and unsigned notes, and peers sent each other
records. Attacks by one party found six ways to use that. These figures are from the earlier prototypes.

| attack | harm |
| --- | --- |
| a double report with 13 MB of zeros, which decodes alone but not inside a record | no replica could serve that dispatch, or start again |
| a fetched record that notes 2⁶⁴−1 rounds | no client could read the dispatch in force |
| a repair, padded with copies of a proof | 857 bytes became 48 MB, for good |
| a confession to a lie in interval 2⁵⁰ | no proof ever reached the ledger |
| a lie in round 2⁶³ | the client listed no proof at all |
| a proof of 321 kB, sent by every replica to every other in the lane of the rounds | a replica did not catch up in 5 s |

**The options.** The trial fixes each closed one of them: accept a proof only if it decodes in a fraction of the room, blank
the notes of a fetched record, strip a repair. They passed the tests. But each left the next container, or the next field, to be remembered.
So we changed the types instead:

- No message has a place for a record. Peers send outcomes, which the pool has signed, and the replica makes the record.
- A record has only the digests of proofs. Each proof is stored once, under the key that it convicts, apart from its notes, which change.
- The bound on memory for decoding is a defence against peers, and does not apply to a party's own disk. A proof must decode under
  that bound to be valid, since others must read it. One that fails at a start is passed over, and the peers send theirs.
- A replica that is level names a proof in its next record, whatever interval the liar chose.
- A proof other than an equivocation has a lane of its own, behind history. Above 32 kB it is sent only to a peer whose status lacks it, since the
  peers have usually found the same lie themselves. On 1 Mbit/s, history then took 0.7 s beside a proof of 321 kB, which crossed once.
- The client takes a note that it cannot read for zero, and goes on past a proof that it cannot fetch.

We first meant to put proofs in the lane of history. But a lane is a queue, so history would have waited behind one.
And the outbox dropped history whenever 12 MB were queued in *any* lane, so a large proof would have stopped it altogether. Each lane now counts its own.

**What it costs.** The ledger alone no longer proves a lie. It takes the store beside it, which a backup includes. A replica that loses its store and
keeps its ledger is sent a proof against each key again, but perhaps another one, and `tieline audit` then counts the first as lost. A replica
that is refilled from its peers names old proofs in the record that it has reached when they arrive, which may be later than its peers did.

**A read with few URLs.** A client with two URLs of three used to keep one to spare, and so believed one answer. It now hears both. With one URL it calls
every read unconfirmed, so `tieline status --url` and an open-ended `export` need a majority of the URLs, as the verified console always did.
