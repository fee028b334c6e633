package coordinator

import (
	"fmt"

	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/protocol"
)

// needsEveryone reports whether the founders chose to begin together, and have yet to.
func (s *state) needsEveryone() bool {
	return s.it.roster.Settings.BeginTogether && s.chain.InForce() == nil
}

// holding says which of some absent regions keep their part of the dispatch in force.
func (s *state) holding(absent []int) *protocol.Holding {
	g, _ := protocol.NewHolding(s.pool, s.it.roster, s.chain.Head(), absent) // the chain takes no outcome of an unknown roster
	return g
}

// heldPart is an absent region's part as the last dispatch left it. protocol.Part.Hold
// makes that into its part of the next.
func (s *state) heldPart(g *protocol.Holding, region int) protocol.Part {
	part := protocol.Undispatched(region)
	if g.Keeps(region) {
		part = *s.chain.Part(region)
	}
	s.shelf.Gather([]protocol.Part{part}, s.it.reports.Result)
	return part
}

// absentFrom lists the regions that some inputs leave out.
func (s *state) absentFrom(inputs protocol.Inputs) (regions []int) {
	for position, in := range inputs {
		if in.Absent {
			regions = append(regions, s.it.roster.Region(position))
		}
	}
	return regions
}

// checkAbsent says why this replica cannot run a round without some regions.
func (s *state) checkAbsent(regions []int) error {
	if allowed := s.it.roster.MaxAbsent(); len(regions) > allowed {
		return fmt.Errorf("%d regions are absent, such as region %d, and the pool allows %d", len(regions), regions[0], allowed)
	}
	g := s.holding(regions)
	for _, region := range regions {
		if s.needsEveryone() {
			return fmt.Errorf("region %d is absent, and the pool has chosen to begin with every region", region)
		}
		if s.shelf.StandIn(s.heldPart(g, region).StandIn) == nil {
			return fmt.Errorf("region %d is absent, and its stand-in has not been found", region)
		}
	}
	return nil
}

// held shows that an absent region is kept as the dispatch in force left it. It
// reports false if the replica lacks the stand-in.
func (s *state) held(g *protocol.Holding, region int) (held protocol.Held, ok bool) {
	part := s.heldPart(g, region)
	standIn := s.shelf.StandIn(part.StandIn)
	if standIn == nil {
		return held, false
	}
	if held.StandIn = *standIn; g.Keeps(region) {
		held.Before, held.Path = part.Leaf(), s.chain.Path(region)
	}
	return held, true
}

// allHeld is held for each of some absent regions, as far as the replica has them.
func (s *state) allHeld(absent []int) (all []protocol.Held) {
	g := s.holding(absent)
	for _, region := range absent {
		if held, ok := s.held(g, region); ok {
			all = append(all, held)
		}
	}
	return all
}

// hold fills in an absent region's part of a draft.
func (l *leader) hold(d *protocol.Draft, g *protocol.Holding, position int, slice *admm.Slice) error {
	part := l.heldPart(g, l.it.roster.Region(position))
	boundary, err := l.shelf.StandIn(part.StandIn).Boundary(slice)
	if err != nil {
		return err
	}
	d.Parts[position], d.Boundaries[position] = part.Hold(boundary), *boundary
	return nil
}

// infeasibleReason words the refusal of an infeasible interval. Witnesses insist on
// these words, so the leader cannot blame another region.
func (s *state) infeasibleReason(inputs protocol.Inputs, cause *admm.Infeasible) string {
	return s.withoutRegions(s.absentFrom(inputs), cause.Error())
}

// withoutRegions begins a refusal's reason with the regions that were absent, if any.
func (s *state) withoutRegions(absent []int, reason string) string {
	var held, undispatched []int
	g := s.holding(absent)
	for _, region := range absent {
		if s.heldPart(g, region).Covered == 0 {
			undispatched = append(undispatched, region)
		} else {
			held = append(held, region)
		}
	}
	if len(held) > 0 {
		reason = fmt.Sprintf("with regions %s held at their last outputs, %s", listed(held), reason)
	}
	if len(undispatched) > 0 {
		reason = fmt.Sprintf("with the ties to undispatched regions %s open, %s", listed(undispatched), reason)
	}
	return reason
}

// listed names as many regions as leave room in a refusal for its cause.
func listed(regions []int) string {
	const mostNamed = 32
	if len(regions) > mostNamed {
		return fmt.Sprintf("%v and %d more", regions[:mostNamed], len(regions)-mostNamed)
	}
	return fmt.Sprint(regions)
}
