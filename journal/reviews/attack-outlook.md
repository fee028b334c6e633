# An attack on the outlook

Someone who wrote none of it attacked the outlook at d9731bb1, for about half an hour. No signature fitted two runs, and no binding figure moved. The finds were all in what an outlook shows, and to whom.

## Finds

| | what happened | cause | now |
| --- | --- | --- | --- |
| W38 | With no shortage price, a region foretold more load than the pool could serve. The API went on showing no shortage, and the log said `the outlook is complete`. | That advisory interval is refused, and only dispatches are kept. So the outlook before it still speaks for it. | Mended since, as below. |
| R37 | One region ended an outlook before its first interval, and was not named or left out. | `attack.Bait` keeps every round from being the last. That forces a central solve, as in S7, and an outlook has none. | **Open.** |
| | A restart in the idle time showed a region's stand-in, and so the load at its every bus, to the other agents. | They audit a region that an advisory dispatch goes without, as for any. SECURITY.md said so only of a region that shares its plans. | Mended. [An outlook has no audits.](../decisions/outlook.md#no-audits) |
| | One replica could have `client.Outlook` return advice for intervals that had passed, once no newer outlook showed that. One that merely lagged would too. | The client took the lowest `committed` that any replica gave. | Mended. A higher claim counts with that interval's outcome. |
| | A replica's list had the client ask it for twelve advisory dispatches that could not exist. Each silence would cost 2 s. | Nothing held a key to the newest outcome, or to twelve intervals. | Mended. |
| | A member's lines were still studied after their outlook had ended, on the cores that check the binding run's reports. | `study` looked at its context only while no core was free. | Mended. |
| | The runbook said that the next outlook shows whether an operator's new plans were enough. | It does so only with `share_plans`. | Reworded. |

**The cure for W38** was to keep and serve an advisory refusal, with an alert. Only dropping the older advice would leave a gap that nobody is told of, and a refusal for want of time would then drop a true warning.
Now the refusal takes the place of the older advice, `/v1/outlook` lists it unsigned, and `TielineRefusalAhead` fires whatever its reason. A client drops the older advice on a majority's word. The console shows only the gap.

**R37 has no simple cure.** The baiting region says that it has converged, and its neighbours do not. Leaving out each region in turn would find it, at ten steps for each.

## What held

- A real pool of four regions ran 70 intervals under the defaults, with ramps, stores, reserves, links, switchings and a shortage. No outlook ended early. Another was given its outlook by the manual's amendment.
- A drill of 25,000 buses in 40 regions, one of them very large, finished both its outlooks.
- `verify` and `verify.py` rejected advice with its wrapper taken off, advice that was relabelled, advice on another base, and a dispatch that was wrapped as advice.
- Wrong flags and queries got clear errors. The exception was `--outlook -1`, which got only `an integer is out of range`. That is mended, and so are the other negative counts and times.
- With penalty prices, forecasts of 1,000 times the load, of negative load, of ratings near 0 and of every line or tie out were all solved, and no binding interval lacked a region afterwards.
- A region that churned, dripped bids, stopped bidding or contradicted itself was left out of that outlook alone, and the rest went on. The binding run named nobody.
- The metrics have the advice's own figures. They had no test, and now have one.

## Only read

- Every digest that an outlook's signer signs names its roster. No message starts an outlook: only a party's own saved dispatch does. A standby that takes over has not sealed the base.
- An `Advisory` frame passes by the binding run's ration, and an agent's may be as large as a replica's. The link's own limit, which counts unpacked bytes, still bounds a flood.
- Coarse prices cover offers, reserves and stores, which are all the prices that a region has. But a sloped offer is rounded at its limits, so moving those can show where it crosses a step. SECURITY.md now says so.
- `data/outlooks` is pruned only when advice is added, so it outlasts `--outlook 0`. The manual now says so.
- Advice that was solved before an amendment was known still stands for the intervals after it.

Lying replicas within an outlook were played only by its author's tests.
