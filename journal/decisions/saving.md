# Saving: what goes through Raft, and what does not

> **Superseded by [settling.md](settling.md).** This is the design of commit bfefb97. It is still true
> that Raft only orders the work and that signatures decide. Pledges, the three-step refusal, the
> separate round for the seal and suspensions are gone, and so are the stalls that are admitted below.

## The problem

Raft keeps a log safe against crashes. Our replicas may also lie, or come back with an old disk,
and Raft survives neither: the research in [replication/](replication) lost committed entries with
both Raft libraries that it tried, and a leader can simply hand its followers different entries.
Yet each interval must have one outcome for ever, and a saved dispatch must never be lost.

## Options

1. **Everything is a Raft entry** (dispatch, seal, refusal, proof, amendment), and the ledger is the
   applied log. This is the obvious reading of the design. It fails on paper: a lying leader can give
   two honest replicas the same entries in a different order, so their hash chains differ for ever,
   and it decides when the proof against itself is committed. It also costs a second commit, 30 ms
   at our delays, between the last seal share and the first receipt.
2. **A Byzantine log in place of Raft.** It needs four replicas to survive one liar. We have three.
3. **Raft orders the work; signatures decide.** Only two things go through Raft: the certified
   dispatch, before anyone seals it, and the wording of a refusal. A seal, a receipt, a proof and an
   amendment each prove themselves, so they spread by gossip and count wherever they arrive.

We built 3. Options 1 and 2 were rejected by argument, not measurement.

## What follows from it

- The ledger holds only settled outcomes, each with its signatures. Raft cannot touch it. A replica
  catches up by fetching records from anyone, and checking them.
- Seal shares go to every replica and any of them combines them, so a leader that dies during
  sealing usually costs nothing.
- An agent seals once a majority of replicas tell it directly that they hold the dispatch in one
  term. That is Raft's own commit rule, applied by the agent. It is sooner than hearing of the
  commit from the leader (a follower's word is 10 + 20 ms after the proposal, the leader's
  20 + 20), and the leader cannot fake it.
- The Raft log is a few entries long, so it can be handed over whole. That is how a restarted
  replica rejoins, and how one whose log a liar has spoiled is mended.
- Two replicas' ledgers agree on every outcome but not byte for byte: they may hold different
  receipts, and note a proof in different records. The chain that all share is `previous`.

## The refusal that could wedge the pool

If an agent dies in the last round trip, the others have sealed and cannot pledge, so the refusal
needs every replica's receipt. Our first sketch had each replica sign as soon as the refusal was
committed. Then a seal that arrives a moment later at one replica splits them for ever, with nobody
dishonest: two have signed "refused" and need the third, which has signed "saved" and needs one of
them. Neither side may switch, because the other's signature could be a liar's.

So that refusal takes three steps, each once all replicas have shown the one before: *agree*,
*resolve* (on disk: never be the first to sign for the dispatch), *sign*. A replica that has signed
for the dispatch never agrees, so nobody signs the refusal, and the others follow its seal. It costs
two more hops between replicas, on refusals only. [model.md](model.md) checks it.

Two things remain, both costs of having only a majority of honest replicas:

- If an agent dies while sealing **and** a replica is down, the interval stays "unknown" until that
  replica is back or replaced, and the next cannot be saved. We tried, on paper, to let the next go ahead.
  It forks the chain: the liar and A have saved interval n, the liar and B then save n+1 on n-1.
- A proof excuses a barred replica's receipt, so a liar that has been caught cannot hold this up.
  One that only falls silent can.

## Vetoes at the last step

An agent could answer every round and withhold only its seal share, in every interval. The first
time it is treated as a crash. From the second it is left out of the next 2, 4, 8 ... 256
intervals. Each replica keeps that count from the shares that it has seen itself.
