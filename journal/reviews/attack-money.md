# An attack on prices, shortages and pairs

One reader who had not written the code looked for ways to move a dollar or a megawatt: as one leader, as one agent, as both, and as all the
replicas together. The aims are numbered from the worst: 2 is money or power moved in a saved dispatch, 3 an honest region left out, and 4 an interval lost.
The tests are in `admm/angles_test.go`, `admm/rigged_test.go` and `sim/money_test.go`.

## Found and mended

| aim | who | what | cause | cure |
| --- | --- | --- | --- | --- |
| 2 | one agent | An honest region signed 300 MW on its line of 100 MW, with no overload listed. | A link of 1e-17 MW a radian put everyone's angles near 1e17. Borders were checked with the angles' fine parts, but lines and pairs without, so every flow looked like 0. | A region measures angles from a bus of its own, and screening takes differences with all their digits. |
| 2 | one agent | N-1 was off for half the pool: a tie of 100 MW would carry 200. | Beyond such a link, rounding hid every LODF. | The skeleton leaves out a link under 0.1 MW a radian that alone joins two of its parts. |
| 2 | a leader and an agent | 52 MW of shortage moved between regions ($259,000/h). | A witness's allowance grows with the highest price, and a true offer of $900,000 on a spur raised that. | No round of bids with a price of $100,000 is the last. |
| 2 | a leader, in a central solve | A generator as large as its line was paid $20 for $90. | Witnesses compared only boundary prices and outputs with their own solve. | They compare shadow prices too. |
| 2 | a leader, in a central solve | Any split of equal offers. | A witness that ran out of time for its own solve took the leader's. | It does not countersign. |
| 2 | nobody | The loss of a closed breaker was not screened, and a line of 100 MW was left to carry 300. | With a reactance of 1e-9 p.u. or less it was taken for a bridge. | [Its factors are worked out apart.](../decisions/breakers.md#the-loss-of-a-breaker) |
| 3 | a leader | Witnesses passed answers that broke a pair, so that its region would have to decline the dispatch. | The answers are not screened for a pair that the market had, and the leader could say that of any. | A witness checks that the reports have both flows. |
| 2 | all replicas | A price of -$100,000 for $0, where a held export gave way. | Agents fixed the share to 2 kW. With 25 W less, no unit was marginal. | The island's tree also adds up the regions' bounds. |
| 2 | all replicas | Any slack up to 5 kW was sealed, once they had called a region absent. Each branch's share is a hash of it, so they could search for an exact fit. | Agents checked only its range. | It comes in whole steps, and auditors insist on one more than the stand-in's. |
| 2 | all replicas | A step of $100 across an absent region passed the check of its prices. We showed that of the check alone, and did not seal one. | A price of 1e16 on a spur widened the allowance for the whole region. | The allowance follows each piece's own prices. |
| 4 | one agent | Wild disclosed figures crashed the central solve. | A copy that had started afresh has no slice. | It is passed over. |

We first had the leader ask for the central solve as soon as a price was that high. But prices also run away in an interval that is infeasible,
and each of those would then have cost the regions their privacy. We also weighed refusing a weak link. But reactances that cancel make one honestly.

The simulator once said that a skewed update could be certified, and the referee was wrong. The leader's own state machine had asked for the regions' data, and the referee took
that request's zeros for the right prices. With that mended, the seed passes on the commit where it failed.

## Found then, and mended later

[Holding a dispatch to its last digits](../decisions/last-digits.md) mended three more. With no honest witness, a faked central solve moved a price wherever something fitted exactly, and one interval
in 10,000 had two relaxations closer than the regions could tell. And twins whose numbers differed by a multiple of 47 shared a relaxation, so that one leader moved up to $90,000/h.

## What held, and what was only read

The survey of 10,000 intervals with no witness was run on two ranges of seeds, and left one interval open in each. After the cures, with absent regions and an honest witness,
no price moved in 10,000 (seeds 80001 to 82500). The rest was only read: that no region can drop a tie from an
interface, that priced sums cannot cancel to hide one, that a brief commits to every outage, that exchanges follow from the boundary values, and that a false bound on a region's exports does
no more than an offer could.
