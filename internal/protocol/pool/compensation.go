package pool

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// A loop that capacitors all but cancel can need more digits than a dispatch has. Its interval is then refused, and whoever tuned
// the loop need only stay away. So a pool keeps capacitors from cancelling more than MostCompensation of any loop's reactance.
//
// Nobody knows the whole network, so each region answers for its own share: its lines, half of each ordinary tie, and all of each
// compensated tie that it has pledged. It joins the ties' far ends, as if the rest of the pool had no reactance. A loop of the
// pool is one such loop in each region that it crosses, so it keeps the bound if they all do. No region's share depends on
// another's lines, and it only gains when a branch opens or a reactance rises.

// MostCompensation is a share of a loop's reactance.
const MostCompensation = 0.75

// A Pledge says that a region keeps to MostCompensation. One that has no capacitor, and answers for none on a tie, needs none.
type Pledge struct {
	Ties []int `json:"ties,omitempty"` // ascending: those of negative reactance that the region's lines make up for
}

// ErrOvercompensated is for a network that breaks its region's pledge.
var ErrOvercompensated = fmt.Errorf("capacitors cancel over %.0f%% of a loop's reactance, which the region's enrolment rules out", 100*MostCompensation)

// PledgeOf returns all that a region can pledge with every branch closed, or nil.
func PledgeOf(r *grid.Region) *Pledge {
	r = withStrongerCapacitors(r)
	t := TerritoryOf(r)
	if t.Capacitors && !t.keepsBound(r.Lines, nil) {
		return nil
	}
	var ties []int
	for _, tie := range t.Ties {
		if tie.MWPerRad < 0 && t.keepsBound(r.Lines, append(ties, tie.Branch)) {
			ties = append(ties, tie.Branch)
		}
	}
	if !t.Capacitors && len(ties) == 0 {
		return nil
	}
	return &Pledge{ties}
}

// withStrongerCapacitors leaves a pledge room for the checks of it, which each round in their own way.
func withStrongerCapacitors(r *grid.Region) *grid.Region {
	strengthen := func(b *grid.Branch) { b.MWPerRad = max(b.MWPerRad, (1-1e-6)*b.MWPerRad) }
	r = r.Clone()
	for i := range r.Lines {
		strengthen(&r.Lines[i])
	}
	for i := range r.Ties {
		strengthen(&r.Ties[i].Branch)
	}
	return r
}

// heldTo returns the pledge that a member must keep, or nil. A region that has enrolled no capacitor may hide none.
func (r *Roster) heldTo(m *Member) *Pledge {
	if m.Pledge == nil && !m.Territory.Capacitors && r.Format >= 4 {
		return new(Pledge)
	}
	return m.Pledge
}

// CheckCompensation sees that a member's lines keep its pledge. Only those in service count.
func (r *Roster) CheckCompensation(region int, lines []grid.Branch) error {
	m := r.Member(Agent(region))
	p := r.heldTo(m)
	if p == nil || len(p.Ties) == 0 && !slices.ContainsFunc(lines, isCapacitor) {
		return nil
	}
	lines = slices.DeleteFunc(slices.Clone(lines), func(l grid.Branch) bool { return !l.InService })
	if !m.Territory.keepsBound(lines, p.Ties) {
		return ErrOvercompensated
	}
	return nil
}

// CheckCompensatedLinks is what a valid equivalent can show of CheckCompensation, for the loops that have a tie.
// Links are net of their capacitors, so the margin that the bound leaves is taken from the ties.
func (r *Roster) CheckCompensatedLinks(e *model.Equivalent) error {
	m := r.Member(Agent(e.Region))
	t, p := &m.Territory, m.Pledge // a capacitor that is not enrolled, but shows in a link, convicts its region
	if p == nil || negatives(e.Links)+len(p.Ties) == 0 {
		return nil
	}
	var links []sparse.Edge
	for _, l := range e.Links {
		links = append(links, t.edge(e.Buses[l.From], e.Buses[l.To], MostCompensation*l.Weight))
	}
	if own, _ := t.negativePivots(links); !t.positiveLoops(links, own, p.Ties) {
		return ErrOvercompensated
	}
	return nil
}

