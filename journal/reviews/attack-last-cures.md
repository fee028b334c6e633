# An attack on the last cures of wrong answers

A reader who wrote none of them took [equal shares](../decisions/equal-shares.md), [a held region's slips](../decisions/held-slips.md),
[the auditor's steps](../bugs/consensus/auditor-opens-a-region-in-one-step.md) and [long prices](../decisions/long-prices.md). It had half an hour.

## Found

| who | what | cure | test |
| --- | --- | --- | --- |
| One tuner, in a pool with losses | It still flooded a neighbour by one outage. Prices of 10⁹ cancel in the losses' mean, whose check allowed nothing for their rounding. The cost was up to three times the optimum's. | That check allows the last digits of the root region's prices. Of 120 tuned pools, 19 had failed so, and none does. | `TestTheRoundingOfAMeanOfLongPricesFloodsNobody` |
| Nobody | A To bus may be short of a link's fixed loss. That shortage, 0.43 MW, was dropped once the region was held with the link running. This is older than those cures. | It is held too. | `TestAHeldRegionKeepsItsShortageOfALinksFixedLoss` |
| All the replicas | A flat offer that stayed put in an untilted take-back left its price free by $10⁻⁵, which a full line magnifies. They sealed $14.93 to $15.09 for $15.001. | In part: it is free by one tilt, or 2 cents there. `SECURITY.md` says so. To allow none would let offers that differ by millionths keep all others off their shares. | `TestReplicasThatAllLieMoveAnUntiltedPriceOnlyByAMagnifiedTilt` |
| One replica | Each spoiled brief had an auditor measure a large region afresh, and it drops other replies meanwhile. With good timing it never sealed. | The measure outlasts the reply. | `TestSpoiledBriefsCannotKeepAnAuditorMeasuringALargeRegion` |

## Left

These are from 500 small pools with a capacitor tuned to a factor of 30,000 to 90,000. Half had the default cap, and half $100,000.

- 13 failed after the central solve had stalled, all at the higher cap and nearly all by a check of prices. So a flood needs neither 10¹¹ MW nor thousands of pairs there. `TestTheRoundingOfPricesAtAHighCapFloodsNobody` is expected to fail.
- In 75 the judge found a price that did not follow from the shadow prices. The largest price was 3 × 10⁸ or more in each. In five, exact fractions put the judge $0.04 to $1.38 from what our shadow prices imply, and our prices $0.002 to $0.06. So most of it is the judge's. The capacitor's last bit is worth $0.007 to $0.19 there.
- 12 had their outage counted as singular, and 15 had a region turned away for its capacitor, as they did before long prices.

By reading, a stand-in that comes with `Sources` is still studied afresh for each reply.

## What held

Pools were drawn as in `scripts/check-pools`, and went to the outside judge, but for the last two rows.

| trial | result |
| --- | --- |
| 1,600 pools of large units whose offers differ by up to $1.6 × 10⁻⁹ | all pass |
| 450 with lines down to 5 × 10⁻⁶ pu as well, and 40 drills of those | all pass |
| 150 with factors of 300 to 30,000, at the default cap | all pass, but for two in which the capacitor's region is turned away |
| 50 drills in which every solve is central, and every held region enters by its network | all pass, but for the link above |
| 700 pools of nearly equal offers, by rounds and centrally | outputs agree to 5.1 W |
| A stand-in that slips by up to 0.76, in case a liar draws its digest until the trial misses that | solved; the take-back was tried at slips of up to 3 × 10⁻⁷, and kept |

The bound of 2 mW on a leader's take-back was only read.

## Seven later changes

| commit | how | verdict |
| --- | --- | --- |
| 606a6fea, the losses' charges | read and run | It convicts no honest region, which makes the same check more tightly before it signs. 1,164 claims of 388 harsh pools passed, by each method. |
| e5776571, a bid's fine price | read and run | In two million draws of price and tilt it stayed within the last digit. |
| 34686412, fine shares | only read | Both new fields are bounded by 4 × 10⁻¹⁵, and are compared before a sheet or a trip is reused. |
| 3530af8c, the losses' mean | only read | A vast price at the root region's boundary widens this check by its last digits. |
| 366556fa, a link's shortage | only read | A held shortage is still clipped. |
| 835ef91a, recalled bids | only read | Nothing found. |
| 09de1a4e, waiting for a brief | only read | Only the bulkiest source counts. If that is left out, a reader gets no wait even though another's lines keep its brief long. |

**Not yet pinned.** In the other 12 of those 400 pools, the central solve failed its exact checks, and an honest region would be left out. That also happens without the check of charges, and the cause is not known.
They had losses at points of up to 1,000 MW either way, breakers, opened lines, loads scaled by up to 300, and offers scaled by -1 to 100.
