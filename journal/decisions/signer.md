# Only a signer signs

## The problem

Nine calls in eight files signed, and the rules that made each one safe lay around it: in `vote.Voter`, the agent's round
numbers, the leader's seat, the probe, and in the order in which a state machine happened to call them. Ten roles of a replica
embedded one `*state` that held the secret key. To be sure that an honest party never signs twice, an auditor had to read
every timer of both state machines.

## What we chose

[`internal/protocol/signer`](../../internal/protocol/signer/doc.go) holds the keys and those rules, in about 1,000 lines. The node makes
the signer and hands it to the state machine, which never sees a key. Four choices were open. None was raced, since none
differs in speed by enough to measure, so these are reasons and not figures.

- **The signer decides when its party has rejoined.** It could just have been told. But then one wrong call after an old
  disk votes against a settled outcome. So it draws the challenge or the first probe, keeps what each voter has claimed, and
  counts. The prober and the leader's seat still count too, for their own purposes: when to ask the agents, and when to begin.
  That is some twenty lines twice over, and a disagreement can only delay.
- **It takes an outcome, not an interval's number.** The jump depends on which dispatch is in force. A number can be wrong,
  and a verified outcome cannot.
- **It does not verify certificates again.** A replica builds its own locks from shares that it has just checked, so that
  would put another pairing in front of every receipt. This is the largest thing that it takes on trust.
- **It does not check the mathematics.** A leader whose solver and the solver's own check are both wrong can still sign a
  round that convicts it of miscomputation, and likewise an agent for contradiction. The signer rules out the other two offences.

A replica's vote for a dispatch now stores that dispatch inside the signer. Three callers each had to remember that.

## Behaviour did not change

We played 25 seeds of each of four campaigns (mixed faults, saving against refusing, random attacks, one party while others
crash) with every frame logged, which is about 460,000 lines. They were the same, byte for byte, before and after each of the
three large steps: the signer, the replica's parts and the agent's parts.

A hundred calm simulated pools took 2.31 s at d216997 and 2.28 s with the signer, at 3a03bbe (medians of five, alternately, on 32
cores). Processor time rose from 44.8 s to 45.5 s. We did not time real processes.

## A caller that asks for anything

`caller_test.go` gives seven parties' real signers to a caller that asks for headers, votes, seals and reports in any order,
with wrong turns, numbers, intervals and locks. It crashes them before and between writes, and brings some back with an old
store, an old ledger or nothing. Liars sign everything. A record that knows none of the rules makes every certificate, lock
and outcome that the signatures allow. The usual test is 3,500 runs of 40 moves, in about 13 s of processor time. It found
nothing in those or in 15,000.

That means little unless it can fail. [`remove.py`](signer/remove.py) takes out 41 rules, one at a time, and runs that test
alone. It notices all of them. The number is the first seed that fails.

| what comes of it | rule removed |
| --- | --- |
| two outcomes | rising ballots (157); only one for that outcome releases (232); no confirming after a later ballot (7); a promise is stored (1550); confirming only in the open interval (1732); a replica is a voter (0) |
| a vote against a settled outcome | the lock (0); only a later certificate releases (50); a lock is stored (410); nothing before rejoining (401); rejoining adopts the lock (2); that lock is of the open interval (3377); an agent catches up (2); with a majority (232); that repeat its challenge (1150); an agent is a voter (2); a replica catches up (116); with voters that echo its probe (206) |
| two headers for one round | signing only in the open interval (64); never back to an earlier interval (88); only the present turn (281); only the turn's leader and numbers (48); a leader signs rising rounds (0); the handshake (18); not the turn that it started in (9); the sighting (348); numbers set aside (28); those are the present turn's (253); the jump, by the disk (9); the jump, by the agents (763) |
| an agent's round numbers fall | an agent signs rising rounds (1); round numbers are reserved (1); before they are used (6); even if that write was only prepared (1910) |
| two reports for one round | an agent acts on rising rounds (4); only one life answers (9); the update is the certified one (27); one answer to a round (4); a life is drawn at random (0) |
| a vote for a dispatch that is not stored | a vote stores the dispatch (4); a receipt stores the dispatch (1111) |

**Our wrong guess** was that a uniformly random caller would do. The first passed, looked busy, and missed 11 of the
41, among them the handshake, the sighting and the numbers set aside. Those need a restart followed by the *same* number, so
the caller now reuses a party's own old numbers, and tempts a party just after it restarts. That left 4. Two of those need voters
who have heard nothing at all, and random groups never keep anyone ignorant for long. So some runs keep a set aloof until a
disk is lost. The other two needed runs that pile many requests into one step, and peers that all cannot read their ledgers.

The caller makes no amendments, and cannot show a nonce used twice, because package `musig` refuses that by itself. Those
rules, and the refusal to vote for an unsealed dispatch, have tests of their own in `signer_test.go`.

## Roles own their state

The shared state became eight small parts, and each role is given those that it needs, by name, in `parts.go`. We could have
kept one pointer to the open interval and overwritten it in place. But jobs read it from other goroutines, so each new
interval is handed to the parts instead. The agent lost its sending to a `line` and its optimiser to a `region`.

The protocol is every package of `internal/protocol` but `pool`, without tests. The columns for etcd, CometBFT and 2c36cc6 are
from the earlier survey. Our count of that commit gives 9,729 lines of code, and 92 such `if` statements.

| | etcd-io/raft | CometBFT's consensus | at 2c36cc6 | now |
| --- | --- | --- | --- | --- |
| lines of code | 4,341 | 5,648 | 9,761 | 12,861 |
| methods on the largest type, with those that embed it | 43 | 76 | 213 | 48 |
| methods that can touch a secret key | | | 274, with the agent's 61 | 47, all in the signer |
| time limits | 2 | 11 | 65, of which 40 are outside `limits.go` | [15, all in it](time-limits.md) |
| `if` statements that begin with a side effect | 1 | 0 | 88 | 36, and none in the signer or the state machines |
| comments | 36% | 19% | 16% | 15%, and 23% in the signer |
| the replica's files that form one loop | | | 25 of 26 | 4 of 35 |

**What was still short of the aims.** [A later entry](signed.md) splits the package, and measures all this again.

- There is a third more protocol code, not less. Contingencies, the bounds on every field and the ledger's mesh came in between.
  This change added to it too: naming each part's needs is longer than sharing everything.
- The figure of 48 flatters us. Nearly every part of a replica is given the open `interval`, so about 230 methods can still reach
  its rounds, reports and attendance. None of that is a key or a promise, but it is shared.
- The agent's 12 files still form one loop, as do 28 of the 37 in `internal/protocol`.
- `internal/protocol` is not split into `signed` and `message`. Following the references from headers, locks, outcomes, reports and proofs
  reaches most of the package. An outcome or a proof is verified against the table of bounds, which names every message, and against the
  limits on frames. So the split would cut that table and the one file of limits in two, and `signed` would still have over 3,000 lines.
  The signer and the six files that it rests on are about 2,350 lines, and [architecture.md](../../docs/architecture.md#an-auditors-afternoon) names those.
- A timer's `Due` sets the timer, and still stands in many conditions. The test forbids only a statement at the head of an `if`.
