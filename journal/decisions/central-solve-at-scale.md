# The central solve at 70,000 buses

**The problem.** Any one agent can force a central solve, by a faked close call or by never settling. On `activsg70k-400` its critical path took 37 s of processor time with three cores, and a witness then surveyed every region again.
**It now takes 21 s there, and still does not fit the sum of the time limits.**

## Where the time goes

These are seconds of processor time for the cold interval, from `internal/lab/scale -central -profile`, on a busy machine.

| | seconds | on several cores, before | now |
| --- | --- | --- | --- |
| 67 iterations, with 7,662 pairs | 26 | no | yes, but for about 3 s of ordering and of the tree's trunk |
| surveying the copies of the regions | 18 to 22 | yes | yes |
| screening on a fresh skeleton | 8 | yes | yes |
| the take-back and the checks | 2 | | |
| a witness's second survey, after the leader's solve | as the last three rows | | gone, unless the leader's bits differ from its own |

The meter says 22.5 s, since it does not count the copies' surveys. An iteration has 230,000 responses, and is bound by memory.

## What was built

- **The factor's tree is cut into some 64 limbs and a trunk** (`ipm/tree.go`). Limbs are factorised and solved side by side, and the trunk in panels of 32 columns. The loops over responses run in fixed lengths.
  The cut follows from the shape alone, so the number of cores changes no bit. On three cores the iterations take 11 s in place of 26.
  Our first cut left each limb's columns scattered in memory, and solves took three times their processor time. Ordering them by limb took a third off that.
- **A witness skips its second survey** if the leader's schedule has the very bytes of its own. Its own has passed the same checks with less tolerance, and it already solves while the leader does.

The cost is the same to the cent as that of the bids.

On a quiet machine with 32 cores, of which a solve uses eight, the leader took **16.8 s** at 70,000 buses. At 9,000 it took 2.5 s and a witness's own solve 2.2, so we have shown no gain there. Those were single runs, side by side, at `3c6fa600`.

## What else was weighed, and not built

| | why not |
| --- | --- |
| A last round in which every region bids everything | It ends rounds that never settle, but not a close call, which is a matter of digits that a witness of an auction lacks. Nor does it bound the work when thousands of limits bind, which is [why the interior-point method came](central-solve.md). So it would add a mechanism. |
| Starting from the limits and offers of the last round | The leader chooses those. Where prices are not unique, the method's path decides them. |
| Letting a faked close call pass, since its author could have chosen either side | Nobody can tell it from a true one, where the choice would be the leader's. |
| Taking in ratings and shortages only as they are needed, as pairs are | It might halve an iteration, and adds passes. This is the next thing to try. |
| Keeping the copies' surveys from one solve to the next | Most of a gigabyte, for a path that an honest pool hardly takes. |

## What forces it

A border at a transformer's star point no longer does: that rule went with [the take-back](take-back.md). We put 163 borders at or beside star points with a negative leg, and both intervals that we played ended in bids, at the same cost.
None of the honest intervals in [fewer-rounds](fewer-rounds.md) needed it. A price of $100,000, a close call, ten steps and the hurry still do.

## Still open

A pool that hurries at 20 s has time for one such solve. An agent that then restarts with other data needs a second, and its absence a third, and the meter gives up once less than 22.5 s is left. So **at this size one agent can probably have an interval refused** under a deadline of 60 s. We reasoned that, and did not play it.
The meter counts one core, so more cores do not help there. By the sum's own rule of a tenth of the deadline for eight jobs, no deadline within the period fits. The rule would have to count four solves, at a time that follows from the pool's size.
A cold start that is still in its rounds at 20 s is also sent to this solve, though its rounds would end sooner.

## What a liar might try

- A leader that sends other bits within the tolerances gets the full second check, and so costs a witness the survey again.
- A false schedule now costs a witness its own solve before it is doubted. It was making that solve anyway.
- A region can mesh its lines so that most of the factor is trunk. The solve is then about as slow as it was.
