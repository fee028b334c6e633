# Whether an input counts follows from the file alone

This is the store's side of permanent numbers. Package `register` decides which piece is which.

## The problem

A number could change its meaning, so the store recorded [what each input was given for](claims.md), followed that through every roster, and [asked](doubts.md) where it could not tell.
That took 2,544 lines in 14 files, and the agent carried edits between files with 781 more. Eleven known issues came from those guesses, and each fix brought new ones.
A trial as a new user found five more bugs. A bus split dropped an outage in silence, and a new bus's load was counted twice, which took a price from $27 to $3,867.

## The rule

An input counts if the file lists its equipment, and its interval is not before that one's `inputs_from`. `Schedule.Confine` applies that as the inputs are merged, so nothing is stored about it, and a missed roster cannot matter.

Three things that the old store did are still needed. Each is now recorded where it is known:

| | recorded in | why there |
| --- | --- | --- |
| A bus or a unit from another owner keeps the region out until it has an input. | the register | Only the match knows. The first design had no such rule, and would have bid a tripped unit at its file's figures. |
| A new bus has no load in a region that is fed. | the register | A note in the vault would be lost with the vault. |
| An old offer is held to a lower rating. | the vault | See below. |

## An old offer under a lower rating

| option | what came of it |
| --- | --- |
| The register marks the unit, and its `pmax` caps every offer from then on. | The type was written, and dropped. In a snapshot case a wind farm's `pmax` is that hour's forecast, so one calm week would cap it for good. An edit by hand would not set the mark. |
| The register has an interval, and offers before that are capped. | Not built. A plan to return to the old rating after maintenance is for a later interval. A postponement leaves old offers after the date too. |
| Each offer records the rating under which it was given. | Not built. That is a claim again, for every row. |
| As a file comes into force, the store notes the offers that it holds above the new rating. | **Chosen.** It is three numbers and the plans' figures for each such unit. It covers edits, and a unit that comes back smaller. |

Under a file that is still to come, every held offer is old. So a run that lacks the note makes the same bid.
The cap is put on the merged schedule, and not on the bid. Otherwise the bounds would see a jump from the capped figure to the offered one, and turn away every later request for other units.

## A file that does not come when it was meant to

`inputs_from` is written offline, so it was a guess at when the file would hold. Three wrong figures came of that, [as a user met them](../reviews/use-permanent-numbers.md). Each is now recorded by whoever knows it.

| the file comes | what went wrong | who records what |
| --- | --- | --- |
| sooner | A unit that was put off ran, since its status did not count yet. | The enrolment has `not_before`, so the clerk and everyone who consents decline that amendment. |
| later, after an undoing | New equipment was taken to be back, and lost the inputs that waited for it. `pool.json` does not show whether a roster ever served. | The undoing marks it `called_off`. |
| later, since its amendment is late | A gateway's load under the old model of the outside was bid under the new. | The store notes its last bid under the old model, as it does a lowered rating. |

We first meant to take the date from the roster, and delete `inputs_from`. But an amendment with no first interval has no date but in the ledger, which neither `recut` nor an auditor of a held region has.
To check the date only at the enrolling operator's own consent was simpler, and no check: two thirds of the others suffice.

By reading, an undoing also reset a gateway's inputs, though its model never changed. That is mended too.

## Edits

The agent refuses an edit that changes names, ends or the register, and any edit while a waiting file has not been compared with it.
A refused edit stays in `region.json`, since `recut` compares with that file. The vault now also keeps an enrolled file that awaits its amendment, so an old copy of the folder gets its edited version with nothing to carry.

## The conversion

The store converts a vault as it first reads it, so an upgrade, a restored backup and an old vault go one way. `upgrade` makes the same conversion on the folder's copy, and prints what it finds.

Inputs that cannot be kept are taken out, and not marked. A marked one would have to be kept apart in every prune.
A file's row would come back with the next reading, so the very row is remembered until its file drops it. That and the questions are `aside.go`, which nothing but the conversion adds to.