// keepsBound takes some of the territory's lines, and the compensated ties that they are to make up for.
func (t *Territory) keepsBound(lines []grid.Branch, pledged []int) bool {
	var edges []sparse.Edge
	for _, l := range lines {
		if l.MWPerRad != 0 && !grid.IsLead(l.ID) {
			edges = append(edges, t.edge(l.From, l.To, atTheBound(l.MWPerRad)))
		}
	}
	return t.positiveLoops(edges, negatives(edges), pledged)
}

func isCapacitor(b grid.Branch) bool { return b.MWPerRad < 0 }

// atTheBound takes a branch's weight. It makes a capacitor so much stronger that a loop at the bound would just cancel.
func atTheBound(mwPerRad float64) float64 { return max(mwPerRad, MostCompensation*mwPerRad) }

// positiveLoops adds the territory's share of its ties to some edges, and reports whether the loops then have positive reactances.
// That is so if the pivots have a negative one for each pledged tie, besides the edges' own.
func (t *Territory) positiveLoops(edges []sparse.Edge, own int, pledged []int) bool {
	for _, tie := range t.Ties {
		mwPerRad := 2 * tie.MWPerRad
		if _, answers := slices.BinarySearch(pledged, tie.Branch); answers {
			mwPerRad = atTheBound(tie.MWPerRad)
		} else if tie.MWPerRad <= 0 { // the far end answers for it
			mwPerRad = grid.BreakerMWPerRad
		}
		edges = append(edges, t.edge(tie.From, tie.To, mwPerRad))
	}
	count, ok := t.negativePivots(edges)
	return ok && count == own+len(pledged)
}

func (t *Territory) negativePivots(edges []sparse.Edge) (int, bool) {
	return sparse.NegativePivots(edges, len(t.Buses)+1, interior.OrdinaryWork(len(t.Lines)+len(edges)))
}

// edge numbers the territory's buses in order. All others are one node, which is the last.
func (t *Territory) edge(from, to int, mwPerRad float64) sparse.Edge {
	node := func(bus int) int {
		if at, own := slices.BinarySearch(t.Buses, bus); own {
			return at
		}
		return len(t.Buses)
	}
	return sparse.Edge{From: node(from), To: node(to), Weight: mwPerRad}
}

func negatives(edges []sparse.Edge) (count int) {
	for _, e := range edges {
		if e.Weight < 0 {
			count++
		}
	}
	return count
}

// checkPledges sees that each is one which its member could keep.
func (r *Roster) checkPledges() error {
	for _, m := range slices.Concat(r.Replicas, r.Agents) {
		if m.Pledge == nil {
			continue
		}
		if r.Format < 4 {
			return fmt.Errorf("%s pledges to bound its compensation, for which format %d has no room: "+
				"switch the format first, or have it enrol with --no-pledge", m.Party, r.Format)
		}
		ordinary := func(branch int) bool {
			tie, _ := m.Territory.tie(branch)
			return tie.MWPerRad >= 0
		}
		if !model.Ascending(m.Pledge.Ties, func(id int) int { return id }) || slices.ContainsFunc(m.Pledge.Ties, ordinary) {
			return fmt.Errorf("%s may pledge only its own ties of negative reactance, in rising order", m.Party)
		}
	}
	return nil
}

// Unbounded names each region and tie whose capacitors are under no pledge.
func (r *Roster) Unbounded() (names []string) {
	for _, m := range r.Agents {
		if m.Territory.Capacitors && m.Pledge == nil {
			names = append(names, fmt.Sprintf("region %d", m.Party.ID))
		}
		for _, tie := range m.Territory.Ties {
			far := r.Member(Agent(tie.Neighbour))
			if tie.MWPerRad >= 0 || far == nil || tie.Neighbour < m.Party.ID {
				continue
			}
			if !m.pledges(tie) && !far.pledges(tie) {
				names = append(names, fmt.Sprintf("tie %d", tie.Branch))
			}
		}
	}
	return names
}

func (m *Member) pledges(tie Tie) bool {
	if m.Pledge == nil {
		return false
	}
	_, found := slices.BinarySearch(m.Pledge.Ties, tie.Branch)
	return found
}

func (p *Pledge) Code(c *wire.Coder) { wire.Each(c, &p.Ties, maxEquipment, wire.Uint[int]) }
