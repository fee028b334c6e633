# The central solve at 70,000 buses

**The problem.** Any one agent can force a central solve, by a faked close call or by never settling. It forces a second by starting over with other data, and a third by dropping out.
Under N-1 one took 2.4 s of a core at 9,000 buses and 55 at 70,000, where the sum of the time limits allowed 0.75 s.

**Now** the solve takes about 0.6 of that, the sum allows what the pool's size takes, and the default deadline follows: 60 s at 9,000 buses, and 159 s at 70,000.

## The solve

These are of `activsg70k-400`, cold, by `internal/lab/scale -central -profile`. All are single runs on a busy machine.

| seconds | before | now |
| --- | --- | --- |
| 67 iterations: processor time | 30 | 14 |
| surveying the copies, and screening on a fresh skeleton: processor time | 15 | 15 |
| the whole, on four cores | 18.4 | 11.5 |
| the solver's meter | 20.8 | 12.0 |
| at 9,000 buses, on one core; the meter | 3.3; 1.9 | 2.4; 1.0 |

80,000 synthetic buses take 11.7 s on four cores, and 70,000 in 40 regions 10.8. The meter leaves out the surveys, so it is about right for four cores, and not for one.

- **The factor's tree is cut into some 64 limbs and a trunk** (`ipm/tree.go`), which are worked on side by side. The cut follows from the shape alone, so the number of cores changes no bit. Both columns have this.
- **A witness skips its second survey** if the leader's schedule has the very bytes of its own.
- **A solve reads flat lists, with vectors** (`ipm/substitute.go`). It had chased a pointer for each signal, and multiplied 32 digits one number at a time. That took 13 s, and takes 3.
- The responses lie end to end, and an order of elimination is kept while its work has grown by under a quarter. Analysing took 2.2 s on one core, and takes 0.9.

**A shortage crept,** with the gap falling by a sixth in each iteration. So fifty passed between two screenings, and a pair that was found then undid them. The table above is from before this change.

| iterations | four intervals of 9,000 buses | the worst | `activsg25k-400`: cold; shortage |
| --- | --- | --- | --- |
| before | 220 | 69 | 48; 122 |
| screening after eight iterations at most | 206 | 67 | 48; 96 |
| aiming at 0.3 of the gap at most | 200 | 66 | |
| Mehrotra's second-order term in full | 193 | 61 | |
| **all three** | **164** | **50** | **42; 85** |
| lost: stopping a tenth short of the bounds | 233 | 71 | |
| lost: a floor under the multipliers | 203 | 63 | nothing on top of the three |
| lost: multipliers that block no step | 195 | 59 | with the three: 203 at 9,000 buses |

## The sum

It counted eight jobs, a solve and a check for each of four dispatches. But a witness solves while the leader does, and its check finds that solve made. So the sum now counts four solves of `LongestSolve`, which grows with the roster's buses.

We played the sum's worst case in the simulator, on 9,000 buses with the limits of 70,000 and the meter scaled up. The referee's check of the answers is too slow for that grid under N-1, and was off. The real grid would have taken over a quarter of an hour.

| deadline | faults | each solve | |
| --- | --- | --- | --- |
| 159 s | the hostile agent, a slow region, and one cut off | 11 s | saved at 81 s |
| 60 s | the hostile agent | 10.5 s; 7 s | saved at 53 s; 43 s |
| 60 s | all three | 7 s | refused |

That and the long tests showed four things, which were changed afterwards.

- **We had guessed wrong that a witness always solves beside the leader.** After a failed dispatch it did not, and the solve took twice as long. It now tries whenever the disclosed inputs change.
- The real grid's rounds take some 8 s longer, so at 60 s one agent would still have been enough. **A large pool whose limits do not add up now takes a region's data once,** and leaves it out if it starts over with other data. One agent can then force two solves.
- A leader waited for the answers to a schedule that had a region which was since left out. It now goes on at once.
- A leader that left a region out handed over at once, so a replica that was 20 ms behind never left it out, and later waited for it again. The leader now stays for 0.1 s.

## What else was weighed, and not built

| | why not |
| --- | --- |
| A last round in which every region bids everything | It ends rounds that never settle, but not a close call, which is a matter of digits that a witness of an auction lacks. Nor does it bound the work when thousands of limits bind, which is [why the interior-point method came](central-solve.md). So it would add a mechanism. |
| Starting from the limits and offers of the last round | The leader chooses those. Where prices are not unique, the method's path decides them. |
| Letting a faked close call pass, since its author could have chosen either side | Nobody can tell it from a true one, where the choice would be the leader's. |
| Taking in ratings only as they are needed, as pairs are | By the profile it would now spare a quarter of an iteration, and add passes that a region could draw out. |
| Keeping the copies' surveys from one solve to the next | It would halve a second solve. But it holds most of a gigabyte, and the sum could not count on it, since a liar can switch a line. |

## What forces it

A border at a transformer's star point no longer does: that rule went with [the take-back](take-back.md). We put 163 borders at or beside star points with a negative leg, and both intervals that we played ended in bids, at the same cost.
None of the honest intervals in [fewer-rounds](fewer-rounds.md) needed it. A price of $100,000, a close call, ten steps and the hurry still do.

## Still open

- A region's absurd figures make a solve [several times longer](central-solve.md#results), and the sum does not count that, nor long briefs. Briefs would fit 60 s only if the pool hurried at 14.45 s, which would send slow cold starts to this solve.
- Among [thousands of regions](thousands-of-regions.md#the-central-solve) with a series capacitor, the copies' surveys still grow with the square of the pool. `LongestSolve` allows for that.
- At 60 s, a cold start that is still in its rounds at 20 s is sent to this solve, though its rounds might end sooner.

## What a liar might try

- A leader that sends other bits within the tolerances gets the full second check, and so costs a witness the survey again.
- A false schedule now costs a witness its own solve before it is doubted. It was making that solve anyway.
- A region can mesh its lines so that most of the factor is trunk. The solve is then about as slow as it was.
- An agent can start over just as the leader begins, so that a witness solves for other inputs and its check comes afterwards. That is a fifth solve, for which only the allowance's slack is left.
- A leader that says it is at work has a witness make a trial for each change of the disclosed inputs, one at a time.
- An agent can give the leader alone two sets of data. The leader passes both on as it leaves the region out.
