# An attack on how data travels

A model that had written none of it read [packed links, rough flows and differences](../decisions/only-what-changed.md), and [the forecast and previews](../decisions/cold-start.md), for a quarter of an hour at `ef5641fb`.

## Found

Each is mended, and its test failed before that.

| find | cause | cure | test |
| --- | --- | --- | --- |
| **One agent had an interval refused** while one replica was down. It started over five times, each on another network. | An agent takes three surveys from a replica in an interval, and a region may have eight incarnations. The replicas went on sending surveys, and left the equivalents out of the updates since those were "on their way". | A replica counts what it has sent each agent. Further networks go with the updates. | `TestARegionThatStartsOverOnNetworkAfterNetworkHoldsUpNoOther` |
| **305 bytes made a link allocate 210 MB.** Each record of 15 bytes took a quarter more than the frame that it announced. A replica's link has no limit on their rate. | A history took room for a whole frame at its first chunk. | It grows as bytes come, as a frame does. | `TestAnnouncingALargePackedFrameCostsNothing` |
| **With no core free, a witness's link stood still for 500 ms for each report** that the leader passed on, if it could prepare one at a time. A hundred took 50 s, and the next round is behind them. | Each wait began only when the one before had ended. | It counts from the report's arrival. | `TestReportsThatALeaderPassesOnWaitForACoreOnlyOnce` |
| **A survey of 8 MB took 400 MB and 0.8 s** of an agent's loop, in any pool of three regions or more. | A difference was applied first, and only its result was held to the region's size. | It is held to that size first, in a `Switching` too. | `TestADifferenceThatIsTooLargeForItsRegionIsNotApplied` |

The first needs its timing. With the restarts 1.3 s apart the interval was refused. In some twenty other timings, agents at worst turned an update away and still took part.

The third test takes every core away by hand. No liar was played who keeps them busy.

## Tried, and held

A large region that overstates its line harms nobody: `TestARegionThatOverstatesItsLineHarmsNobody`.

## Only read

- **Lengths.** No party can put bytes in another region's series. Reports are verified first, and a replica keeps an equivalent or lines only for the region that sent or signed for them. What a region echoes of others' figures is packed with its own, as it was before.
- **A new link** begins with no history at either end.
- **Flows in proofs.** Each path that reads a note's flows restores them first. One that lacks a region's lines blanks its note, and judges only factors.
- **A missing or false base** costs one request. What a difference makes is found only by its digest.
- **A false preview** is named by the hash of all its figures, so no replica leaves out a line for it. The true brief takes its place before anything is kept.
- **The forecast** uses only the roster in force and held stand-ins, so it shows no planned outage.
- **Withheld copies** come from the leader after at most three waits.

## Doubts that were not tested

- A replica that restarts within an interval forgets how many surveys it has sent. Its peers must then bring a fourth network.
- An equivalent that goes with an update earns its reader no time, as a survey does.
- A region that starts over on new networks makes each other region study each of those. A study takes no time in the simulator.
- One false survey keeps a restarted agent from studying the skeleton in use until the interval needs it.
