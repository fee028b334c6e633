# What attests a round: BLS, MuSig2, pairwise words, or nothing

## The problem

BLS for rounds was chosen on a simulation ([signatures.md](signatures.md)), and we did not know what
catching liars costs. So we built three rivals that run in the drill, on real processes and sockets.
Each is a patch in [`attestation/`](attestation) against commit `67ff763e3ae1`, which is also the "bls" measured here.

    journal/decisions/attestation/build /tmp/rivals
    journal/decisions/attestation/measure /tmp/rivals lan wan congested straggler late

## The rivals

All keep the final seal, Raft and the receipts. None was tried against the drill's liars or crashes.

**musig2.** Each report and share carries a fresh nonce. The leader names the signers in the update,
so a round takes no more hops than ours, and witnesses check and countersign as before. It names a
bare quorum, the 267 quickest, since a larger set is only likelier to hold someone late. If a share is
late it asks again, with fresh nonces and without the late; old sessions stay open. One liberty favours
it: a subset keeps the whole roster's key coefficients, where MuSig2 as published would spend 9 ms of a
core in every process on each new set. In **musig2-pooled**, witnesses also pass the leader the shares
that they hold, because a share that is late on one link is seldom late on all three.

**pairwise.** Each agent signs its header with Ed25519 and tells every other agent directly. It acts on
267 such words and a witness's countersignature, which travels meanwhile. That is three one-way trips a
round, where ours has four. The true count is 400 x 399 = **159,600 words a round**. What we built joins
the 40 processes by 780 TLS links; ten agents' words share a frame (1,560 frames a round at best), and
each process checks a quorum once, in batches. Those links bypass the drill's proxy, so they delay and
count their own frames by its rules. The final round is the product's.

**none.** Agents act on the leader's signed update at once. There are no shares or certificates, and
witnesses check nothing, but they still get reports and rounds so that they could take over. The final
round is the product's, certificate included, so this leaves out a little of the whole cost.

## Measured

The 10,000-bus grid, 400 agents in 40 processes, 3 replicas, on a quiet 32-core AMD EPYC. Three passes,
with the variants shuffled in each. A run is one cold interval, not timed, and three warm ones (the
first two cases) or two. Seconds are a run's mean warm interval: the median run, with the best and
worst. "ms a round" is that over its rounds, opening and sealing included. Messages, bytes and CPU are
a whole run's, start-up included, over its rounds; they leave out traffic between replicas and the
drill's own CPU.

