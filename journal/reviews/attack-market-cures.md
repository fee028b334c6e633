# An attack on the market's cures

We read 976c81f8..ef1b3678, having written none of it. Can a liar pass a new check, and can an honest region now be named or left out?

## Found

| what | state | test |
| --- | --- | --- |
| Idle buses were held to a region's figures, and to its disclosure, only in a pool with a named contingency. But a stand-in outlasts the amendment that names the first. So a liar could call its loaded buses idle beforehand, and fall silent. | Cured: both checks run in every pool with contingencies. Capacities, awards and obligations have no such gap. | `TestNoBusyBusCanBeCalledIdleBeforeAnyContingencyIsNamed`, and the one after it |
| A piece has one tie, and else hangs by lines that cancel exactly. If the far end opens the tie, the piece's honest region is left out. | Open. A region makes its equivalent before it knows which ties are closed, so only a faint link holds the piece. That is also why one whose boundary is joined only by such lines is left out. | `TestAPieceBehindLinesThatCancelIsAnIslandWhicheverEndOpensItsTie` |

**A flooded dispatch fails the independent judge,** which knows no concession. We drilled a ring with a row of 600 lines and a factor in the thousands, with and without losses. Every interval was saved.
Without losses its penalty was 1.65 times the optimum's. The judge's worst difference in an overload was 0.1 MW in 2.2 million.

## Tried, and held

| attempt | result |
| --- | --- |
| The tuned grids of 2,000 seeds, with losses, links and lost units in turn, flooded by all and not, whole and with a region held | Every agent sealed each. Only the product's own checks judged these. |
| 700 random markets with reserves, ramps, lost units, named contingencies, losses and links, for three intervals, under bids | No honest claim failed the checks of capacities, awards, idle buses or loss parts. |
| A full unit with 1 to 16 upward awards, each of which would round up | Awards are not rounded, so its capacity holds. |
| A leader floods an ordinary round, or a pool without contingencies, or calls a present region unguarded | Nothing panics, and no witness agrees. |
| A leader empties a flood's list, floods all, or lists another's branch | It is deposed, and no agent is named or left out. |
| A leader lists a priced pair as having no price too | The region signs a result whose listing is invalid. Only a whole dispatch is held to that rule, so this is no proof against it. |
| A flood beside a link, in the simulator | The referee passes it. |
| The same with losses | Losses give way, so nothing floods. The referee fails the run: a priced pair is 0.035 MW short of full. That is 0.09 W at its factor of 400,000, and the outage is counted as unchecked. |

## Only read

We found nothing in `rationed`, the interior-point method's stopping rule, link dates, lapsing stand-ins, `Losses.Open`, `unpaired_links`, strikes, the log's second read, or the inputs.

## A tighter bound on false loss factors

No bound that passes all valid data is much tighter. One line with the steepest valid slope gives its bus a factor of 20, and a row of them adds 20 each.
To count a bus's longest way to the boundary, and not the piece's buses, would still allow 20 times the price of energy next to the boundary. The weights bound nothing, since a tiny point with a huge resistance has any slope and no weight.
A cap of 1 on a factor would do, but it is a new rule on what data are valid, and would leave out an honest region that broke it. We did not build it.

## The changed tests

Those of [floods](changed-tests-flooded.md#once-floods-were-listed) and [ties](changed-tests-ties.md), and the last of [halts](changed-tests-halts.md) and [losses](changed-tests-losses.md), are as strict as before, but for these:

| test | verdict |
| --- | --- |
| `TestARegionThatFloodsItsOwnLinesLeavesItsNeighboursGuarded` | Its old data were no longer judged, once they flooded nobody. They are judged again, and pass. |
| `TestOneRegionCannotHaveAPlainNeighboursLinesFlooded` | It passes on its old data, but its name says too much. With a phase shifter one region still floods a plain neighbour, as the next test shows. That is an open bug: `TestATunerCannotCostAPlainNeighbourTheOptimum`. |
| `TestOnlyAnUnguardedOrAFloodedRegionListsOverloadsWithoutAPrice` | Looser by just what its cure takes: a reader cannot tell that a region was flooded. |
| `TestNoRegionTakesAFalseDocketOfLostUnits` | Its change was not listed. It clears the fine parts so that its lie reaches the same check, and is as strict. |
