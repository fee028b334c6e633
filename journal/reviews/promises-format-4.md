# A verdict on each promise

A test of the core ran real pools of commit `673c2de9`, recorded what clients sent and got, and held that to each row of the design's list of promises.
Of 143 rows, 50 held, 77 held as far as they were tried, 3 were broken, and 13 were not checked. The verdicts are model-labelled.
They cover these runs only: the README's [known issues](../../README.md#known-issues) break more rows, and most of those were not replayed.

## Method

Everything ran on four busy cores, so the runs show little about times.

- **Scenes** are the outside rig's, with 7 to 13 regions and the whole market. All but `power-cuts` and `chaos-aimed` ran the program whose clock can be set. `hung-disk`, `new-disks`, `lasting-leap` and `stutter` were added for this test.
- **Drills** were two, under bids and under ADMM, with 11 lies each. `check/run --strict` and the judge checked them.
- **Scripts** are those that showed the bugs of `55123b86`.
- **Direct** checks were commands against a pool of four agents.

Of 37 runs of the rig, 33 passed. `slow-cliff` and `freeze` failed as the table says, and two runs failed through the harness.
In one of those, `down-from-first`, two regions bid before they had inputs, which the rig cannot judge (P37), and the rig gave a rerun no enrolment (P84). A second run passed once it did.
Once in three tries, on overloaded cores with a deadline of 4 s, a live agent was gone after a takeover that should have declined (P81). That did not repeat.

## Verdicts

