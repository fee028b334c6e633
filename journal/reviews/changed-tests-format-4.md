# Tests that changed with format 4

A second reading of every change since 55123b86 to an existing test, script, checker or list of mutants, and of `check/patches/`.
No stored sample of formats 1 to 3 has changed. The 16 vectors of format 3 are in `docs/testdata/vectors-3`, byte for byte.

## Looser, and mended

| test | what was lost | what was done |
| --- | --- | --- |
| `workload`: `TestAngleLimitsAreCheckedWithAnAbsentRegionsHeldLoads` | It went with the warning, and `angles.txtar` has no absent region. | `TestAnAbsentRegionsAngleLimitIsKept` |
| `inputs`: `TestAnOldIntervalIsFoundWithoutReadingAllThatCameAfter` | It went with the index. The vault's test bounds the search, but not where the store stops. | It is back. It allows 14 writes, not 1, since any write until the interval is pruned may hold its bid. |
| `inputs`: `TestAVaultThatLacksOnlyWhatWasNeverConfirmedKeepsNoRegionOut` | It ran only in format 3. | It runs in both. In format 4 a lost disk costs only the unconfirmed file, by design. |
| `spool`: `TestFilesPastALimitAreRefusedBriefly` | A name of 1 MiB became one of 32 KiB. | It has both. |

## As strict as before

| test | why |
| --- | --- |
| Jumps in load, in `inputs`, `operator` and `spool` | A refused figure must not get in by being repeated, which is asserted. A true step gets in by halves. |
| `inputs`: a missed interval, one that opened early, and one that the disk lacks | Each refusal is kept. "Gone" needs a fetch to have failed, and an early opening needs a clock that is early. |
| `vault`: the quota | An ordinary feed must never fill it, and a burst must. |
| `csvfile`: unread columns | Values decide, so three cases gained a row. A header with no rows may pass, and gives no value. |
| `coordinator`: a link with an absent end; `dispatch`, the referee and `check/documents.py`: a branch's penalty | These are format 4's rules, asserted exactly. The link's test and the verifier keep format 3's too. |
| `coordinator`: a capacitor in a named contingency | The flow must be guarded. The count still calls it unchecked. |
| `sim`: gateways; `workload`: an outside's schedule | The sums are the same, with the loop flow in phase shifts. The referee takes that flow from `Region.LoopFlow`, so it is no second opinion there. |
| `casefile`: an unlimited link; `reserves.txtar`; `upgrade`: unwatched lines | Each changed rule has a test of its own. |
| `spool`, `inputs`, `node`, `upgrade`: the line `end` | Every file needs it, so the fixture adds it. The tests of files that are cut off turn that off. |
| `sim`: a forced link; `console`: a price's parts; `transport`; `document`; two marks of open bugs that are gone | Stricter. |

The rest follow a renamed function or the number of the next format, or only add cases.

## Patches

All six apply together, with no fuzz.

| patch | verdict |
| --- | --- |
| `judge-angle-limits` | Mended: it ignored uneven limits. Drills of the three cases of `angles.txtar` pass. |
| `outside-old-vault` | Mended: it also excused inputs that were asked for before the fault, and bids that do not open. The scenario passed once, with 7 regions. |
| `outside-format-4` | Mended: it lacked the rule that a branch pays for one contingency. Two samples of format 4 verify, but neither lists a branch twice. |
| `judge-link-prices`, `impossible-telemetry`, `outside-plain-product` | As strict, by reading. |

The stricter judge showed a bug. [An uneven angle limit](../bugs/network/angle-limit-ignored.md) binds on its loose side once an input raises the
rating past it. A drill signed $2,906/h where $1,000/h is right. `TestAnUnevenAngleLimitKeepsItsLooseSideWhenARatingIsRaised` shows it.
