# The console

## A map without coordinates

The roster says which regions are tied, and nothing about where they are. A drawing of nodes and
edges would leave a dot to carry each price, so the console makes up a country and shares it out.
A map is only of use if tied regions touch, or else a price area falls apart into specks.

The measure is the share of ties whose two regions have a common border. Each row changes one stage
of `internal/node/console/static/map`. Times are of one run in Chromium on a busy machine, without
tracing the outlines.

| | Westmark, 40 | goc2000, 40 | Westmark, 400 | goc10000, 400 | synthetic, 4,000 |
| --- | --- | --- | --- | --- | --- |
| a random order in place of `place` | 32% | 30% | 6% | 4% | 1% |
| without stress descent (`relieve`) | 78% | 73% | 59% | 49% | 50% |
| without ties pulling on the cells (`tug`) | 67% | 63% | 54% | 42% | 42% |
| **all stages, 14 relaxations** | **79%** | **84%** | **66%** | **54%** | **55%** |
| all stages, 30 relaxations | 78% | 78% | 68% | 60% | 58% |
| time, with 14 | 0.34 s | 0.27 s | 0.33 s | 0.34 s | 1.8 s |

More relaxation helps large pools a little and not the 40 regions of production, so it stays at 14.
From the random order some regions were crowded out altogether (7 of 400), so a last stage, `rescue`,
gives land to any such region. The layout runs in the browser, so that it takes nothing from a replica.

With the roster of 4,000 regions and borrowed prices, the first picture took 2.5 s, a hover 59 ms and
a routine refresh 2 ms.

## What the screenshots changed

- Binding ties ran from centre to centre, through the prices. They now stop short, and are arrows.
- At 400 regions a number fitted in nearly every cell, and the numbers hid the colours. A crowded map
  now labels only large cells, and more as one zooms in.
- A list of absent regions showed 7 of 50. It now joins runs: 151–200.

## For a control room

- **Fixed colours.** The first scale ran from the median region outwards, which showed congestion well on any day. But it made $38 the
  hottest colour of a calm day and $3,147 blue in scarcity, and an operator reads a colour before a legend. The fixed scale gives up detail for that:
  the demo's regions, from $29 to $49, now take four colours of twelve.
- **Alarms are kept in the browser.** Keeping acknowledgements at the agent would share them between desks, but would make the console
  write, where it now only reads, and `tieline console` has no disk. The price is that each desk acknowledges its own.
- **An acknowledgement covers causes, not figures.** MW change in every interval, so an alarm that followed them would sound every five minutes. One that
  followed only its kind would let a new overload hide behind an old one. So it remembers its causes: for one's own region each line, and for others each region and kind.
- **The pool's headroom is a signed figure from each region,** one to three bytes in its part. At first we showed only one's own, since nobody can check
  the figure and it tells rivals when a region is pivotal. But a control room needs warning of scarcity. A sum that only the replicas saw would hide more, but would be
  one replica's word on a verified console, with no history. So a region may state 0, which errs on the safe side. A liar can inflate the sum, as it could by
  offering units that it lacks, so the console names a region that makes up over half.

From navigation to a coloured map, at 400 regions and 9,000 buses with N-1 on, a newly started Chromium took 0.8 to 1.6 s
(median 1.0 s of ten), on 32 cores with a load of about 45. With a load of 116, one load of an agent's console took 2.15 s.

## The demo's period

With N-1 on, the demo's first interval takes 4 to 5 s on two cores, and later ones under 2 s. We guessed that a period of 10 s would do.
But a leader's turn is then 3 s, so each leader was deposed before it had finished. These are runs of that first interval on two cores, with nine
demos at once on a 32-core machine:

| period | 10 s | 15 s | 20 s | 30 s |
| --- | --- | --- | --- | --- |
| saved | 0 of 6 | 4 of 6 | 5 of 6 | 6 of 6 |

So the default period goes by the cores: 30 s on two, and 10 s on six or more.

## Argued, not measured

- **It polls, and does not follow the stream.** A quiet stream shows that it is alive every 15 s. A
  poll passes the read barrier every second, so a lost majority is on the screen within a few.
- **Trust is one value for the whole page** (`watch.js`). Only "live" may say Fresh, Partial or Carried
  over. Otherwise the last known state stays up, faded and under a banner.
- **The last interval's rounds stay on the chart.** An interval takes about a second in every five
  minutes, so a chart of the running one alone would nearly always be empty.

## The pages, in format 3

### Prices and limits

