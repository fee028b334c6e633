# Amendments that wait, and pools that are too small

## A first interval

A new line is energised at an agreed time, but an amendment counted as soon as it had its consents. So forty operators had to consent and restart within one interval.
Now an amendment of equipment or settings may name its first interval. An interval's roster is the newest whose first interval has come.

- **Keys never wait,** since one is retired because it may be stolen. But every new enrolment came with new keys, so `pool rotate` gained `--keep-keys`.
- **A later amendment brings a waiting one into force,** because each roster builds on the last. Letting them overtake each other would make the rosters a tree. We did not build that.
  `propose` and `consent` both refuse instead, unless given `--early`. Only the proposer's check would not do, since anyone may propose.
- **A replica's status says how many waiting rosters it holds.** The state machines alone passed their test without that. But `pool amend` waits to hear that a majority hold the version,
  and a status gave only the one in force. An agent that misses the first broadcast still learns of it only at the first interval.

The operator must still put the new `region.json` in place, and restart, just before that interval.

## Under four regions

An amendment needs over two thirds of the regions, which is all of three. A region that loses its keys can then never be given new ones, and the pool needs a successor.
`assemble` accepted that in silence. A warning would be read by one person, once. So `assemble` refuses, as do `propose` and `consent` for an amendment that shrinks a pool to that, unless given `--allow-small`.
`pool init` does not, since its folder holds every key. A pool that is small already can be amended as before.
