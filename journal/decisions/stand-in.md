# The stand-in for an absent region

## The problem

An absent region's generators stay as last saved, but its neighbours' power still flows through its
lines, and their limits must hold. It cannot be asked, so it must leave enough behind each time it
signs, without giving away its loads and offers.

## What we chose

With its injections fixed, each of its lines' flows is a linear function of its boundary angles. So it
leaves its equivalent, its boundary injections, and one *guard* (bounds on such a function) for each
line. The coordinator treats a guard like any watched line. Lines that the boundary cannot move are
dropped, and of lines in series or parallel only those that could bind first are kept.

| 10,000-bus `goc` grid | lines inside regions | guards | all stand-ins | the largest |
| --- | --- | --- | --- | --- |
| 40 regions | 12,640 | 6,236 | 1.19 MB | 58 kB |
| 400 regions | 11,044 | 5,380 | 0.48 MB | 3.6 kB |

We considered two smaller forms and built neither. Sending the region's lines themselves would give
away every bus's net injection. Guarding only the lines that are nearly full would be unsafe, because
an absence can last while flows drift far.

Guards do reveal each guarded line's limit, how it depends on the boundary, and its flow in that
dispatch. Someone who knows the topology can infer much of the region's net injections from that,
though not its offers. A region with hundreds of boundary buses around one large meshed interior
leaves megabytes.

## Held outputs pin lines at their limits

A dispatch meets a limit only within the stopping rule. If held outputs alone set that flow, the next
interval is infeasible by a few watts, and would be refused with a perfectly good proof. It took three
tries, on random grids in which a different third of the regions is absent in turn:

1. While anyone is absent, every limit gives way by 1 kW, and a guard forgives the overload that it
   was left with. This failed at seed 13. The optimiser uses all the slack, the stand-in inherits it
   and adds more, and when that region returns, its neighbour's held outputs pin the line too high.
2. A stand-in records the slack of the dispatch that it came from, and an interval allows 250 W more
   than any of its stand-ins had. This failed at seed 22, by 1 W: an island whose present generators
   were all at their limits.
3. Islands get a tenth of the same slack. 3,000 seeds passed, with seven turns each.

The slack is 0 with nobody absent and 250 W for any one absence, however long. It grows only along a
chain of overlapping absences, and stops at 5 kW, half of what a right answer allows. The steps
[become fine ones](../bugs/network/long-chain-of-absences.md) before that, so a chain may be 200,000 long.