**Departures from the design.** An early input that no waiting file has is dropped and listed, and is no question. As a question it kept the region out in 486 of 6,029 stores in which format 4 had bid, and there is no equipment to answer for.
A loss point or a reading is never a question. A file that was enrolled before the upgrade has never been matched, so its changes are asked about when it comes into force.

**How it was checked.** [A hook](inputs-by-permanent-numbers/dump-format-4.patch) in e9d505af wrote out the store, and what it bid, at every opening in its own tests of amendments and in 150 random runs.
Each of those 6,029 stores must bid the same once converted, and sit out where format 4 did. The exception is a store that format 4 could only discard, for an input whose equipment never came.
The first conversion failed 551 of them: those 486, doubts about products that the pool lacks, loads whose date went with their rows, and twins and interfaces that it did not ask about. 631 of the stores are kept as a test.

## What it cost and gained

| | before | after |
| --- | --- | --- |
| Lines of `node/inputs`, with its new packages | 9,030 | 8,010, of which 840 are the conversion |
| Lines in that one package | 9,030 | 6,530 |
| Methods of `Store` | 217 | 197 |

The cut into `lists`, `plausible` and `bids` moved only what needs no state. Choosing among bids, and finding a lost one, still read the whole contents, so `bids` has 430 lines and not the 1,900 that were planned.

This is the processor time of the store alone, in ms, for a region of 1,750 buses with 52 earlier files and 48 intervals of rows. The machine was very busy, and each figure is the range of two runs.

| | e9d505af | now |
| --- | --- | --- |
| Ten intervals, each with all loads and offers | 70 to 100 | 84 to 86 |
| The same while an amendment waits | 132 to 153 | 86 to 113 |
| Hearing of the amendment | 104 to 112 | 4 to 9 |
| Its coming into force, with the files read again | 303 to 314 | 60 to 71 |
| Taking a small file beside the long one | 241 to 332 | 58 to 75 |
| The warnings, with no amendment | 0 | 9 to 12 |

The last is a loss. It is off the store's lock.

## The year of weekly models

`TestEveryBidInAYearOfWeeklyModelsIsThatOfTheTrueGrid` plays 52 shuffled exports of 15 buses in three regions, through the matcher, the store and the spool. It has restarts that lose the last bid, absences of up to three weeks, and postponements.
Its truth knows equipment by hidden identity, and each bid must equal the true region. It does not solve the dispatch, which follows from those. To run more seeds:

    go test ./internal/node/inputs -run YearOf -years 2000 -first-year 1000 -timeout 0

Once the matcher was mended it passed 2,000 new seeds. Five of its first 80 seeds found that the two ends of a tie could get different numbers from the matcher. With the cap, `inputs_from`, the new bus's rule or the wait for what is taken over each removed, two to four of its four usual seeds fail.

**A second 2,000, from 740000, had three failures** at `a71e1d42`. They took six processor hours, and were not all played again.

- In 741480 and 741103 a bus changed hands with two units, and the shuffle had put each in the row of the other's number. The matcher took rows that fitted so well for proof, and swapped them. That guess is deleted: it now asks, unless it has `--same-rows`.
- In 741546 an offer of 184 MW ran a unit of 168. The store notes a rating as its file comes into force, and this agent was down for the whole life of the file that added the unit. That is W41.
  A cure must note, with an offer, the rating of the file that it was made for.

The older random test keeps the faults of the vault, with a model that is now this one rule. [The deleted tests](inputs-by-permanent-numbers/deleted-tests.md) are listed with what replaces them.

## Limits

- A gateway's load is for whichever model is in force in its interval. If an amendment is made after its first interval, a load that was given ahead for the new model is bid under the old one until then.
- A model that is undone only after its first interval has opened still counts as called off. If its new equipment ever comes back, the inputs of those few intervals count again.
- A reserve product that is dropped and added again gets its old figures back. They used to lapse.
- Format 4 left a dropped product's figures out of its bids. A last bid of its own that was never written down cannot then be made again.