| row | verdict | what shows it |
| --- | --- | --- |
| P1 | held | rig's record in all scenes, with power-cuts, old-disks, rebuild; both drills (replicas never all lied) |
| P2 | held | power-cuts and new-disks, which drop unsynced writes |
| P3 | held | rig's record in all scenes, with power-cuts, old-disks, rebuild; both drills (replicas never all lied) |
| P4 | held | rig's record in all scenes, with power-cuts, old-disks, rebuild; both drills (replicas never all lied) |
| P5 | held | rig's record in all scenes, with power-cuts, old-disks, rebuild; both drills (replicas never all lied) |
| P6 | held | freeze, refusals, suspend |
| P7 | held in part | wipe-all, new-disks, script empty-disks-go-on pass; README's two cases not replayed |
| P8 | held in part | lasting-leap (leader and 4 of 13 agents +200 s, restarted so), clock-leap-site, two-faults; README's leap of every clock not replayed |
| P9 | held | drills: acts_in_order, with replay, tamper, skew |
| P10 | held | drills: acts_in_order, with replay, tamper, skew |
| P11 | held in part | drills, leader-lies-faults; README's straggler and unnamed liars not replayed |
| P12 | held in part | drills, leader-lies-faults; README's straggler and unnamed liars not replayed |
| P13 | held in part | drills, leader-lies-faults; README's straggler and unnamed liars not replayed |
| P14 | held | all scenes; drills' only_the_guilty |
| P15 | held | drills' lie_restarts_nothing |
| P16 | held in part | 13-15 messages an agent and round at 40, 15-18 at 400; signing time not measured (README: missed) |
| P17 | held in part | drills' nonces_sign_once; rogue keys and nonces on disk not tried |
| P18 | held in part | 9,000 buses: 3.8 s at 40 regions, 9.3 s at 400, on 4 cores; 150 rounds not run |
| P19 | held in part | drills (usurp, desert, churn, censor), agent-lies; README's cases not replayed |
| P20 | held | takeovers, new-disks, amend-regions, two-faults |
| P21 | held in part | slow-and-fault, leader-lies-faults; not all three at once |
| P22 | broken | feeds beside slow disks, and slow-cliff; held in all other scenes |
| P23 | broken | freeze, quorum lost after a receipt; held in refusals |
| P24 | held | refusals, freeze, suspend, power-cuts |
| P25 | held | rebuild |
| P26 | held in part | huge-load-priced, storm-ties, amend-regions; README's cases not replayed |
| P27 | held | huge-load: two refusals, which name region 6 |
| P28 | held in part | slow-restart, slow-and-fault, stutter, censor; README's cases not replayed |
| P29 | held | two-faults, storm-ties, refusals |
| P30 | held | drills: usurp by leader and follower, turns_end; hung-disk |
| P31 | held | old-disks, new-disks, wipe-all; drills' catches_up |
| P32 | held | power-cuts, chaos-aimed, stutter, bad-disks |
| P33 | held | full-disks, two-faults |
| P34 | held | bad-disks; script damaged-input-is-never-mended |
| P35 | held | backups, amend-replace |
| P36 | held in part | judge passed about 200 dispatches; it failed down-from-first's interval 1 (see above); replicas never all lied |
| P37 | held in part | judge passed about 200 dispatches; it failed down-from-first's interval 1 (see above); replicas never all lied |
| P38 | held in part | drills: 2,203 figures equal solve's under lying leaders; README's equal offers not replayed |
| P39 | held | rig's ramp windows, after refusals and lost disks too |
| P40 | held | drills: books_balance, settlement_follows_flows |
| P41 | held | two-faults, storm-ties; script held-link-never-comes-back |
| P42 | held in part | drills' figures_agree, agent-lies; no inflating agent |
| P43 | held | rig's readers, streams and Go clients in all scenes |
| P44 | held | rig's readers, streams and Go clients in all scenes |
| P45 | held | rig's readers, streams and Go clients in all scenes |
| P46 | held | rig's readers, streams and Go clients in all scenes |
| P47 | held in part | rig's readers; script export-from-zero; not every table, no broken connection |
| P48 | held in part | rig's clients; script unsigned-dispatch-crashes-readers; replicas never all lied |
| P49 | held | rig's readers, streams and Go clients in all scenes |
| P50 | held | rig's readers, streams and Go clients in all scenes |
| P51 | held in part | rig's agent readers; script behind-but-caught-up; README's short pause not aimed at |
| P52 | held in part | rig reads a verified console under faults; no browser, no lying API |
| P53 | held in part | direct: 49 altered values rejected, OpenSSL verifies the seal; no old proofs |
| P54 | held | rig's racing feeds in power-cuts, new-disks, takeovers, stutter |
| P55 | held | rig's racing feeds in power-cuts, new-disks, takeovers, stutter |
| P56 | held | direct: a repeated PUT of loads kept the outage, and held on |
| P57 | held | direct: three bad PUTs got 400 and changed nothing; scripts on bounds |
| P58 | held in part | new-disks, takeovers; script plan-vanishes-with-old-vault; README's cases not replayed |
| P59 | held in part | only the old scripts of files/ and inputs/, which pass |
| P60 | held in part | direct: 2 of 4 consents and a second consent refused; retired key not tried |
| P61 | held in part | amend-regions, amend-replace, readmission in drills; not while stopped |
| P62 | held in part | only the old scripts of upgrades/, which pass |
| P63 | held in part | direct: synth, pool init, assemble; script for drill; no other command |
| P64 | held in part | direct: status right in an outage; rig's ages; alerts not run |
| P65 | held in part | direct: no token, or another region's, gets 401; TLS and links not tried |
| P66 | held in part | direct: SIGHUP cut off a token, a bad file changed nothing; no certificates |
| P67 | not checked | no flood or crowd was run |
| P68 | not checked | no long run or oversized message; README says that an outage proof takes solves |
| P69 | held in part | commitments never repeat; the wire was not inspected |
| P70 | not checked | no release was built |
| P71 | not checked | no such case was run |
| P72 | held | rig's record in all scenes, with power-cuts, old-disks, rebuild; both drills (replicas never all lied) |
| P73 | held | suspend, freeze |
| P74 | held | drills: security_is_counted, dead_buses_are_marked, held_are_priced |
| P75 | held | rig opened the past bids in every scene |
| P76 | held in part | new-disks: regions came back by themselves; one was not timed; 400 at once took 10.6 s on 4 cores |
| P77 | held in part | bench/vault on 4 cores: medians 0.46 s (over 0.3) and 1.18 s, longest 2.09; too few cores to judge; memory 125 to 140 MB for 5 MB of vault, too short to judge |
| P78 | held in part | only the old scripts of upgrades/, which pass |
| P79 | held in part | only the old scripts of files/ and inputs/, which pass |
| P80 | held in part | amend-regions; script load-for-former-gateway; times not tried |
| P81 | held | takeovers; direct: 6 moves in 1.2-1.5 s, inputs kept, old copy exited (see above) |
| P82 | held in part | direct: takeover with each replica paused in turn; no lying replica |
| P83 | held | rig's statement sums in every scene |
| P84 | held | rig's reruns; script altered-export (see above) |
| P85 | held in part | direct: one price's parts add up; console not opened |
| P86 | held | takeovers' offers over the cap; script impossible-telemetry-is-bid |
| P87 | held in part | judge and drills on the whole market, with absences; replicas never all lied |
| P88 | held in part | judge and drills on the whole market, with absences; replicas never all lied |
| P89 | held in part | judge and drills on the whole market, with absences; replicas never all lied |
| P90 | held in part | judge and drills on the whole market, with absences; replicas never all lied |
| P91 | held in part | drills: a censor in interval 1 left nobody undispatched; no forged starts |
| P92 | not checked | not on real processes; simulator's TestAllReplicasTogetherCannotWrongAnAbsentRegion passes |
| P93 | held in part | usurper: 10.9 and 13.9 s in all on overloaded cores; churn under 8 s; no calm baseline |
| P94 | not checked | colluders caused no refusal, so no strike was seen |
| P95 | held in part | script restored-file-cancels-plan only |
| P96 | held | own run: 534 large writes filled a 64 MiB quota, disk wiped, all 36 past bids opened; script full-quota-loses-bids |
| P97 | not checked | not on real processes; simulator's TestSavingRacesRefusing and TestAllReplicasTogetherSealNoSkewedOrSecondDispatch pass |
| P98 | held | all scenes |
| P99 | held in part | drills' double_sign, agent-lies, script late-double-report; no self-contradiction |
| P100 | held | links |
| P101 | not checked | sizes and warnings not tried |
| P102 | not checked | needs 32 cores; on 4, cold 9.3 s and warm 4.2 and 6.6 |
| P103 | held in part | thin-lines, with only 10 regions |
| P104 | held | direct: backup mended a flipped bit, and refused another party; scripts of operators/ |
| P105 | held in part | direct: 503 without a majority; new-disks; not every case |
| P106 | held in part | ADMM drill's figures equal solve's; no other window |
| P107 | not checked | no such case was run |
| P108 | not checked | drills compare only to 0.01 MW; README lists 65 kW |
| P109 | held in part | drills' security_is_counted; no absurd held region |
| P110 | not checked | no such case was run |
| P111 | held in part | drills: ties to absent regions; dead buses' prices not checked. By docs/protocol.md, format 4 no longer opens an undispatched region's ties |
| P112 | held in part | two old scripts of grids/ pass; README's cases not replayed |
| P113 | held in part | direct: 28 GET paths against their schemas, 400 and 405; one /v1/openapi.yaml?zz=1 gave 200; headers not checked |
| P114 | held in part | refusals (8 notices); direct: a notice verifies and is not in history; no change of keys |
| P115 | held in part | direct: a name =cmd is quoted; refusals and old names not tried |
| P116 | held | leader-lies-faults; scripts new-disks-lose-who-was-lied-to, restart-loses-an-agents-proof |
| P117 | held in part | rig's clients through faults and amendments; no fork or newer format |
| P118 | held in part | rig reads a verified console under faults; no browser, no lying API |
| P119 | not checked | no browser was run |
| P120 | held in part | rig's agent reads; direct: both answer with no replica; idle stream not timed |
| P121 | held in part | check/'s verifier and verify.py accept served documents; vectors not run |
| P122 | held in part | direct: altered fields, unknown and repeated keys, order, trailing bytes exit 1; no rivals |
| P123 | held in part | direct: audit exits 1 on a flipped record; amended pool.json verifies an old dispatch; no missing outcome |
| P124 | held | rig compares each API's, folder's and agent's statement, with refusals too |
| P125 | held in part | rig's reruns exit 0; --correct not tried |
| P126 | held in part | scripts cut-file-is-bid, wide-csv-line; time not measured |
| P127 | broken | on slow disks writes delay the rounds; script half-quota-keeps-out-a-trip passes |
| P128 | held in part | scripts full-quota-loses-bids, new-vault-forgets-last-bids; days not aged |
| P129 | held in part | scripts returned-unit, lent-unit; wait_for_inputs not tried |
| P130 | held in part | only the old scripts of files/ and inputs/, which pass |
| P131 | held in part | script angle-limit-ignored only |
| P132 | held | direct: `agent` refuses a standby; script waiting-standbys-confirm-a-stale-read |
| P133 | held | direct: an edited pmax held; script move-back-bids-a-forgotten-edit |
| P134 | held in part | amend-replace keeps inputs with the old vault.key; --vault-from ENTRY not tried |
| P135 | held in part | direct: wrong fingerprint and digest refused; script show-hides-a-new-ties-figures |
| P136 | held in part | direct: amend repeats safely; amend-regions lost no interval; --early not tried |
| P137 | held in part | direct: --abandon refused while running; the rest not tried |
| P138 | held in part | only the old scripts of upgrades/, which pass |
| P139 | held in part | only the procedures that the rig and scripts use |
| P140 | held in part | direct: synth repeats exactly; drills played 22 faults; demo and up not run |
| P141 | held in part | direct: a foreign Host or X-Forwarded-For gets 401; passwords not tried |
| P142 | held in part | direct and a script: a readable list is refused; what is sent was not watched |
| P143 | held in part | direct: no key text or offer found in backups and an enrolment, by a plain search |
