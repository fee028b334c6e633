# A dispatch prices every pair, or is refused

## The problem

Format 3 lets go of N-1 limits in three ways. It [floods a region or leaves one unguarded](magnified-outages.md) when the central solve stalls, and it drops an outage whose factor is over 100,000.
Each gives a dispatch that is not the optimum. Agents cannot tell whether a solve stalled, so replicas that all lie can do the first two at will.

## What was chosen

Format 4 does none of them. A witness, an agent and a reader each reject a dispatch that is flooded or unguarded.

| trial | result |
| --- | --- |
| 4,017 outages, each with a factor of 20 | All are priced, in 1.7 s. |
| 649 small grids tuned to factors of up to about 60,000, with a shift of 1,000 MW and a cap of $100,000 | 644 are solved. The others fail a check of their last digits. |
| 761 small grids tuned to factors of up to about 10⁸ | 660 pass every party's checks, by either method, and 540 of those price a factor over 100,000. The others are turned away, nearly all for a loop that resonates with no outage. |

An outage that cancels a loop to eight digits still counts as leaving no power flow. The last bit of a reactance then moves a flow by about as much as the lost branch carried.
To refuse there would stop no tuner, which can cancel the loop exactly.

The old rules stay in the program for rosters of format 3. A witness repeats the leader's solve, so two releases must concede alike during an upgrade.

## The cost

[A tuner can stop the pool](../bugs/network/tuner-stops-the-pool.md), unless [its compensation is bounded](compensation-bound.md). An absurd stand-in of 6,290 lines [took 23.7 s to solve](magnified-outages.md#a-liar-that-is-no-longer-absurd), against 6.5.
