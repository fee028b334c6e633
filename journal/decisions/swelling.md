# Nobody can swell another's report

## The problem

One agent took 100,000 MW from its base. Prices jumped, and an honest region of seven had to bid every offer and every bus's load, each with a
number for every boundary bus and watched line, in every round. Its report reached 423 kB on 1 Mbit/s, and with a market 2 MB on 10 Mbit/s, before it
was left out for being late. That breaks promise 9.

## Decision

Three things, [described in the protocol](../../docs/absence.md#large-reports): offers at one bus share a footprint; a large answer travels without what it repeats;
and an agent appends only what its own line carries within the slack. Each row takes one away. Times are simulated, for that attack under bids.

| | 1 Mbit/s | with a market | 10 Mbit/s | with a market |
| --- | --- | --- | --- | --- |
| before | left out | left out | 5.7 s | left out |
| **all three** | 11.6 s | 20.5 s | 2.8 s | 5.2 s |
| no limit on what is appended | 11.5 s | left out | 2.8 s | 5.2 s |
| not abridged, though the limit assumes so | left out | left out | 5.9 s | left out |

Under plain rounds abridging does nothing, and without the limit the region was left out on 1 Mbit/s, with a market or without.

The signature still covers the whole report, so rounds, proofs and verifiers know nothing of abridging. The alternative was a chain of signed
additions, and every proof would then have had to carry the chain.

## What we guessed wrong

- That sending only what is appended would do. The first answer to such prices is itself over a megabyte.
- That one limit would suit all. The earlier prototype kept every region in with 8,192 numbers, but honest reports reach 323 kB. So the limit follows
  the agent's own `uplink_mbit_s`. It first assumed 10 Mbit/s if none was set, which [left a thinner line exposed](../reviews/attack-time.md), and now assumes 1.
- That only replicas read reports. The drill's double-signer re-signed an abridged report, which is garbage and not a lie, and the record had the
  wrong digest. Attackers now restore reports too, and an abridged one states its digest.

## What is left

- A few bytes can stand for a large report, which must be hashed before its signature is known. So each sender has one restored for each round, and twins cannot
  stand for more numbers than a report may have.
- A region's result is not counted against the limit. It holds the terms of each line that binds.
- Slopes cannot be sent in part. If they outgrow the limit, the region bids, or under `admm` starts afresh until the clock reaches bids.
- **With N-1, 1 Mbit/s is not enough for that region.** We gave the market every contingency, at 1.5 times each rating, and ran it once each way. The liar got only its opening report in.
  On 10 Mbit/s the region stayed in, where without the limit it was left out. On 1 Mbit/s its answers were cut short until the pool had to hurry. Its answer to the central solve,
  which repeats its 144 kB of data beside the result, was then late, and the interval was refused. Without the limit the interval was saved, but without the region, and so was the honest cold start before it.
  That data is [now abridged](../reviews/attack-time.md).
