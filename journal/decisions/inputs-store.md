# The store of inputs, once the seal does not wait

**The problem.** A confirmed input lived on one disk. A pilot on RTS-GMLC lost a planned outage that had got 204, and `GET inputs/10` answered with the base case's 2,850 MW for an interval
in which the region had signed for 1,481. The first vault cured the loss, but made each opening a write and had the seal wait for it. A second reading found three ways for one party to
stop every seal like that, and a restored folder that bid 25.4 MW as fresh after signing for 45.4. The store was also one type of 100 methods, which knew of HTTP and polled files.

It is now `inputs` (five named states), `spool` and `operator`. Where no figure is given below, an option was reasoned about and not built.

## A bid that the vault may never hear of

A run can seal and die before anything of that interval reaches the replicas. The next run must not confirm a change that the sealed bid lacks.

- A run takes no inputs for an interval that opened before it started.
  A file that it finds counts for that interval only if the region missed the one before. Files get no 204, and a region that has been away should not come back on old rows.
- Each write carries every bid made before it. So a vault either has the bid, or is just as it was when that was made, but for unconfirmed changes. The next run makes the bid again, and checks it against the saved part's commitment.
- **Even a true repeat waits for the outcome.** Our first guess was that a repeat is always safe. It is not: 12 MW is confirmed, 13 MW is bid but not confirmed, the agent dies, and 12 MW is put again.

## Pools on demand

They have no clock to say that an interval has opened.

| option | cost |
| --- | --- |
| Open only once the request is confirmed | Right, but it is the wait under another name: 0.09 s an interval in the vault's simulation, 0.7 to 1.4 s with a replica away, and a jammed vault stops every region. A straggler's two more round trips could have it left out. |
| Confirm the first interval after a start only with its outcome | Format 2 did so. [A feed that goes from agent to agent](../bugs/inputs/feeding-one-by-one.md) stalled the pool. |
| **Keep them for the laboratory** | `pool assemble` founds none. One corner stays open there, and has its test. |

## What the vault keeps of a bid

| option | cost |
| --- | --- |
| The whole bid in each interval | 684 kB an interval for 9,000 buses, against 201 kB for the loads and telemetry alone. |
| Nothing: derive it from the inputs | A new `region.json`, or any change to how inputs combine, would break old openings. |
| **A mark that names each list by its digest** | A list is stored again only if no key of that interval has it. |

Measured with 500 buses and 500 standing offers (`TestAnIntervalCostsTheVaultLittleMoreThanWhatChanged`), an interval of new loads writes 4,989 bytes, of which the loads are about 4,875. A file with a rolling forecast of
twelve intervals writes 10,041, where the first vault wrote its whole text, some 50 kB. We had expected 5,000 there too. But the file drops the rows that were bid, so the bid needs its own copy.

## Reading the past

A second archive, with one record for each interval, would need its own syncs, and its own refill after an empty disk. The agent keeps the vault's entries for good anyway, so `GET inputs/N` reads the map as it was
just before N was pruned. A walk back from the newest entry read 188 writes for interval 3 of 100. With an index of 60 bytes an interval, which is only a cache, it reads one.

We first thought that bids were enough to keep the files' past. A random test showed otherwise at once: a region that misses an interval makes no bid, and its feed then trims the rows. So each write also says which interval had passed.

## An old vault

The proposal was to sit out if the last saved part's date is later than the vault's last bid. A backup with a forecast has the right dates, though, and lacks the outage. So the test is the commitment.
That also fails if a run seals an unconfirmed change and dies. We guessed that this needed a jammed vault, but a second reader saw that a long file on a slow line is enough.
So the agent's disk notes such a bid, with no sync, and only a region that loses that disk too must restate its lists. The same reader found that we fell back on the date whenever `region.json` had changed, which let a lost outage through.
A region that is undispatched has no saved part, and so no such test.
The marks on each plan that "may have been called off" are gone. Such a loss is now beyond the assumed faults, and the operator is told to check the plans.

## Files at a start

The proposal was to take no file that a start finds, until it is written again. That would drop an outage that a desk writes during a restart, which format 2 took. So each file has a generation, which the folder
remembers before the vault does, and a start holds back only a file whose folder is behind, or whose date has gone back. One number for the folder was not enough: a new `loads.csv` would have vouched for an old `outages.csv`.
What is left is an old file that is copied in by itself with a new date, or into the up-to-date folder of an agent that is running. Both pass for an edit.
To go by the date in the second case would stop a feed that moves prepared files into place.

The first vault let a file without `end` go on if it had been taken so. Then nobody could turn the check on. The upgrade now writes `files_without_end` into the config, and says so.

## On real processes

Four agents and three replicas ran at 2 s an interval, while one feed put a new load every few milliseconds. Its agent was killed 24 times, mostly within 50 ms of an opening, and lost its disk every other time.
It had caught up 0.04 to 0.06 s after each start. All 26 intervals covered the region, none lacked a write that had got 204, and each commitment opened.

| with a year of rows in `loads.csv` | before | after |
| --- | --- | --- |
| A request, once the files' keys are left out of its work | 0.34 to 0.44 s | 0.005 s |
| A start on an empty disk, once it stops going through the rows for nothing | 2.4 to 3.2 s | 0.7 s |

Removing each condition of the store and the spool in turn, the tests noticed 134 of 226. `store_test.go` was written for those of the rest that guard an answer. We did not count again.

## Large requests

A body of 15 MB took an agent from 72 to 284 MB, and sixteen took 2 GB, because it was decoded whole and then walked twice more. A valid list is never longer than the region's equipment, so the
decoder now reads token by token and stops there. Eleven endless bodies are each refused within 64 kB, and sixteen of 14 MB at once took a real agent from 41 to 42 MB, in 0.12 s.
At first Python's clients saw only a reset, since they read no answer until they have sent everything. The agent now answers, and then throws the rest away. Names of fields must now be in small letters, as the schema always said.

## A request that crosses with a start

A request noted the agent's hold on the vault, made its change, and gave up if the hold had changed since. If the agent read its vault between those first two steps, a good change got 503.
It showed once, on a busy machine. Such a change is now made again: `TestAChangeThatCrossesWithTheReadingOfTheVaultIsConfirmed`.

## The details, in format 3

No bid waits for the vault. So an agent takes no request for an interval that opened before it started, since its last run may have bid that already.
A laboratory's pool that runs on demand has no clock. There such a request is bid, but gets 204 only once a quorum of the agents say that no round has begun, or the interval is decided without another bid.

A start tells a file from a backup by its date, and by what `inputs/accepted` remembers. On an empty disk the rows stay in force with no file.
