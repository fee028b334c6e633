# The default window showed over a tenth of the idle offers

**How it showed.** In ten honest intervals, `bench/run privacy` guesses up to a quarter of the offers that are never marginal. The aim is 10%.

**Found by.** That benchmark.

**Cause.** Two shortcuts for speed: a window of 4% of the price, and three ADMM rounds in a cold start in place of six.

**What was tried.** The share that the attack guesses from the reports, with seed 1, and the rounds of the cold start.

| window; cold ADMM rounds | synthetic, 400 regions | `goc10000-400` | congested |
| --- | --- | --- | --- |
| 4%; 3, as it was | 12.6%; 5 | 18.9%; 5 | 25.4%; 7 |
| a cent; 3 | 8.1%; 5 | 18.5%; 5 | 17.4%; 7 |
| 1%; 6 | 3.8%; 7 | 10.0%; 8 | 11.0%; 8 |
| **0.2%; 6** | 3.4%; 7 | 9.8%; 9 | 8.5%; 8 |
| the same, with late rounds as wide as at 4% | | 10.1%; 9 | 10.7%; 8 |
| a cent; 6 | 3.3%; 8 | 9.8%; 9 | 7.9%; 8 |
| 0.2%; 10 | 3.7%; 11 | 8.8%; 11 | 7.0%; 12 |

**Fix.** The row in bold. With seeds 2 and 3 it also stays under 10% on all four grids, at 9.8% at most, and no attack could be sure of more than 6.3%.
No party checks another's window, so it needs no switch of format. The published costs still give up to 18% by themselves.

**Test.** `TestTheDefaultWindowShowsUnderATenthOfIdleOffers` in `bench/leak`. Two others had the old constants in them:

- `TestAMarketTakesTwoRoundsAndThreeInItsTightHour` allows a cold start 9 rounds for 7, as it has three more of ADMM. Its bounds on warm intervals stand.
- `TestOnlyARegionThatKeepsTheRoundsGoingWidensItsWindow` plays at prices $2,000 higher, so that the narrower window spans the same offers. It expects the same counts.

`TestEachReplicaMakesTheDispatchAndSendsItsShare` failed too, and is unchanged. The leader left a witness no copies to send until it had heard that the witness held the last certificate. It allows for that word being on its way, but only from a witness that has told of an earlier certificate of the interval.
Without that condition, an interval of one update left copies to a witness whose line had failed, and took 740 ms for 500. `TestPartyOnAVeryThinLineMakesNobodyElseLate` showed it.

**Cost.** A warm interval takes 0.4 to 0.8 rounds more, and a cold start one to four.
