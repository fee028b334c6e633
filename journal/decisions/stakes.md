# What a lie would have moved

## The question

The demo's leader raises the prices of regions 3 and 12 by $0.0625/MWh in round 4 of interval 2, and
is caught. What if nothing had checked? [A program](stakes/stakes.patch) plays that lie on the same grid
against the bare optimiser, and compares each region's payments with the honest run's.

## What we expected, and what happened

We expected the lie to move money as it stands. **Told once, it moves nothing:** every payment is
within a cent of the honest one. The optimiser takes a wrong update for a poor guess and corrects it.
A liar that wants money must keep the lie up, and also clear the market on what its victims will do
at their false prices, or the rounds never converge. That takes 20 lines. Then the run converges, a
round later than the honest one, with every line and balance in order:

| the lie, $/MWh | region 3's consumers pay | its generators earn | the largest gain by consumers | the same region's generators | waste |
| --- | --- | --- | --- | --- | --- |
| **0.0625** (the demo's) | +$24/h | +$30/h | region 13: -$28/h | -$19/h | $0.03/h |
| 2 | +$881/h | +$1,094/h | region 11: -$618/h | -$364/h | $58/h |
| 10 | +$4,481/h | +$5,572/h | region 11: -$2,093/h | -$1,209/h | $1,329/h |

Waste is the rise in the whole pool's cost of production. So the demo's lie moves about **$30 an hour**
to region 3's generators, from its consumers and from the generators of regions 9, 11 and 13. That is
$260,000 a year for a lie of a sixteenth of a dollar, which costs the pool three cents an hour, one
part in seventy million: no check of the total cost would see it.

## What this changed

Two things stop it, independently. Attestation catches the lie in its first round, with a name. And
in each of these runs the victims' own final check failed ("the price at bus 4408 does not follow
from its neighbours'"), which is what protects the dispatch if every replica is compromised.
