# Format 5: formats 3 and 4 stop running

## The problem

Format 4 ran format 3 beside it, so that the upgrade was a rolling one. That cost a `Format3` flag through all of `power`, and three mechanisms that
format 4 never used: flooded regions, unguarded ones, and stand-ins that lapse. Format 5 changes stand-ins, enrolments and reports again.
Each of those changes would have needed a third set of rules. [old-formats.md](old-formats.md) had the other way, at the cost of one stop.

## What reads formats 3 and 4

| option | what it costs | verdict |
| --- | --- | --- |
| The live codecs, with flags | Every change to a stand-in or a part must keep the old bytes. | Not built. |
| Frozen types as well as frozen codecs | A second `Outputs`, `Listing` and `Frozen`, and a converter for each. A second layout of the document. | Not built. |
| Frozen codecs that fill the live types | Some 900 lines. A new live field stays zero. A renamed one fails to compile, and needs only the new name. | Built. |

`past/coding` is those codecs. It lies below `pool`, which must read a stand-in that was enrolled under format 4. Reports are only measured, as format 2's are.
A live part begins with two zeros and the live proofs have the kinds 9 to 12, so the first bytes still tell the format.

The document of a dispatch is shared with today's, so a new field must be left out when it is empty. The old vectors are written again byte for byte, and would show a breach.

The sums of an old dispatch are no longer worked out in Go, for the reason in old-formats.md. `verify.py` still does them.

### How we know that it reads them rightly

- e9d505af wrote `format-4.zip` and `vectors-4` before anything changed.
- With [format-5-shapes.patch](format-5-shapes.patch), it wrote down one object of each length while it ran its own tests: 536 parts, 472 stand-ins, 362 enrolled ones, 2,233 reports and 1,101 proofs.
  All were read but one part, which a test had spoiled. Each part had the same leaf. Each stand-in encoded as before, but for the range of loss factors that only format 3 used. `format-4-shapes.zip` keeps the smaller ones.
- That missed an equivalent's capacitors, the fine parts of a tangent, and links that an export follows. Those few lines were copied, and no old sample has them.

## The step

**One switch leads from any of the four formats.** From 1 or 2 it closes the ledger as before. From 3 or 4 nothing needs closing, since no outcome was ever committed without the agents.
So it is drafted and signed while the old program runs, and only the conversion stops the pool.

**The switch carries the enrolments.** The other way was a bare switch and then an amendment: two rounds of consent, and a time in between without stand-ins.
The price is that an old reader cannot hash the switch, and calls its consents forged where it used to ask for a newer program. It misreads nothing, and readers change first.

**An absent region is held at its old stand-in.** Replicas keep those as bytes under their old digests. The first dispatch refits each, as after an amendment, and names a stand-in of today's.
The auditors are shown the old part and the old bytes. So no live rule reads an old encoding after that dispatch.

**The dry run is the conversion without its writes.** Both make one `Plan`, so the conversion has no question that the dry run did not ask.

### How long it takes

`scripts/check-upgrade --format 4 timed` ran once: 70,000 buses in 40 regions with the whole market, no plans, and one region that does not convert.
All 43 parties shared 11 cores of a machine whose load was over 110, so these are upper bounds.

| | seconds, for the slowest party | for all, four at a time |
| --- | --- | --- |
| dry run | 7.6 | 13 |
| propose; consent; amend | 4.0; 4.2; 1.6 | 43 |
| converting a replica; an agent | 2.6; 13.5 | 34 |
| **from the stop until every party is ready** | | **56** |

The next interval took 106 s. It waited the patience of 30 s for the absent region, and then made a cold central solve, which had taken the old program 46 s in its first interval.
The switch is 7.5 MB. At 300 buses, the outside rig's `upgrade` from format 2 stopped the pool for 3.5 s, and missed no interval.

## What it leaves

- The program is no smaller. The live packages lost 1,130 lines, and `past` and `upgrade` gained 1,200. The tests lost 1,360.
- A party that is caught after the summaries were made is not among the `convicted`. The replicas keep it barred, but a reader or an emptied replica passes over the proof. `upgrade` says so.
- Before the switch, a new reader passes over every old proof that rests on arithmetic, and `audit` by the API counts that as a problem.
- A member from format 1 or 2 that gives no enrolment has its ties counted as open while it is undispatched, as under format 3.
- To rerun an interval of format 3 or 4 takes its own program.
