# Amendments that wait, and pools that are too small

## A first interval

A new line is energised at an agreed time, but an amendment counted as soon as it had its consents. So forty operators had to consent and restart within one interval.
Now an amendment of equipment or settings may name its first interval. An interval's roster is the newest whose first interval has come.

- **Keys never wait,** since one is retired because it may be stolen. But every new enrolment came with new keys, so `pool rotate` gained `--keep-keys`.
- **A later amendment brings a waiting one into force,** because each roster builds on the last. Letting them overtake each other would make the rosters a tree. We did not build that.
  `propose` and `consent` both refuse instead, unless given `--early`. Only the proposer's check would not do, since anyone may propose.
- **A replica's status says how many waiting rosters it holds.** The state machines alone passed their test without that. But `pool amend` waits to hear that a majority hold the version,
  and a status gave only the one in force. An agent that misses the first broadcast is sent it [on its next link](../bugs/keys/agent-missed-a-waiting-amendment.md).

## Both networks

That still left the operator to swap `region.json` and restart between two intervals, and a region that took over equipment sat out until it had been given inputs for that, which it could not be beforehand.

| option | why |
| --- | --- |
| The agent restarts itself at the first interval | It takes no inputs for the new equipment until then, so the absence stays. |
| A second store, for the next network | The two would share a vault, and every request would go to both. |
| **One store, which checks each interval against that interval's network** | Inputs are kept by number, and those for absent equipment were already passed over. The change itself is the fitting that a start does. |

Only the last was built. The fitting is also rehearsed on a copy, so that a missing offer or a reused number is reported when the amendment is made, and not when it comes into force.

We first put the new file in place as soon as the roster changed. But an agent on an empty disk begins at the founding roster, and would have gone back through every old file. It now does that only once it has caught up.

## Times

An input for 14:02 could mean the interval of 14:00, which has opened, or that of 14:05. For the start of an outage the first is the safe one, and for its end the second. So a change must name an opening, and only a question may name any time.

## Under four regions

An amendment needs over two thirds of the regions, which is all of three. A region that loses its keys can then never be given new ones, and the pool needs a successor.
`assemble` accepted that in silence. A warning would be read by one person, once. So `assemble` refuses, as do `propose` and `consent` for an amendment that shrinks a pool to that, unless given `--allow-small`.
`pool init` does not, since its folder holds every key. A pool that is small already can be amended as before.
