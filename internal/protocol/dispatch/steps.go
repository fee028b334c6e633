package dispatch

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
)

// While regions are held, limits give way by the fewest steps that leave every stand-in room. Each number of steps draws
// the limits' shares anew, so replicas that could take more would choose which of two full limits is priced.
//
// No agent sees every stand-in, and none need. Of two held regions, the one that was covered later needs more steps, since the
// other was held in that dispatch already. So an auditor whose stand-in needs fewer steps than the dispatch takes
// is shown a region that was covered later. The auditors of the latest can be shown none, and insist on its steps.
// A region with no boundary bus needs no steps, and so does not count.

// latestHeld returns the border of an absent region whose stand-in needs the most steps, if any needs one.
func (all *Inclusions) latestHeld(head *Head) (latest []Inclusion) {
	for _, o := range all.whole {
		if needsSteps(head, &o) && (latest == nil || o.Leaf.Covered > latest[0].Leaf.Covered) {
			latest = []Inclusion{o}
		}
	}
	for i := range latest {
		o := &latest[i]
		o.Interior, _ = interiorOf(&o.Boundary)
		o.Boundary, o.Exchanges = o.Boundary.Border(), nil
	}
	return latest
}

// needsSteps goes by a region's boundary values, which its own auditors hold to its stand-in.
func needsSteps(head *Head, o *Inclusion) bool {
	return !head.Covers(o.Leaf.Region) && len(o.Boundary.Buses) > 0
}

// checkSteps sees that limits give way no further than an audited region's stand-in needs, unless a later one is shown.
// A failure may be the fault of whoever sent the audit reply.
func checkSteps(r *pool.Roster, head *Head, audited *Inclusion, s *model.StandIn, later []Inclusion) error {
	relaxationMW := audited.Boundary.RelaxationMW
	explains := func(o Inclusion) bool {
		return o.Leaf.Boundary == o.boundaryDigest() && o.Leaf.In(r, head, o.Path) && needsSteps(head, &o) &&
			o.Boundary.RelaxationMW == relaxationMW && (o.Leaf.Covered > audited.Leaf.Covered || !needsSteps(head, audited))
	}
	if s.HasStepsToSpareAt(relaxationMW) && !slices.ContainsFunc(later, explains) {
		return errors.New("limits give way further than the stand-in needs, and no region that was held later is shown")
	}
	return nil
}
