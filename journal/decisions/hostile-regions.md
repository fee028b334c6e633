# A region that never settles

## The problem

An audit found that one agent could have every interval refused, and not be named, by answering each
round with a base value of 1e15 MW, or with values that never settle. It must be left out of that same
interval. An honest region must never be, however slowly it converges and whatever others send.

The difficulty is that the reports do not show who is at fault. When one region's supply jumps, prices
jump, and every region with a marginal generator is unsettled. The one that jumps can say that it is
settled, and then only its victims look guilty.

## The options

The first four were rejected on paper, and not built.

| option | why not |
| --- | --- |
| Leave out whoever is unsettled after so many rounds. | That is the attacker's neighbours. |
| Hold the prices still, and see who keeps moving. | The attacker sees that its slice is still, and behaves until it moves again. |
| Check each step for monotonicity, or for being non-expansive. | A slope may change 150-fold in a round, so the bound says nothing. It holds with fixed slopes, but then honest regions need over 200 rounds on congested grids ([optimiser](optimiser.md)). An attacker could also stay within it, and merely be slow. |
| Freeze the suspect's linear model, and hold it to that. | An honest suspect could not sign the result, so it would be left out. |
| **Take the iteration away from the regions.** | Chosen. |

The first three fail for one reason. Whatever test a region must pass in a round, an attacker can answer
as some honest region would have, and as another in the next round. Only something that binds a region
for all rounds at once can end that, and the plainest such thing is its data.

## What was built

When every region has taken 50 steps without the rounds ending, the leader asks all of them to
**disclose** their loads, offers and lines to the replicas. It plays the ordinary rounds by itself, with
cold copies of the regions, and sends each its **schedule**. That is two more rounds. The leader also
asks if it cannot clear a market, or if the interval is running out of time.

- `CheckAnswer` compares only what an honest region copies or counts, so it has no tolerance. A region is
  left out if it miscounts, will not disclose, changes what it disclosed, or does not settle on the schedule.
- A region that complies is not left out, since it has done nothing that an honest one might not.
  The interval is saved all the same.
- A witness checks a schedule with the regions' own final checks and less leeway, and solves nothing.
- A witness refuses a request for which it sees no cause.
- Steps are counted for the slowest region, so that a straggler does not cost the pool its privacy.

**The price is privacy.** One agent, or a leader that wastes time, can make every region show the replicas its
data, and need not be named for it. We accepted that because keeping the pool going is a promise and secrecy from
the replicas is not: reports already give away up to 83% of the offers. Asking only the likeliest suspects
first would reveal less. It needs a solve that mixes data with linear models, and was not built.

**Naming the region in a refusal.** Each region's term in the proof is measured from the last saved dispatch,
which the stand-ins describe. Only a region that can no longer do what it did then has a positive term.

## Measurements

The attackers are 22 ways to alter reports, each tried as it is, claiming to be settled, behaving once asked
to disclose, and both. With four whose data changes under a real optimiser, the drill's churn and an honest control, that makes 94.
A third of the trials have an honest straggler, and in a third the attacker is slow. A round counts as
90 ms, and time is short after 130 of them.

| | trials | left out | saved with it | refused, naming it alone | most rounds, nobody slow | longest |
| --- | --- | --- | --- | --- | --- | --- |
| random grids, 4 to 13 regions | 18,800 | 8,923 | 9,050 | 827 | 53 | 13.3 s |
| `goc2000-40`, solving time included | 282 | 145 | 125 | 12 | 53 | 14.7 s |

No honest region was left out. On the random grids 35% of the trials ended in disclosure.

| | result |
| --- | --- |
| 31,000 honest intervals, two thirds with stragglers; 19,000 of them close in on the edge of feasibility, and 12,854 are infeasible | no alarm, and no disclosure |
| seven public workloads, before and after | the same rounds in every interval |
| 23 published grids of 2,736 to 10,480 buses, cold | no disclosure; at most 25 rounds |
| a central solve, and its check | 38 and 12 ms on `goc2000-40`; 452 and 37 ms on `goc10000-400-congested`; 8.5 s and 89 ms on `8387_pegase` |
| 1,956 intervals made infeasible by one region's loads, generators, lines or ties | each refusal names that region alone |
| 20,000 regions with valid but wild figures | 208 are left out, and no other region is. Three trials are described below. The rest are saved, or refused with that region named |

Two of the three have a reactance so large that angles lose their digits. The rounds settle, but a border does not
balance, and nothing ends the interval until time is short; the central solve then leaves that region out. In the third,
two of the region's own lines all but cancel, and an independent power flow finds one of them 0.017 MW over its limit.

## What we got wrong

- **Naming the neediest region.** At first a refusal named the largest term in the proof. An attacker that
  derated its own lines then had its neighbour named, and was sometimes not in the text at all. That rule is
  now used only before the first saved dispatch.
- **Counting rounds, and not work.** A base value of 1e12 overloads every line at once, and single solves on
  `goc2000-40` took 13 s. A budget did not help until the solver's count of its work was made true: one loop
  did more than it counted, and a warm start was not counted. The slowest solve is now 1.9 s. The budget is
  tight for `8387_pegase`, which uses 5.0e8 of its 6.4e8 multiplications.
- **Judging figures by their size.** When a central solve fails, the region with the most unusual figure is
  left out. Thirteen failures in 20,000 had no unusual figure: a negative reactance of ordinary size cancelled
  other lines. Such a region is now suspect if its network has changed since the last saved dispatch.

## What an attacker can still do

- Make the pool disclose, in every interval, and delay it until time is short.
- Have an interval refused as infeasible, by a false load, limit or reach. The refusal names it.
- Perhaps find ordinary figures on which the central solve fails. The interval is then refused, unless an honest
  region has unusual figures, in which case that region is left out. We know of no such figures.
  A failing central solve may take 4e10 multiplications, at the leader and again at each witness.
