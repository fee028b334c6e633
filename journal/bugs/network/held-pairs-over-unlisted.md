# While a region is held, pairs on its lines can be far over, unlisted

**How it showed.** Agents were killed while their neighbours tripped ties and loads swung from 0.3 to 1.4 times. In 48 of 106 dispatches with an absence, a full N-1 power flow found a pair inside a held region
over its emergency rating, with no violation listed. One was 712 MW over a rating of 110. No dispatch that covered every region had such a pair. The judge excuses these pairs, but promise P36 does not.

**Found by.** A tester, on real processes. The second cause was found by reading, and then staged.

**Cause.** Two clauses of [the rule for an absent region](../../../docs/protocol.md#contingencies) let pairs go.

1. The region is not screened afresh against the loss of its own lines. Its stand-in has only those pairs that were nearly full when it last took part. In each of the 48 dispatches the worst pair was of this kind:
   both branches were lines of one held region. Such an outage was already published as unchecked.
2. Of the lines that had no priced pair, only 100 keep their emergency ratings. The others can be overloaded by an outage anywhere in the pool, and a region that is present counts its outages without knowing that.
   So an outage was published as checked, though it put six times its rating on a line of a held region of 101 lines.

**Fix.** Still open, but for most of the false count. While a region of over 100 lines is absent, every outage that is not skipped now counts as unchecked in the Go client, the API's summaries and series, an agent's detail,
the console, `status`, `verify` and `export`. A smaller region keeps all its ratings, so the others' outages still count as checked. What stays is this:

- *The pairs of the second clause.* We lifted the limit of 100, which cured that test. We then gave a held region's 933 lines emergency ratings of 0.01 MW, as a liar could. Solving the next interval of a grid of 1,200 buses, under ADMM,
  took the leader 31 s and not 0.8 s (with bids, 5 s and not 0.14 s), and a witness repeats that work. An absent region cannot be left out, so one agent could stop the pool by staying away. That is [the attack](../../reviews/attack-time.md) for which the limit was made, so we kept the limit.
- *The pairs of the first clause.* Nothing was built. The replicas would need the factors among all the region's lines, and so its whole network in every stand-in, which is a new format. A liar could then leave up to
  the square of its lines in pairs, which is the same attack made larger. Refusing each interval with an absence would let any one agent stop the pool.
- *The `checked_contingencies` of a dispatch document.* These are the regions' signed counts and their sum, which every verifier works out again, so changing them would make saved documents fail.
  While a large region is absent they say nothing of its lines. Such a dispatch has never been called N-1 secure, since the absent region's own outages are unchecked.

**Test.** `TestNoOutageCountsAsCheckedWhileALargeRegionIsAbsent` in `internal/publish/tables` fails without the new count. `TestEveryLineOfASmallHeldRegionSurvivesAnOutageElsewhere` in `internal/power/coordinator` shows what that count relies on.
Beside it, `TestAHeldRegionSurvivesTheLossOfItsOwnLineThoughItsNeighboursSendMoreThroughIt` and `TestEveryLineOfALargeHeldRegionSurvivesAnOutageElsewhere` are expected to fail.

**Cost.** The count errs on the safe side. It goes by the roster, so it shows no outage as checked even if the large region has kept every rating that matters, or is undispatched. No dispatch, message or stored byte has changed.

**Cured in format 3,** in which [a stand-in is the region's whole network](../../decisions/held-regions.md).
