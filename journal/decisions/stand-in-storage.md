# Keeping what an absent region needs out of the ledger

## The problem

A dispatch may take 100 kB of disk. To check one, agents need their neighbours' boundary angles and
prices at full precision: about 4,000 buses at 400 regions, so 64 kB before any tie data. To hold an
absent region the pool needs its stand-in, which has a row for each of its limited lines. Neither
fits, and the stand-in cannot be made again once its region is gone.

## Decision

A region's leaf in the dispatch is three digests: its outputs, its boundary values and its stand-in.
The ledger keeps the outputs, and only the digests of the other two.

- Boundary values are needed only while the dispatch is checked. They travel in the final round.
- Stand-ins are kept for the dispatch in force and the one being sealed, in each replica's store,
  written when the dispatch is committed and so before the receipt. A replica that lacks one asks
  its peers by digest.
- Each agent signs its own leaf by itself (the *endorsement*). Our first sketch had the agent compare
  the leaf with what it remembered. A restarted agent remembers nothing, and would either have to
  decline a committed dispatch, which costs the interval, or accept a stand-in that is not its own,
  with which bad replicas could later call it absent and move its power.

## Who checks an absent region

The design has each agent check its own part, so that all signatures together prove the whole. An
absent region signs nothing, which leaves a hole: with every replica compromised, a coordinator
could draw any amount of power from it. Letting its neighbours check it is not enough, since they
may be absent or dishonest too. So **every** agent checks every absent region: that its leaf repeats
the last saved one, and that its stand-in balances and keeps its limits. Bytes then grow with
(absent regions) x (agents), but only in the final round of an interval that has absent regions.
