# What a fault adds to an interval

Times are simulated, so they hold the wire and the waits but no computing. Every message takes 20 ms, between replicas too.
The small pool is that of [`tails_test.go`](../../internal/lab/sim/tails_test.go), with 7 regions and 2 rounds. The large one is a synthetic grid of 400.

## The wire

From the opening until a replica holds the outcome, with three replicas and *R* rounds, there are 4*R* + 7 one-way trips.

| step | trips | needs |
| --- | --- | --- |
| opening report | 1 | every agent |
| update, share, certificate, report | 4 a round; 5 with five replicas | a quorum, and every agent's report until it has settled |
| final header, share of the seal | 2 | every agent |
| countersignature, lock, confirmation, receipt | 4 | a quorum |

A client that is waiting reads the outcome one trip later, with no probe. None of these can go without a promise going too. An agent must not act
before the certificate. The lock must come from the leader ([turns](turns.md#what-we-got-wrong)). And a receipt says that a quorum has confirmed.

## The waits

| what the fault adds, in the small pool | before | now |
| --- | --- | --- |
| an agent that is 500 ms late | 2.28 s | 1.98 s |
| one agent's share of the final round, late on some links | 0.30 s | 0.06 s |
| a region cut off at an update; at a certificate; at the final round | 5.38; 5.06; 5.20 s | 4.90; 4.92; 5.06 s |
| two cut off, one just after it has sealed | 6.12 s | 5.10 s |
| a region and the leader cut off | 5.90 s | 5.40 s |
| a lie; a killed leader; a silent one, each in the final round | 0.20; 0.18; 1.18 s | not changed |

| the large pool under plain ADMM: median (slowest) of 4 | before | now |
| --- | --- | --- |
| clean, 6 to 8 rounds | 0.72 (0.82) s | 0.72 (0.82) s |
| an agent that is 500 ms late | 3.22 (3.30) s | 2.92 (3.00) s |
| 1% of the agents' messages 500 ms late | 2.14 (2.16) s | 1.56 (1.70) s |
| a region cut off at the final round, once | 6.02 s | 5.86 s |

With bids, the same large pool gives the first column below. The second is one drill of real processes on a busy machine, until a client
had read the answer: 100 agents, 2,200 buses, and 20 ms round trips between the replicas. The judge passed it.

| seconds | simulated: median (slowest) of 50, or one interval | drilled, one to three intervals |
| --- | --- | --- |
| clean, 2 to 4 rounds with the final one | 0.36 (0.46) | 0.33 to 0.55 |
| an agent that is 500 ms late | 1.82 (2.32) | 1.77 to 1.80 |
| 1% of the agents' messages 500 ms late | 0.72 (0.96) | 0.41 to 0.84 |
| a lie; a killed leader; a silent one | 0.48; 0.46; 1.44 | 0.57; 0.63; 1.51 at most |
| a region cut off at an update; at the final round; beforehand | 5.26; 5.34; 0.74 | 5.26; 5.47; 0.76 |

The straggler was waited for three times in 49 intervals of the 50, since its answers to successive rounds are on their way together. The slowest
took one delay more, as it must whenever that region's first answers do not settle it. No pacing can save that wait.

**A late opener gets no second grace.** The pool has already waited for its opening, and it then waited 0.3 s more for its first share. Nothing
is given away. A leader that can make its victim open late could as well have made it late for a round.

**Late shares are passed on.** Of 400 agents, some share is always late on the link to the witness, so the interval's whole budget of grace went in two
rounds. After that a lie was less sure to be caught in its round.

| option | why not |
| --- | --- |
| A shorter grace. | It is what catches a lie in its round. |
| Take a peer's word that an agent has shown the header. | The liar would say so of its victim. With five replicas a witness may lie too. |
| Pass on each share, and check it. | A pairing for each, on the critical path. A liar could send a hundred bad ones. |
| **Pass on their sum, and check it once.** | Chosen. If it fails, the grace runs as before, and that peer is ignored for 0.25 s. |

**The rounds do not wait for the patience.** They already began without a region that had not opened after 2.75 s. Now they go on without one that falls
silent at any step, and a dispatch that it has not sealed is given up. Only a region from which nothing at all comes is treated so. One that sends heartbeats
and withholds its seal still costs the patience and then the rounds, since it may be an honest one that is slow.
