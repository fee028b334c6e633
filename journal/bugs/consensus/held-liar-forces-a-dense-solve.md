# A large held region can force a dense central solve

**How it showed.** The largest of ten regions, in a grid of 4,500 buses, leaves a stand-in with an absurd loop and drops out. By the meter the central solve takes 1.64 s, against 0.24 s with the region present.
For a region of 15,000 buses among 70,000, one dense solve [took 84 s](../../decisions/lost-site.md), where the time limits allow 15.75. We have not played the liar at that size, nor in a whole pool.

**Found by.** The developer who had a large held region enter the solve by its own network.

**Cause.** A liar's network may differ from its sheet by more than rounding. So `tryConceding` answers a failed try with one by the stand-ins, whose lines have a term for each boundary bus. Every later try is made that way too.
It cannot tell why a try failed, so the liar needs no such difference. Prices that are out of range are enough.

**Fix.** Still open.

| option | its cost |
| --- | --- |
| Leave an absurd region unguarded first, and only then try by the stand-ins | It passes the test, at 0.50 s, but does nothing about a liar who is short of absurd. It also concedes what the stand-ins might have guarded. We ran no other test on it. |
| Refuse a stand-in whose network and sheet can differ | Not built. It needs a bound on rounding which no honest region exceeds. Together with the first, the dense try could then go. |

This is the first, for `coordinator/unguarded.go` at bc9aeaad:

```diff
-		if err != errFlooded && c.hasHeldNetwork() {
+		if err != errFlooded && c.hasHeldNetwork() && len(c.absurd()) == 0 {
```

**Test.** `TestALargeHeldRegionCannotForceADenseCentralSolve` is expected to fail.
