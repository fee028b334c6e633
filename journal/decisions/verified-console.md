# A console that no replica can lie to

A replica served the console, and the pages checked no signature. So the one party that the pool
distrusts could show two control rooms different prices. The browser test begins by showing that: a
staged replica puts a 9 before every price, and its own page shows it.

## Where the checking runs

These options were argued, not measured.

| option | why not, or why |
| --- | --- |
| The page checks signatures in JavaScript. | The liar serves the JavaScript. It would also be a third copy of BLS and of the encoding. |
| A local proxy compares the replicas' summaries, and takes the majority's. | A majority of bad replicas could then skew a price, which they cannot do to a dispatch. |
| **A local stand-in for a replica, behind the same API code.** | Chosen. `mirror.Mirror` implements `api.Replica` from verified documents, so summaries, tables and pages have one implementation, and no unsigned figure is ever fetched. |

## Decisions within it

- **Every replica is asked, and each one's dispatch is verified.** The Go client stops at a majority, so it
  would name a liar only when the liar was quick. `GET /v1/dispatch?have=N` keeps that cheap: a
  document crosses each link once, though the question is put every second.
- **"Old" is judged by what the mirror held before it asked.** An honest replica passes its read barrier
  after the question arrives, so it can never fall short of that. Comparing answers with one another
  would blame whichever honest replica answered just before an interval settled.
- **A failure to fetch amendments is not a wrong answer.** The client used to report both as "does not
  verify", which would have named an honest replica whose link dropped at that moment.
- **A replica's number comes from the roster, by its URL.** Its own word could put the blame on another.
- **Proofs are kept by replica, one for each key.** With one list for all, a liar could offer a proof of some
  harmless lie of its own first, and so displace the one that matters.
- **It works only while it is asked.** There is no loop in the background, so it can sit in every agent.

## On the agent

- **The token is taken as a password only under `/console/`,** which is read-only. A browser repeats a password
  by itself, so on the routes that take inputs another site's page might have borrowed it.
- **Console requests do not take the port's workers.** An agent has one, and a request that waited on a
  replica would have held up the page's own status.
- **A tie's flow needs no new message.** The final round already shows an agent its neighbours' boundary values. The
  live test holds the flows' sum to the net export, which comes from other figures, within 0.01 MW.
- **The stream sends state, not a log.** A control system that falls behind must not act on a queue of old set points.

## Who was told what

A replica now files the agents' shares with an incident, as it received them. They are no part of the proof, whose digest must
not depend on who happened to answer. They are checked only when read, so that no pairing is added to an interval
that a lie has already delayed.

## Names

They are in each member's signed enrolment, which changed that encoding. A file of names beside `pool.json` would have changed nothing
signed, but whoever passed it on could swap two buses' names, and so show true prices at the wrong places. They are outside
the territory, so renaming a bus does not make a region's stand-in unfit. A refusal's signed reason keeps to numbers, and names
are added when it is shown: witnesses compare that text exactly, and it has a bounded length.

## History

The pictures need a week of one region, and a verified console may use no replica's summary. Sizes are from Westmark, with 9,000 buses:

| what is fetched for each interval | plain | compressed | a week, compressed |
| --- | --- | --- | --- |
| the whole dispatch | 433 kB | 113 kB | 228 MB |
| **an excerpt** of a region of 287 buses: its part, the Merkle path and the signatures | 3.0 kB | 2.3 kB | 4.5 MB |
| an excerpt of the largest region, of 1,124 buses | 8.8 kB | 6.4 kB | 13 MB |

Fetching and verifying 54 excerpts took 0.26 s over loopback, on a busy machine. The page reads backwards from the newest, and draws as it goes.

## What the screenshots changed

They were taken at 40 and 400 regions, with a replica and some agents' machines frozen.

- Names cut short with an ellipsis ran into their neighbours on the map. A label now has only the whole words that fit.
- A console that had just started answered that there were no proofs, before it had asked anyone. It now waits for a majority's lists.
- "Next: interval 11" stood for a second beside "Interval 9 in force". A replica's word that an interval is over now brings the next check forward.
- The demo's victims were blank on the incident's map. Its lie had come to fall in the final round, and an agent gives no share for a
  dispatch that fails its check. The demo now lies in the first round, and a few blank regions are labelled.
- Generators at their maximum were orange, like a binding tie, and so most of the table looked like an alarm.

They were taken again in the tight hour of `tieline synth --market`, with a replica killed.

- Columns for telemetry and offer curves left "Generator 1…" of a unit's name. The last set point is now only a tick and a change.
- A unit that had tripped was called "Fixed". It is now "Unavailable".
- "How interval 10 converged" stood over an imbalance of 199 MW, for a dispatch that balanced. The chart has the reports behind
  each update, and not what the last one achieved. Its caption now says so.
