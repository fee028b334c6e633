# The simulator, and what it found

## The problem

The drill plays a few faults on real processes, and takes seconds for each. The bugs that matter need
two or three faults to meet within one round trip. So `internal/lab/sim` runs the real agents and
replicas, with Raft, the ledger, the store, real frames and real signatures, in one goroutine on a
fake network, clock and disk. A seed fixes every byte.

    go test ./internal/lab/sim                               # named scenarios, and a few seeds of each campaign
    go test ./internal/lab/sim -run Mixed -seeds 0-9999 -v   # a range, on all cores; -v counts the faults
    go test ./internal/lab/sim -run Mixed -seeds 417 -log 1  # one seed's story; -log 2 adds each frame

The referee has since lost its waivers, and the protocol its pledges and terms: see [referee](referee.md).

## Choices

**Faults strike at steps of the protocol, not at times.** Sealing is two round trips in an interval
that may wait half a minute, so a fault at a random time would hardly ever meet it. A fault waits
until some state machine first wants to send a kind of message, and strikes before that leaves: in the
write, between the write and the sends, or halfway through the sends. A third of the faults strike
where the one before did. A campaign of its own holds the seal up until the very moment at which the
replicas give up.

**Signatures are real.** BLS and Ed25519 take about half of the time. Fake ones might have doubled the
seeds, and hidden every bug in the checking of certificates, which is what the attackers aim at.

**The referee is a package apart**, told only what parties say, hear, log and store. It does its own
counting of quorums, takes a dishonest party to have signed whatever does harm, and so judges what
could be assembled and not only what was. It looks at a disk as a power loss would leave it, at the
moment when a receipt or a seal share leaves. That is how it sees a missing fsync, which the protocol
would otherwise survive as one more old disk. Dispatches are judged by `gridtest` as soon as their
seal could exist. Liveness is a check too: ten seconds after the faults end, the next interval must
be saved with every region in it, and every ledger must be whole.

Lying and forgetful parties together stay within the assumptions (a minority of replicas, under a
third of the agents). Crashes, pauses, cuts and wrong clocks have no such limit.

## Bugs that it found in the product

| | what went wrong | found by | cure |
| --- | --- | --- | --- |
| 1 | After a restart of all parties, round numbers start over, and honest agents answered round 1 twice: a valid proof against them. | promise 5, 4 of the first 300 seeds | Two reports are proof only in one life, or for one header. |
| 2 | A leader could make an honest region absent, and leave no proof, by sending it one header that seemed newer. The agent then dropped the certified round as stale. | justified absence, 1 attack in 1,000 and 3 fuzzer runs in 1,000 | An agent keeps a certified offer whatever else it holds. |
| 3 | A leader that told its lie under another salt got the true round certified: the witness compared the two in one order only. | the same seed | The witness looks at every header of the term. |
| 4 | A leader that got nowhere stayed for ever, if its witnesses lost patience by turns. | liveness, 1 race in 2,000 | Taking a leader back gives it no more time. |
| 5 | A liar's answer to a restarted replica put that in a Raft term so far ahead that the others never followed. | liveness, 2 seeds in 3,000 | Terms are bounded. Our first cure, meeting the stranded replica in steps, was replaced after review. |
| 6 | An agent suspended for spoiling seals stayed out even if the pool could not do without it. | liveness, 4 seeds in 2,000 | It is let back in then. |
| 7 | One answer with a Raft log at the highest index allowed stopped the pool for good. | reading, then a scenario | The bound rises with the term. |
| 8 | An agent vetoed every interval, unsuspected, with a seal share for another session or by withdrawing its nonce. | reading, then a scenario | Whoever is not in the session that the others joined counts as the spoiler. |
| 9 | A witness that signed headers of its own made each round use up 32 numbers. | reading, then a scenario | A leader counts on from its own certified round. |

It also showed a rule for operators: an agent whose `pool.json` lists none of the replicas' present
keys can open no link, and has to be given the new file by hand.

**What it missed.** Review found that a member could put forged outputs into a lagging ledger, and
other holes that need one exact message at one moment (`smuggling_test.go`, `exhaustion_test.go`).
The referee objected to the forged outputs as soon as they were staged, but 6,000 mixed seeds and
2,000 of the fuzzer had not staged them. The [model](model.md) found races between saving and refusing
that no seed had. Random mutants find crashes and clumsy lies; they do not replace reading.

**Where the referee was wrong.** It once asked for a fresh read although one replica of the majority
denied what it had signed. Two majorities can overlap in that liar alone. With such a liar it now asks only for
what an honest majority held; without one, for all that anyone has seen settled.

## Results

At commit 287278f, with no failure:

| campaign | seeds | |
| --- | --- | --- |
| mixed faults and attackers | 10,000 | 329 s on 20 cores, 0.43 s of processor time a seed; 743,000 certified rounds as counted by each replica, 517,000 reads |
| one attacker, caught in its own round | 2,000 | |
| saving races refusing | 2,000 | |
| a fuzzing member | 500 | |
| all replicas compromised | 200 | |
| the same seed gives the same frames | 200 | |

They were run again at 6d2e2ca (200 seeds of the fuzzing member), with no failure. After the last fix, at
65c61f2, so were the 10,000 mixed seeds and the 2,000 each of attacks and races.
On the way, three attack seeds caught a change of ours that had cost a refusal its reason.

It does not run `internal/node`, TLS or the HTTP API, pools of more than 40 regions, or amendments
that add or remove a region. Jobs run late, but never beside the state machine.

## Can the checkers fail?

[`simulator/mutate`](simulator/mutate) breaks a scratch copy with each patch in [that folder](simulator), and runs
only the usual `go test ./internal/lab/sim`. The figures are failed runs, at commit ac14eae.

| the product, broken | caught by | runs |
| --- | --- | --- |
| the store skips its fsync | one seal (not written down first) | 209 |
| the ledger skips its fsync | promise 1 | 201 |
| a replica has no restart gate | promise 7 | 4 |
| an agent has no restart gate | promise 7 | 18 |
| the agents' quorum is one too few | one outcome; promise 2 | 17; 10 |
| one receipt saves a dispatch | promise 1; one outcome | 197; 12 |
| a majority refuses without pledges * | one outcome | 22 |
| a certificate needs no witness | promise 2 | 7 |
| checked certificates are remembered by header | promise 2 | 5 |
| a nonce signs twice | fresh nonces | 11 |
| an agent acts before the certificate | promise 2 | 209 |
| an agent and its optimiser take a stale round | promise 2 | 3 |
| a witness skips its check of the update | promise 6 | 5 |
| a witness does not wait for the agents' headers | promise 3 | 10 |
| a witness believes any absence * | justified absence | 1 |
| an agent skips its optimality check | right answer | 3 |
| an agent seals a second dispatch | one seal | 5 |
| an agent does not store its seal | one seal | 209 |
| an agent ignores the deadline * | promise 4 | 1 |
| an agent pledges after sealing * | pledges kept | 10 |
| a read passes without a majority | linearizable reads | 11 |
| any two reports for a round are proof (bug 1) | promise 5 | 4 |
| a term has no salt * | promise 5 | 1 |

\* These five survived at first. Two needed a stricter check (what a refusal itself carries; an agent's
pledge against its own seal), and three a scenario that the few usual seeds do not draw.

Two more break no promise, because of a second defence. If only the agent's own test for a stale round
is removed, the optimiser refuses the round, and no test notices. If only the agent keeps its nonce,
`musig` refuses to sign with it again; the agent then cannot seal a second time, which one scenario notices.
