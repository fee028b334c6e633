# The Raft library replicates the ledger

**The problem.** At 2c36cc6 etcd's Raft library carried final rounds, but stored nothing, and nobody waited
for it. History was fetched by our own code, which chose one source at a time. A liar had two ways to stall
that: it could keep the one slot for checking busy, and halt the pool, or dole out one record in seventeen
copies, and look generous. We want Tieline to run on an existing engine wherever one can serve.

**What Raft cannot do here.** It cannot decide outcomes. In `internal/protocol/raftlog/plain_test.go` one liar has honest
replicas commit two dispatches at one index, erases an entry that a majority held, and panics a replica with
one heartbeat. So the most that it can carry is the copying of outcomes that signatures have already settled.

## The options

These figures are from the earlier prototypes. The first two rows are simulated, and the last two are of real
processes on 100 Mbit/s.

| | no Raft; our fetching, mended | the turn's leader feeds the others | so too, and a starved replica may end the turn | the mesh: everyone feeds everyone |
| --- | --- | --- | --- | --- |
| one replica of three is gone, and another's disk is empty | 2.1 s | **stops, 15 of 15** | 5.6 s | 2.1 s |
| a lying leader sends no history | 4.3 s | **fails, 10 of 10** | **fails, 10 of 10** | 0.6 s |
| 1,000 Westmark dispatches, 3 replicas | 6.2–7.4 s, 51 MB | 4.8–6.1 s, 51 MB | | 8.0–8.9 s, 98 MB |
| the same, 5 replicas | 6.4–7.7 s, 52 MB | | | 14–16 s, 180 MB |

Raft as it is usually run has one source, and ours may be a liar or an empty disk. Both such designs break
promise 8, and are deleted. That left two.

**We chose the mesh, and it is not the faster or the smaller.** It costs about 400 more lines, and a copy from
each peer. It wins one attack, in which a liar sends half a batch just before it would be given up on (26 s against
2.8 in the prototype), and it wins because everyone sends, not because of Raft. Our own fetching could have asked
everyone too. The reason for the mesh is that finding a log's end, pipelining and resending are then a well-kept
library's work. The loser is [mesh/no-raft.patch](mesh/no-raft.patch), on 2c36cc6. It would still need the budget below.

## The fence

The first mesh was attacked before anything was built on it, and one frame killed a replica.

| attack | the first mesh (prototype) | now |
| --- | --- | --- |
| a Raft message of empty entries | 8 MB allocate 1 GB, since protobuf built them before the fence threw them away | No peer's bytes reach protobuf. Six fields travel in our own encoding. |
| forged batches, unasked | 7.4 cores of 8 | 20 checks in 5 s, each of which stops at its first forgery |
| "my disk is empty", with false acknowledgements, for 10 s | reads 1.9 GB, queues 534 MB | reads 122 MB, queues 4 to 7 MB |
| batches that wait behind a slow check | 838 MB; 257 with the first cure | 34 MB |
| a damaged record at the only source | 75 Mbit/s wasted | nothing is sent past a gap |
| one refusal that covers a century | 6.3 GB | 1 MB |

Two things had stayed open. *A frame of history could have 256 MB.* A fixed cap would have made a large enough
dispatch impossible to copy, so the rule is one batch of 4 MiB, or else one outcome. An outcome that is larger than a
batch is verified on its link's goroutine, so a forged one never waits. *Repairs were not paced.* They now draw on the
same budget as history, and the smallest read counts as 64 kB, because the ledger loads an index for it.

The first cure for forged batches left a hole. A liar could spoil one signature at the head of a genuine batch, and
fifteen jobs would still verify the rest. The jobs now share the place of the first forgery.

## What it takes

`bench/run rejoin`: real processes, 40 regions and 9,000 buses, 100 Mbit/s and 40 ms round trips. There are three runs of
each, on a shared machine with a load of 18 to 34 on 32 cores. The time runs from the start of a replica with an empty disk until it
serves the newest of over 1,000 dispatches. The liar fills its line with batches in which a price is forged.

| replicas | liar | seconds (limit 20) | MB sent to it | slowest interval meanwhile |
| --- | --- | --- | --- | --- |
| 3 | no | 9.3–9.4 | 101 | 0.56 s |
| 3 | yes | 8.4–8.7 | 93, of which about 40 forged | 0.59 s |
| 5 | no | 16.8–17.9 | 187–202 | 0.63 s |
| 5 | yes | 17.1–17.8 | 198, of which about 45 forged | 0.64 s |

The line is the limit, and a liar costs no more than an honest source, since that one's copy is wasted too. With seven replicas
the limit would be missed, by our arithmetic. Seven years would take about 2 hours with three replicas and 3.5 with five, so restore a
backup first. Giving each source its own stripe of the history would save the copies, but a liar could then hold up its stripe, and
we would be choosing sources again.

## What we got wrong

- **The benchmark's first liar did not lie much.** It only spoiled the batches, so the victim's answers told its own Raft to slow down. It sent
  0 to 13 MB, and the time was a flattering 5.7 to 6.5 s. It now answers its own process, and the benchmark fails if it sends too little.
- **A test's liar lost a race that it was meant to win.** With one queue for all peers planted in the mesh, the test of a batch that
  forestalls the honest one still passed. The liar's batch now always arrives first, and the planted bug fails it.
- **We first packed a batch by its bytes alone.** A receiver also limits the memory that a frame takes once decoded. Equal prices take two
  bytes each in a frame and sixteen in memory, so a full batch of uncongested dispatches would have been thrown away for ever. The benchmark's
  congested grid did not show it. A batch is now packed by both.
- **Seed 326 of `MixedFaults` was not the mesh's fault.** A paused leader woke, finished signing its old round, and then in the same step
  gave its receipt for the next leader's. That order is allowed. But the simulator served the new record, with the receipt in it, before it
  showed the referee the step's messages. It now shows first what was signed first. The mesh had only shifted the random draws.
- **A start did not take its turn from the ledger.** A replica that fetched an outcome moved to that outcome's turn, with no signatures to show
  for it. Peers that had the same ledger but no stored turn stayed behind it, and so held back. Every start now does the same as a fetch.
