# A take-back that no agent can switch off

**The problem.** [A review](../reviews/review-take-back.md#found-and-left) found that an agent with 2,700 priced lines made the take-back too costly, so that the pool kept its watts.
Reading every path that ends without a take-back showed three more ways. None needs any figure of another region, and each now has a test that the old code fails.

| the agent has | what happened | now |
| --- | --- | --- |
| thousands of priced lines | The dense factor was refused. | It is sparse. The test's pool of 2,800 lines is solved in under a second. |
| a steep offer, and another over $10 away | The restated market left the second out, so the agent's own check failed and all was dropped. | Every unit and rating is bounded. |
| a pair under 80% full, which its own watts overload by MW | Likewise. | After a failed check the take-back's flows are screened, and it is found again. A region that fails twice keeps its own watts. |
| a chain of jumps | Its failed cuts ended the holding of units in every region. | Only its own holding ends. Regions with few breaches are also served first. |

## The sparse equations

They are the central solve's Newton equations with other weights (`ipm/linear.go`), so they take its factor and its order of elimination. `region.Copy.Marginal`, with a shift factor for each unit and line, is no longer needed.
Package `takeback` holds and cuts for both kinds of equations. A round keeps its dense ones, which cost about what its auction's factor does. If those are refused, the central solve follows.

A priced limit yields 10⁻¹² MW for each $/MWh, since that factor cannot reveal which limits depend on others. Two that bound one flow, and are owed different amounts, then pull their prices apart, and the cuts end that.
**Our wrong guess** was to cut just enough, as elsewhere. That left the shadow price at its bound, across the jump, and the test of close calls moved $10,000 an hour for $5,429. A figure that runs off is now cut to no move at all.

Reasoned, and not built: a sparse LU with pivoting, which is a second large factorisation; and finding dependent limits by random probes, which does not say which to drop.
In 300 seeds of tuned grids and of tuned outages, every verdict was as before.

## The magnified tilt

A full line magnifies the difference between two flat offers' tilts, as it does that between their prices. A rising offer was allowed back only its slope times twice the tilt, and the bug's pool magnified it 2.4 times.

| option | |
| --- | --- |
| Allow twelve times the tilt (built) | It cures the pool, in two lines. But it gives lying replicas six times the freedom on every rising offer, and a region then accepted a test's lie of 30 W. |
| Send the tilt's prices as a second vector (reasoned) | It adds bytes and a second check of every price. Its parts cannot be cut either. |
| **One flag, `Untilted`** | Every flat offer then follows the price as if it had no tilt, and every check is as tight as before. |

The flag is tried only if the plain take-back would leave watts, and kept only if no bound is passed and no unit moves by over 0.01 MW. [Always doing that](take-back.md#what-was-wrong-with-one-share) had moved MW.
It costs lying replicas a discrete choice of at most that much. Flat offers move by the square of the magnification, so with ordinary slopes the bound is met at about fifteenfold. At a hundredfold they moved 0.47 MW, which is a tie.
An agent can keep the flag off with two offers a millionth apart. That leaves others only what the tilt drew beyond twice itself, and any marginal offer can draw as much by asking a few millionths more.

## A rating within 5 W of a flow

We found no cure, and SECURITY.md has the argument that there is none. Letting an unpriced line go further over only moves the watts to that line, which a liar can also arrange for an honest one.
Letting outputs cross the jump while prices stay would list a shortage at $20, and under hard limits there is nothing to cross to.