**The map's colours are fixed,** from blue below $0 through a pale $35 to the strongest at $3,000 and over. So a calm day is pale all over, and
scarcity cannot be mistaken for one. Regions are placed by their ties, and not by geography.
The map marks each region with a violation (▼ shortage, ▲ surplus, ◆ overload) and draws an overloaded tie in red.

A binding limit is a branch's rating, an interface, or an N-1 pair: "Branch 12, for the loss of Branch 31". Beside [the counts of contingencies](../../docs/model.md#n-1-security) is the number of lines that were watched, and a red mark if there were none.
The overview has the dearest limits or the worst violations, and the interval's page has them all. [The runbook](../../docs/runbook.md#tielineviolation) says what to do about a violation.

A price is marked **Held** while its region is absent. A **Dead** bus is cut off, with no power. Unless an offer or a shortage prices it, it has the price of the nearest live bus, which is named.

The CSV buttons give files for a spreadsheet. A program should ask [the API](../../docs/openapi.yaml) without `view=spreadsheet`.

**Headroom** is what the present regions offered beyond their set points. Each region signs its own figure into the dispatch,
so no replica can alter it. But nobody can check it, and ramp limits or congestion may put some out of reach: take it as a warning, never as a guarantee.
A region that [keeps it private](../../SECURITY.md#what-an-agent-reveals) counts as 0.

Times are in the browser's zone, which each of them names. The header also has UTC, which the exports and logs use. The page of intervals goes to a time as well as to a number.

### Alarms

| marked | colour | raised by |
| --- | --- | --- |
| **Your region** | red | a shortage, surplus or overload of yours, on any of your ties and interfaces too; your absence, and your being unguarded; your stale inputs; a proof against your key |
| **The pool** | red | a proven lie; a refused interval |
| **Elsewhere** | amber | another region's violations, absence or being unguarded |

Only your agent's console knows which region is yours. The others mark every alarm as the pool's.

An alarm is on every page **until it is acknowledged**, even if its cause has ended or the page has been reloaded. One that is acknowledged stays, pale,
while its cause lasts. It is raised again if it spreads to another region, another kind of violation or another line of yours, and so is each new lie.
A trouble that ends and returns is a new alarm. One that changes before it is acknowledged also tells the worst of what went before.
A page that was closed or asleep looks through the intervals that it missed, up to 48.

Acknowledgements are kept in the browser, so each desk has its own, and there is no sound. To be called, use the [Prometheus alerts](../../docs/runbook.md).

### History

A region's price, load, net export and what it owes are drawn over the last hour, day or week, with refusals, the region's absences,
stale inputs, violations and incidents marked. For a bus there are its price and its generation, beside its region's load and export:
a bus's own load is known only to its operator. At most 2,016 outcomes are drawn, which is a week at five minutes each.

These pictures are verified too. Click one to pin an interval, at an address that can be shared.

### Who was told what

An incident's page maps which regions were sent each of a lying leader's updates. The evidence is each agent's own signature on what it was sent, which the
console checks. A region is left blank if it signed nothing: it was silent, or was sent a dispatch that failed its own check. The map appears once the
lie's interval has an outcome. There is none for a lie that comes to light only later.

### My region

Only the region's own agent has this page, and no other shows a load or an offer. It needs no replica's API.
It shows the region's violations, flows, outages, prices, loads and links. Its search box takes a number, a part of a name, or words such as "Bus 32". Some parts need a word:

- **Binding limits** are those on your lines, ties and interfaces, and other regions' that bind for the loss of one of your branches.
  Those that the dispatch lists under another region appear only while a replica answers.
- **Set points** stand between their limits. The frame is the unit's ramp window, and the tick is where the last dispatch had it.
  A unit at the edge of its window is marked as ramping. Its offer curve has a dot at the set point.
- **Headroom** also says how much is within your units' ramp limits.
- **Flows** on lines and ties are those of the dispatch, and are `flow_mw` in [the agent's `detail`](../../docs/agent-openapi.yaml). An absent region has none.
  They, ramp windows and changes return after a restart only with the next dispatch. Until then the state of a unit between its limits is *Not known*.
- **What the region owes its neighbours** is [the figure to settle on](../../docs/model.md#what-regions-owe-each-other). While the region is absent it still owes.
- **Inputs** says how old those in force are, how far ahead they are given, and why the last that [were turned away](../../docs/deployment.md#bounding-your-own-inputs) were.

While the agent is in an interval's rounds, its console fetches history only slowly, to keep the link free.
