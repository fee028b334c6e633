# A line that was nearly a bridge had an honest neighbour left out

**How it showed.** A region stated 9 GW on a short line, round which there was only a weak way. Its neighbour declined the seal, and was left out.

**Found by.** The review of 582b9f50.

**Cause.** Replicas and agents worked out that outage's factors in different orders, and its gain magnified the difference. No replica ran the audit that an agent would, so any such difference cost an honest region its place.

**Fix.** An outage with a gain of over 1,000 is measured with fine parts, as a breaker's is. The leader and each witness also run every region's audit before a dispatch, with less tolerance. If one fails, the rounds go on to the central solve, which holds each region to its disclosed data. That first made each replica open every breaker again for each region that was shown it: with 1,525 breakers in one region of Westmark, the audits took 18 s on three cores. They now share the screener's openings, and take 0.4 s.

**Test.** `TestALineThatIsNearlyABridgeCannotHaveANeighbourLeftOut` and `TestARegionThatFailsItsOwnAuditCannotStopThePool` in `internal/lab/sim`, and `TestAReplicaOpensABreakerOnceForAllItsAudits` in `internal/power/contingency`.

**Cost.** The audits take 40 ms of one core on Westmark, and 85 ms with 400 regions. A region that fails its own on purpose can force a central solve, as one that never converges always could.
