# The outlook: a second run of both state machines

**The problem.** On an evening of real data four shortages came unannounced, though agents take inputs ahead. Operators want the next twelve intervals,
checked like any dispatch, in 15 s at 9,000 buses and 60 s at 70,000. The binding run must not notice. [outlook-in-and-out](outlook-in-and-out.md) has what goes in and what comes out.

**The decision.** An outlook is a fork of the pool. It goes on from the last saved dispatch as if an amendment had followed that, under a roster whose hash is derived from the dispatch.
Ramps, stores, stand-ins, turns and proofs then work unchanged. Both machines are built afresh for each outlook, from copies of the binding ones' caches, and write nothing down.
[protocol.md](../../docs/protocol.md#the-outlook) has the rules.

## The floor, and the times

Each advisory interval ramps from the one before, so the floor is twelve warm intervals in a row.

These are three drills each at ac5e76ad, on a quiet machine of 32 cores, with seed 904417, which nothing was tuned on. Agents have 10 Mbit/s and 40 ms round trips.
Times run from when a client had verified the dispatch until it had verified the advice.

| | twelve intervals | the first | each later one | bytes | a replica's peak |
| --- | --- | --- | --- | --- | --- |
| `10k+regions=40+switch=3+thin=10` | 6.82, 6.93, 6.95 s | 0.65 s | 0.57 s | 54 MB | 0.24 GB |
| `70k+thin=10`, 400 regions, calm | 22.9, 24.3, 24.8 s | 3.7 to 4.2 s | 1.7 to 1.9 s | 545 MB | 1.6 GB |

    hard.py 70k+thin=10 W --seed 904417 --intervals 13
    # in W/scenario.json: "intervals": 1, "outlook": 12, "period_s": 100, "deadline_s": 60
    tieline drill W --out R

The rest are single drills on 16 cores of a busy machine, so only their ratios mean much.

| | |
| --- | --- |
| `70k+thin=10`, three builds | 67 s, 68 s, and once only 5 intervals in 61 s. The binding interval before them took 11, 12 and 27 s. The third outlook was ended before the next opening. |
| `25k+thin=10`: the outlook, against the same twelve intervals as binding ones | 28.3 s and 277 MB, against 23.8 s and 279 MB. After the first, each took 2.05 s against 1.99. |
| 10,000 buses with a storm, 3,300 named contingencies, reserves and losses | 31 s for all twelve. **So a hard hour may miss the 15 s.** |

**What stands in the way** is the binding interval's own time, and then the first interval's 2 s more at 70,000 buses. The likely cause of those is that each second agent factors and surveys its network again,
with 400 of them on one machine. That was not profiled.

## What was checked

- At 2,000 buses with standbys, 18 advisory dispatches were within 4e-12 MW of the later binding ones, with the same prices. At 25,000 buses, 12 were within 3e-11 MW of those of a pool with no outlook.
- The first of those drills had an agent restart on an empty disk, a leader that lied, a leader that was killed, and a speaker that was cut off. With and without the outlook, its seven dispatches
  were within 1e-12 MW, with the same prices, and the judge passed those with it. The outlook after the lie had no interval: the drill readmits a liar at once, and any amendment ends an outlook.
- Faults within an outlook are played only by the tests of package `node`: two restarts, an equivocation, a flood and a false forecast. The simulator has no outlooks.

## The options

Only the first of each pair was built. So no part's gain was measured by itself.

| chosen | not chosen, and why |
| --- | --- |
| New machines for each outlook | Lasting ones, put back to each new base. They would keep their caches, but every rule that says "only forward" would need an exception, the signer's among them. |
| One derived roster at the end of the true ones | Another fingerprint, or another label on every digest. The base and its stand-ins would then not verify, and every absent region would need a new way to be held. |
| No disk: a party joins only an outlook that no earlier run of it can have joined | A mark on the disk. It costs a sync, and an old disk forgets it. The price is that a restart sits out an outlook, and that none follows a refusal. |
| The same links, a lane further back, and dropping what does not fit | Second connections. They double the handshakes and descriptors, and TCP would give them an equal share of a thin line. |
| A copy of the solver's atlas | Sharing it, as a trial does. A planned outage in the outlook would push the present network out of it, and the next binding interval would pay. |
| The agent's warm start and skeleton, but not its factors | Sharing those too. Opening an interval rerates the network in place. |

## Wrong guesses

- **That every signature names its roster.** Detours, pleas, roll calls and the vault's notes name only the pool, or nothing. An outlook's signer gives none of them, so an outlook has no detours.
- **That two rosters keep headers apart.** A proof of equivocation may span rosters, and an outlook knows the binding ones. So an honest leader's two headers for round 1, one of each run, would have convicted it there. Such a proof now needs both from one kind of run.
- **That refusing disclosure was enough.** Round data make close calls, a shortage beside an absent region calls for cuts, and a slow interval hurries. Each asks for a central solve, and would have ended the outlook just when it is wanted. None does so in an outlook.
- **That abandoning the solver stops the work.** It stops only a leader's solve. Checks and trials go by their allowance, which now ends with the outlook.

## No audits

At first agents audited the regions that an advisory dispatch went without. So [a restart in the idle time](../reviews/attack-outlook.md) showed them the load at its every bus, though no binding interval had missed it.
In the test that restarts one agent of four, each of the other three was sent its stand-in. Now no agent draws a region in an outlook, and neither end of a link passes an audit's messages there. In the same test no reply is made, and the outlook still finishes.

**The cost** is that a lying majority of replicas can falsify an absent region's part of the advice. That binds nobody, the region is listed as absent, and any one member can already steer the advice by a false forecast.

| not built | why |
| --- | --- |
| End the outlook when a region is missing | Any stall would cost everyone the advice. |
| Let the region rejoin | It could sign twice, unless it kept a mark on its disk. A stall would still show its stand-in. |
| Audit only those that the base went without, whose stand-ins are known already | A second rule, at both ends, which guards only advice. |

## What is left

- A region that keeps adding offers for ten steps would end an outlook, and not be left out. In a binding interval it forces a central solve. No replica can tell it from an honest region whose price keeps moving. It is [R37](../reviews/attack-outlook.md).
- A region that is late by just under its allowance slows every advisory interval. Only the end of the period bounds that.
- A correction can be another such fork, from an older dispatch and under another label. It will need that dispatch's stand-ins, which replicas no longer keep, and a mark on the disk, since its result binds.
