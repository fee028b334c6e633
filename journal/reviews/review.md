# A hostile reading of the protocol

One reader, who had written none of it, went through `wire`, `merkle`, `bls`, `musig`, `pool`,
`protocol`, `agent`, `coordinator`, `raftlog`, the optimiser's checks, the links, and the verifying
parts of `document` and `client`. The aims: forge a seal, frame an honest party, get two outcomes,
move a dollar, make an honest region absent, stop the pool, or exhaust a node. It was one pass of
under an hour, and is not an audit.

The signatures held. Nearly every hole was of one of two kinds:

- **Something unsigned travelled beside something signed**, and was believed with it.
- **A bound that stops a liar also stopped the honest**, once the liar had taken them up to it.

Mixed faults, the fuzzing member and the formal model had found none of these. The first two alter
messages at random, and seldom keep the genuine half; the model has no sizes, terms or contents.

## Found and fixed

Each of these attacks was written as a simulation, seen to succeed, and then fixed. The tests are in
`internal/lab/sim/smuggling_test.go` and `exhaustion_test.go`. All but number 6 take one faulty party.

| | attack | what the simulation showed | fix |
| --- | --- | --- | --- |
| 1 | An **agent** shows a lagging replica a settled summary with parts of its own making. So can a replica, answering one that rejoins. | The replica wrote **forged outputs to its ledger**, and served them. Readers would reject them, but a restart would load them again. | What is shown is kept without its parts. |
| 2 | A leader fills the Raft log with 512 entries that cannot be compacted, and falls silent. | **No interval was ever settled again.** A full log took no entry, and it takes one to commit and drop the rest. | An overfull log is dropped, as if by a snapshot. |
| 3 | A replica raises one other's term by the most allowed, as often as allowed. | The honest two drifted apart faster than they could meet, and **still had no leader** when the run ended at 100 s. | The bound follows the clock. |
| 4 | A leader numbers each correct round 63 past the last. | 40 rounds used up all 2,500 numbers, and the interval was refused, under honest leaders too. | A leader counts its own rounds. |
| 5 | A replica spoils the stand-ins in one agent's copy of the dispatch. No header covers them. | That honest agent declined, and was **absent**. | The agent drops such a copy, and takes another replica's. |
| 6 | A leader and one agent put forward a dispatch that is wrong in one place. | A quorum approved, and the honest neighbour that declined was **absent**. | Witnesses trace each part to a report, and all reports to one round. |
| 7 | An agent signs a result with a malformed boundary, with $9,000 prices at buses where it was sent others, or with a stand-in for another network. | All three reached a final round. The first made five honest neighbours decline; the third was saved. | A result must agree with its boundary and its equivalent. |
| 8 | A replica pads a notice with parts. | The agent stored 308 kB of padding and sent it first on each new link. Over 32 MB, no link would survive, even after a restart. | The agent keeps what it checked; no node sends a frame that its peer must refuse. |
| 9 | A witness sends one agent headers without end. | The agent passed all 300 to every replica. Replicas read 2,000 frames a second from it and it reads 4,000, so its reports would queue behind them. | It shows 32 a second of those that it does not sign. |
| 10 | A replica repeats `Need` and `Challenge`; an agent claims restart after restart. | 2,800 small requests drew 2,803 large answers, and 1,200 claims drew 1,209 notices. | Answers are paced. |

The simulator's links have no limits, so 8 to 10 show the amplification, and the harm is reasoned.
These were found by reading, and have unit tests that were written with their fixes:

- A liar chose the size of its own proof, and a record over 256 MB could never be appended. Proofs
  are now at most 48 MiB, and those that do not fit a record wait for the next. (That waiting has
  no test.)
- One byte of a frame could decode to 24 of memory. A decoder now has 64 MB plus three times its input.
- A report could watch 2,048 lines that its region does not have, and replicas keep 256 reports of
  an agent. It must now fit the territory.
- History that nobody had asked for could keep the checker of history busy.

## Wrong turns

- For 3, the code already met a far-off term in steps. Any rule that lets one honest replica follow
  another also lets the liar lead, at the same pace; token buckets and back-off only move the race.
  The bound must be common to all, and only the clock is. The price is in `SECURITY.md`.
- For 2, the first idea was to keep room for a new leader's empty entry. But a liar can write those
  too, in any term. Since it could erase the log with a snapshot anyway, dropping the log gives it
  nothing new.
- Attack 6 failed at first, because the liar's own honest core saw the second header and gave
  itself up. An attack that fails may only be badly played.

## What held

- **Seals.** The MuSig2 binding covers the key, both nonces and the message; a nonce is spent even
  by a failed signing; the promise is stored in the step that sends the share. BLS bitmaps have an
  exact length, and the subgroup is checked. The keys of remembered checks cover the signatures.
- **Framing.** A proof of miscomputation uses only what its header commits to. No path was found on
  which an honest leader fills a slot twice, or an agent answers a header in two lives.
- **Two outcomes.** Pledges and seals exclude each other in the agent, and only a proof excuses a
  replica from a receipt. The exception, a roster whose agents change in mid-interval, is now documented.
- **Tolerances.** 2 W a region and 0.00005 $/MWh leave compromised replicas nothing worth taking,
  except where the optimum is not unique.
- **Raft.** A new fuzzer lets a liar send anything that parses, and then asks the honest two to
  commit. It ran 78,960 scripts after fix 2, without a failure.

## Not fixed

`SECURITY.md` now says these. A dishonest agent's interior prices, outputs and stand-in are its own
word, which its table had not allowed for. The bounds on memory and work are far too wide for a small
pool, and nobody is cut off for using them. A leader can also make a witness hold stand-ins that it
names but never uses, until the interval ends.

After the fixes, 250 fresh seeds each of mixed faults, random attacks, the fuzzing member and the
false Raft log passed, and the judge passed drills of `goc10000-40`, `goc10000-400-congested`,
`goc2000-40-congested` and `goc2000-40-attacks`.
