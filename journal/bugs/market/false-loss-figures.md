# A region's false resistances or loss points move everyone's losses (open)

**How it shows.** Two regions each send 500 MW over a line of their own, and each takes 10.2 MW of losses. Region 1 then lies about its line.

| its resistance, p.u. | its point, MW | so its slope | region 2 takes, MW |
| --- | --- | --- | --- |
| 0.004, the true one | 500, the true one | 0.02 | 10.2 |
| 2.5 | 10 | 0.25 | 53.9 |
| 0.5 | 10 | 0.05 | 56.7 |
| 0.2 | 10 | 0.02 | 29.8 |
| 0.004 | −500 | −0.02 | −12.4 |

**Found by.** A review of the known limits. That false parts could offset each other, or be chosen after the prices were seen, [is mended](inside-prices-are-unchecked.md).

**Cause.** [The market](../../../docs/model.md#losses) has one sum of losses for each island, which all its buses share. Each term of that sum, and each weight, rests on one region's word.

**Why no check removes it.** Take the grid in which the false figures are true. The liar sends just what that grid's honest operator would, and every other party has the same data in both.
So the pool gives both the same outcome. If that is right for the second grid, it is wrong for the first. The pool can only refuse some grids, or change what the right answer is.

| option | what it leaves |
| --- | --- |
| A cap on slopes | A cap of 0.25 or 0.05 refuses inputs that the market allows, and leaves the second and third rows. Even a cap at the true slope leaves the last two. |
| Enrolled resistances | They are the same operator's word, given earlier. Even true ones leave the last row, since a point is an input of each interval. |
| Those, and points that the pool works out from the signed flows | It leaves only a lie at enrolment. But the points are inputs by the market's definition, so every right answer with losses would change. |
| Each region takes its own branches' losses | A lie would be a false load of its own, which it pays for. It is the only whole cure, but it is another market, with other flows and prices. |

The first two were measured, as above. The last two were not built.

**Test.** `TestARegionsFalseLossFiguresMoveNoOtherRegionsLosses` is expected to fail.
