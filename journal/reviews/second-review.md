# A second review: bids and penalty prices

Someone who had written none of it attacked the optimiser with one region's key. The tests are in
`internal/power/admm/wild_test.go`, and each failed before its fix.

## What was found

1. **An honest leader could be named.** It judged its update by the flows that the auction had last
   measured. Both tries at an auction share one budget, so the second can run out before it has measured
   any. Flows of zero then passed, while a witness worked out the true ones and found a contradiction.
   We showed this with a small budget, and did not build a report that uses up the real one. Measuring
   once more at the end of the auction would have mended this case. Instead the leader now reads its own
   update back with the witnesses' code, which mends every case of the kind.
2. **One region could stop the pool with ordinary figures.** It is the only path between two parts of
   the grid, and says that 100,000 MW cross a line of 0.1 MW a radian. The angles beyond it are then too
   large to balance without fine parts. The central solve failed, and no figure was unusual enough to
   leave the region out. With a weaker line it could also say `Huge`, get a dispatch, and go away, which
   stopped every later interval.

   We first gave the central solve fine parts only while a region is absent. That missed the region that
   stays. Now it always has them. A central solve of 9,000 buses in 40 regions takes 0.25 s in place of
   0.16 s, and one of 10,000 in 400 takes 0.41 s in place of 0.19 s (four cores of a busy machine).
3. **An update could understate its error.** With a breaker in one region, the leader measured the error
   with fine parts that the other regions are not sent. Behind a weak line it stated 1e-13 MW where there
   were 1e-4, and all regions settled on a dispatch whose borders failed. That was one of 2,466 random
   pools with a wild region absent. The leader now drops those parts before it measures.
4. **A witness could doubt an honest request for plain rounds.** Cached shift factors had been rounded
   with fine parts or without, as earlier reports had asked. So a witness cleared a market that its leader
   could not, which costs the leader its turn. That was two of 1,000 series of wild reports. The cache now
   tells the two kinds apart.
5. **One flag could stop a pool that had a region which had never signed.** That region's stand-in has no
   buses. If any report said `Huge`, every slice had to have fine parts, so no update fitted, and the
   leader's request to fall back was judged a lie. An empty slice now needs none.

## What held

There was no panic, hang or contradiction in 2,000 series of 20 valid but wild reports, under each
method. Nor did 2,000 markets with wild curves and loads stop the pool. The fuzzers of the optimiser's
messages now start from bids, a shortage, an overload and a central solve. They ran for a minute each.

## A stall that the simulator found afterwards

In seed 513267 of the mixed faults, the pool stopped for good. Two replicas had fetched the dispatch in
force as a record, and only the third, which had deserted, held its stand-ins. The agents were then locked
on a dispatch that one of the two lacked. We guessed that it could not get that content. In fact it never
asked: both searches shared one timer, and the hopeless one came first in every step. A replica now
collects all that it lacks, and asks each peer in turn for the lot. A timer for each search would also
have mended this seed, but the search for a locked dispatch and that for a settled one could have
starved each other in the same way.

## What remains

A region that makes huge angles without saying `Huge` still drives the pool to a central solve in every
interval, as one that churns can. That costs time and privacy, but not the dispatch.

## A locked dispatch that no replica holds

Two of about 100,000 simulated runs halted for ever (`MixedFaults` 518282 and 520757). In both, the agents had
confirmed a dispatch, and then every replica that stored it lost its disk. Both also had amendments, which we
suspected first, wrongly: a replica could get a dispatch only from another replica.

Letting all the replicas refuse such an interval would be shorter, but is unsafe. They may have saved the dispatch,
shown it to a client and forgotten. So each agent now keeps its piece of what it has sealed, and a replica rebuilds the
dispatch from those (`coordinator/rebuild.go`). Both seeds pass.

At first the pieces were in memory only. `MixedFaults` 605540 then halted: everyone lost power just after the lock, and
two replicas' disks were harmed afterwards. Now an agent stores its piece (`agent/pieces.go`). Storing it with the lock
would be too late, since a quorum can lock without an agent whose piece is needed. So it goes into the write that
precedes the agent's signature on the final round. That adds bytes, once for each dispatch, but no sync. SECURITY.md
lists the cases that still halt.

## A restarted replica that could not date the interval

In `check/run --seeds 703` half of the agents were dead, so a refusal needed every replica, and one was down. When it came
back it would not sign. On demand, a replica dates an interval from the word of a third of the agents. Of the four that were
left, two had restarted and had only just opened it, so the replica took a 38 s old interval for new. Now a witness whose
signature on a refusal brings no certificate shows it to all the replicas. One that sees a majority's signatures on a refusal for time
adds its own, since one of those is honest. A pool with a schedule needs none of this. If too many replicas have
restarted to leave such a majority, the refusal still waits for their own clocks.

Two other seeds are not mended:

- **723.** An interval with no dispatch was rightly refused, but every replica restarted just then, and two more agents were
  paused. The new leader had solved nothing and, we infer, missed eight regions. It gave the reason "too few agents or replicas were up".
  That names no region, and so the checker cannot excuse the refusal.
- **715.** With a 20 s deadline, one agent's disk filled and the pool waited out its patience. Plain rounds had not ended
  when the pool began to hurry, and an honest region whose link was 1 s slow was left out. The remedy is a longer deadline.

## Bugs that are still open

**A large proof holds up a replica that is catching up.** To replay it, run
`go test ./internal/lab/sim -run RiggedBids -seeds 503402`. An agent sends 8,192 bids, and the proof against it is that
report, 321 kB. Replicas have lines of 100 kB/s. One restarts, and has not caught up after the 5 s that the referee allows.

We first blamed the fetcher, which asks the next peer after 2 s, so that the answers share the line. That is only a part:

| change | caught up in 5 s |
| --- | --- |
| The waits double once every peer has been asked. | no |
| Only one request is ever sent. | no |
| A peer that is behind is sent no proofs, since its records hold them. | no |
| That, and a replica that convicts does not send the proof unasked. | no |

The trace shows the rest. The two running replicas convict within 75 ms of each other, and each sends the other the
proof, which takes about half of the line on which the record must leave. Each also owes the restarted replica the
proof, in a lane ahead of the record, which holds the same proof again. So we kept none of these changes. The likely cure is
for records and statuses to name a large proof by its digest, and for a replica to fetch it once, after its history.

**A runaway price widens the tolerance for bids.** In `RiggedBids` 612009 and 612038 the true update prices a pocket at $100,000,
and the lie at $3,000,000. The last digits of that peak, which every bid is allowed, are then worth more than what separates
two equal offers, and 0.7 to 0.9 MW move between them. One such round is certified, and in the other nobody is named. Neither
is a final round. Tying the tolerance to the bid's own price mended the seeds in which the true prices were ordinary. The rest
needs a fixed rule for prices that are not unique.

**An equivocation can go unproven if every replica crashes.** In `check/run --seeds 602`, when the timing falls so, the
leader equivocates in the final round just as all five replicas are killed. The agents' shares, which show both
headers, die with them. After the restart a new round reaches the agents before any replica asks for the old shares.
Nothing is saved from the forged round. An agent could show its last header again to each replica that has restarted.
