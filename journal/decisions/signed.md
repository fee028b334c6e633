# What an auditor must read, apart from the rest

## The problem

One package of 5,500 lines held every message, with what each signature covers among them, and 28 of its 37 files formed one loop.
An auditor could not tell what to skip. [We had judged](signer.md#roles-own-their-state) that it could not be split: an outcome and a proof are verified against
the table of bounds, the table names every message, and so `signed` would have over 3,000 lines. That was wrong on both counts.

## What we chose

| package | lines | holds |
| --- | --- | --- |
| `limits`, `bounds` | 418, 541 | every limit; a bound for every field |
| `dispatch` | 1,204 | what a dispatch's digest commits to, and an agent's checks of it |
| `signed` | 1,958 | headers, locks, outcomes, turns, reports, rounds and proofs |
| `figures` | 217 | a replica's checks of answers and of a whole dispatch |
| `message`, `machine` | 1,014, 200 | the other messages, and frames; what a step asks of its node |

With the signer's 1,029 lines, `signed` comes to 2,987. None of the options differs in speed, so these are reasons and not races.

- **The bounds stay in one table, below the messages, and know them by name.** A table in each package would have kept the compiler's
  check of the names, but nobody could have read all the bounds at once. Tables that register themselves would make a check depend on what a
  program imports. A wrong name leaves a field without a bound, and a test fails on that. It caught three such slips in the renaming below.
- **Seven packages, not two.** With two, `signed` would have held `limits`, `bounds` and `dispatch` as well: 4,100 lines. The price is
  about thirty helpers that are now exported, and 254 lines of code, of which 248 are imports.
- **The signer still imports `machine`,** for the `Output` into which it puts its promises, and that imports `message`. It names nothing of `message`.
- **A program made the move,** from the type checker's references and a list of destinations. It can be run on any commit, so
  work that was under way was converted and not merged.

## The words

| was | is | was | is |
| --- | --- | --- | --- |
| settled (an interval) | committed | `Standing`, `View`, `Status` | `AgentStatus`, `StatusToAgent`, `ReplicaStatus` |
| settled (a region) | converged | `Done`, `Handover` | `ViewChange`, `NewView` |
| life | incarnation | `Need`, `Lack` | `GetByDigest`, `GetAnswers` |
| sound | correct | `Materials`, `Content`, `Notice` | `Objects`, `Body`, `Decision` |
| held back | recovering | `Inquiry`, `Exhibit` | `AuditRequest`, `AuditReply` |
| position | index, or progress | `Opening`, `Vicinity` | `Inclusion`, `Neighbourhood` |
| slack (of time) | allowed delay | docket, shelf, book | evidence store, dispatch store, round store |
| offer (a result and a nonce) | candidate | intake, courier, settler | receiver, retransmitter, committer |

We kept *territory, seat, debt, register, visit, audit* and *enough*. None misleads, and the field has only a phrase for each, so
they are in [the glossary](../../docs/glossary.md). We kept *held* for an absent region, since the published dispatch says that. "Commit" now has two
senses, so the methods that commit a header to its content are called `Bind`. The labels under signatures and the keys on disk keep their old words.

## Behaviour did not change

We played 40 seeds of mixed faults before and after each of four steps: the split (063c251), the words (d7329a0), the conditions
without side effects (0fc168a) and the untangled files (c7029c2). The checksum of every frame and its time was the same for each seed. We timed nothing.

## Where we stand

The protocol is every package of `internal/protocol` but `pool`, without tests. The first three columns are from the earlier survey.

| | etcd-io/raft | CometBFT's consensus | at 2c36cc6 | at da7e917 |
| --- | --- | --- | --- | --- |
| lines of code | 4,341 | 5,648 | 9,761 | **13,292** |
| methods on the largest type, with those that embed it | 43 | 76 | 213 | 48 |
| methods that can touch the main state | 43 | 76 | 213 | **226** can reach a replica's open interval; 13 assign to it |
| time limits | 2 | 11 | 65, of which 40 are outside `limits.go` | [15, all in it](time-limits.md) |
| `if` statements that begin with a side effect | 1 | 0 | 88 | 0, and a test forbids them outside the laboratory |
| comments | 36% | 19% | 16% | 15%, and 22% in the signer |
| files that form one loop: replica; agent; messages | | | 25 of 26; 9 of 10; 21 of 31 | 4 of 35; 0 of 15; 4 of 12 in `signed` |

**We missed the aim of less code, by over a third.** Our own count of 2c36cc6 is 9,729.

| lines of code | at 2c36cc6 | at da7e917 | what came in between |
| --- | --- | --- | --- |
| messages, their checks, and evidence | 2,896 | 4,326 | a bound on every field and frame, contingencies, exchanges, abridged reports |
| signer, votes, turns and probes | 403 | 976 | the signer, whose rules were in the state machines |
| agent | 1,175 | 1,495 | contingencies, and the pacing of its line |
| replica, rounds and attendance | 4,683 | 5,624 | contingencies, wrong clocks, and each role naming what it needs |
| history | 572 | 871 | the mesh, and repair |

Of the 3,563 more, 540 are imports and package clauses. We looked for lines to delete without changing behaviour, and found none to speak of. Only two
functions are reached by tests alone. What a search for copies finds is imports, encoders of the same shape, and the lists of fields in which the
leader and the witness name their needs. Sharing those lists would bring back the one embedded state. Less code now means fewer mechanisms.

**We also missed the aim of 50 methods, for one type.** Every role of a replica holds the open `interval`, and 168 functions use it. Of those, 101 read its
roster, which never changes. No field that does change is named by more than 40 functions, or assigned by more than 3, and none is a key or a promise. But nothing
enforces that. Giving each role those fields one by one would add to the lists above, and we did not build it.

A timer's `Due` still sets the timer, in about 40 conditions.
