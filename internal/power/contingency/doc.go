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
//   - A region screens its lines against the loss of its own lines, and lists the fullest
//     pairs in the [Note] that goes with each report.
//   - The replicas screen every other pair, from each region's sheet of [Line]s and the local flows in its notes.
//
// Nobody has to trust the replicas. At the seal, each region's branches are checked against every outage in the pool,
// by its agent or by its auditors. Far outages are ruled out by a bound, so its [Brief] need show only a few.
//
// A named contingency loses several branches, and perhaps units. It is worked out from the regions' [Part]s.
// The replicas screen every line against it, and a brief's [Docket] lets each region do the same for its own.
//
// # The check
//
// An auditor of the seal reads these, in order:
//
//   - The network: skeleton.go, trails.go, branch.go, patch.go, view.go and pair.go.
//   - A region's own pairs: inside.go, survey.go, factors.go and own.go, and held.go if it is absent.
//   - Other single outages: reach.go, brief.go, audit.go, audit_check.go and audit_shown.go.
//   - Those of a wide region that come out far from the reader: sides.go and perils.go.
//   - A named contingency: part.go, fault.go, graph.go, trip.go and event.go. If it loses units, also pickup.go,
//     fleet.go and levers.go. If it opens a breaker, also tame_trip.go, lift.go and wide_trip.go.
//   - The check of those: docket.go, docket_open.go, docket_census.go, docket_check.go, exposure.go, search.go and shortlist.go.
//
// # The replicas' search
//
// The files whose names begin with screen hold the [Screener], and all that it keeps from one round or network to the next.
// No other file uses any of that, so an auditor of the seal may skip them. A replica also makes each region's check for
// itself, and lends it those figures only through aide.go.
package contingency