| case | variant | seconds | slowest interval | rounds | ms a round | messages a round | MB a round | CPU ms a round: agents | replicas |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no delay | **bls** | 0.66 (0.66 to 0.69) | 0.84 | 13.0 | 51 | 3,530 | 2.2 | 621 | 392 |
| | musig2 | 0.66 (0.63 to 0.66) | 0.82 | 13.0 | 51 | 3,516 | 2.5 | 545 | 408 |
| | pairwise | 0.79 (0.72 to 0.79) | 0.97 | 13.0 | 61 | 4,416 | 3.3 | 997 | 344 |
| | none | 0.46 (0.44 to 0.47) | 0.56 | 13.0 | 35 | 2,014 | 1.7 | 363 | 320 |
| 40 ms | **bls** | 1.80 (1.77 to 1.82) | 2.23 | 13.0 | 138 | 3,502 | 2.2 | 722 | 498 |
| | musig2 | 1.76 (1.74 to 1.79) | 2.19 | 13.0 | 135 | 3,502 | 2.5 | 626 | 492 |
| | pairwise | 1.53 (1.48 to 1.55) | 1.89 | 13.0 | 117 | 3,971 | 3.2 | 1,052 | 385 |
| | none | 1.08 (1.06 to 1.09) | 1.31 | 13.0 | 83 | 2,014 | 1.7 | 441 | 357 |
| 40 ms, congested | **bls** | 2.06 (2.00 to 2.13) | 2.35 | 13.5 | 152 | 3,481 | 2.6 | 770 | 586 |
| | musig2 | 2.05 (2.01 to 2.05) | 2.24 | 13.5 | 152 | 3,481 | 2.8 | 677 | 586 |
| | pairwise | 1.77 (1.73 to 1.79) | 1.97 | 13.5 | 131 | 3,962 | 3.5 | 1,081 | 467 |
| | none | 1.30 (1.23 to 1.32) | 1.43 | 13.5 | 97 | 2,000 | 2.0 | 444 | 438 |
| 40 ms, one agent 500 ms slow | **bls** | 4.31 (4.18 to 4.33) | 4.38 | 19.0 | 228 | 3,878 | 2.6 | 786 | 544 |
| | musig2 | 4.29 (4.28 to 4.35) | 4.37 | 19.0 | 226 | 3,871 | 2.9 | 699 | 546 |
| | pairwise | 4.14 (3.92 to 4.21) | 4.35 | 19.5 | 202 | 4,595 | 3.8 | 1,150 | 456 |
| | none | 3.64 (3.64 to 3.65) | 3.76 | 23.5 | 155 | 2,246 | 2.2 | 453 | 417 |
| 40 ms, 1% of messages 500 ms late | **bls** | 5.18 (5.14 to 5.29) | 5.29 | 15.5 | 341 | 4,049 | 2.7 | 841 | 563 |
| | musig2 | 9.07 (8.52 to 9.44) | 9.94 | 12.5 | 725 | 8,843 | 5.0 | 1,612 | 1,043 |
| | musig2-pooled | 5.27 (5.19 to 5.28) | 5.36 | 14.5 | 358 | 4,158 | 3.0 | 807 | 577 |
| | pairwise | 4.81 (4.53 to 4.98) | 5.25 | 17.0 | 293 | 5,184 | 3.8 | 1,204 | 445 |
| | none | 4.13 (4.09 to 4.50) | 4.89 | 17.5 | 234 | 2,482 | 2.2 | 529 | 420 |

**These timed runs were not judged**: that machine lacked the judge's Python libraries. Builds of the
same sources played the same three passes on a crowded machine, and all 63 runs passed the judge. They
were up to three times slower there, and pairwise lost its lead. Every run is in `attestation/quiet.txt`
and `attestation/crowded.txt`.

## The choice

**BLS stays. It is the best overall, but it is not the fastest that catches liars.**

- **Catching liars costs 0.72 s of a 1.80 s interval at 40 ms**: two thirds more time than without, one
  more round trip a round, 74% more messages and 53% more CPU. It costs 0.20 s with no delay, and 0.7 to
  1.1 s when messages are late. Lateness itself costs far more, 2.6 to 3.1 s with no attestation at all.
- **MuSig2 ties until shares are late at random**; then it takes 1.75 times as long, and twice the
  messages. Pooling the shares closes that gap, but rests on the drill drawing lateness for each link by
  itself. An agent that stalls is late on all its links, and one that withholds its share forces a retry
  at will; we measured neither. For that, and for nonces to guard in every round, it would save 12% of
  the agents' CPU and no time.
- **Pairwise is 15% faster at 40 ms**, and 20% slower with no delay. But that is 40 parties
  cross-checking on behalf of 400. With a machine each, 400 agents need 79,800 links, 159,600 frames and
  106,800 signature checks a round, against our 3,200 frames and 400 certificate checks; 4,000 need a
  hundred times as many. Those are counts: we did not run it with 400 processes. Every operator would
  also have to accept connections from every other, where now an agent only dials out. For a pool of 40
  that allowed this, pairwise would be the quicker design.

## Wrong guesses

- The simulation had Schnorr five times slower than BLS with 1% late (598 against 113 ms a round). It is
  twice as slow a round, because BLS is worse than simulated: the simulation had no optimiser, which
  needs every region's answer to stop, nor an opening and a seal that wait for all.
- We expected BLS to take nine times the CPU of Schnorr. In the whole system it takes 9% more: the
  signatures are a small part of the work, and ten agents share each check of a certificate.
- We expected pairwise to be hopeless, and had not counted the hop that it saves.
