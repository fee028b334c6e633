// Package contingency finds the limits that keep a dispatch secure against the loss of any one
// branch (N-1), though nobody knows the whole network. It has no I/O, clock or keys.
//
// After the loss of branch k, branch l carries flow[l] + LODF[l,k] * flow[k]. That is a [Pair].
// A pool has millions of pairs and tens that bind, so the work is in finding those.
//
// All parties hold the [Skeleton]: every region's Ward equivalent, joined by the ties. Let X be
// the inverse of its Laplacian, t[l] the flow that each boundary angle drives through l, and
// u[k] = t[k] / b[k] the way in which 1 MW sent along k comes out at the boundary. Then
//
//	gain[k]   = 1 / (1 - self[k] - t[k]' X u[k])
//	LODF[l,k] = (coupling[l,k] + t[l]' X u[k]) * gain[k]
//
// where coupling and self are the flows with the boundary's angles held. Coupling is zero
// unless both lines are inside one region. So the pairs divide in two:
//
//   - A region screens its lines against the loss of its own lines (own.go), and lists the fullest
//     pairs in the [Note] that goes with each report. It keeps no table of them: see factors.go and tally.go.
//   - The replicas screen every other pair (screener.go), from each region's sheet of [Line]s
//     and the local flows in its notes. They keep a list of the regions that are near to each line
//     (near.go), which outlasts a switching (switching.go).
//
// Nobody has to trust the replicas. At the seal, each region's branches are checked against
// every outage in the pool, by its agent or by its auditors (brief.go, audit.go). Far outages
// are ruled out by a bound, so only a few need to be shown.
//
// A named contingency loses several branches (named.go, graph.go), and perhaps units (pickup.go, fleet.go). The replicas work it
// out from the regions' [Part]s, and screen every line against it (faults.go). A brief's [Docket] lets each region do the same
// for its own lines (docket.go). Both search as exposure.go, search_home.go and search_units.go do. The reach rules out
// far contingencies that lose only branches, and levers.go those that lose units. See tame_trip.go and lift.go for those that open a breaker.
package contingency
