package explain

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// edgesWithout returns the network's, less those of some branches.
func (n *network) edgesWithout(branches []int) (edges []sparse.Edge) {
	for branch, e := range n.edges {
		if !slices.Contains(branches, branch) {
			edges = append(edges, e)
		}
	}
	return edges
}

// openedBy lists the branches that a named contingency opens.
func (n *network) openedBy(named grid.NamedContingency) (opened []int) {
	var members []int
	for _, id := range named.Branches {
		if branch, inService := n.branchAt[id]; inService {
			members = append(members, branch)
		}
	}
	piece, firsts := sparse.Pieces(n.edgesWithout(members), len(n.idle))
	g := contingency.Graph{Busy: make([]bool, len(firsts))}
	idle := slices.Clone(n.idle)
	for _, lead := range n.leadsOf(named) {
		idle[n.edges[lead].From] = true
	}
	for bus := range idle {
		g.Busy[piece[bus]] = g.Busy[piece[bus]] || !idle[bus]
	}
	for _, branch := range members {
		g.Ends = append(g.Ends, [2]int{piece[n.edges[branch].From], piece[n.edges[branch].To]})
	}
	places, _ := g.Open()
	for _, at := range places {
		opened = append(opened, members[at])
	}
	return opened
}

// leadsOf lists those of the units that a named contingency loses.
func (n *network) leadsOf(named grid.NamedContingency) (leads []int) {
	for _, gen := range named.Gens {
		if lead, found := n.branchAt[grid.Lead(gen)]; found && !n.idle[n.edges[lead].From] {
			leads = append(leads, lead)
		}
	}
	return leads
}

// pickup is how the buses' injections change for each MW of one of some units that are lost together.
func (n *network) pickup(lead int, leads []int) []float64 {
	mw, bus := slices.Clone(n.capacityMW), n.edges[lead].From
	for _, other := range leads {
		mw[n.edges[other].From] = 0
	}
	survivingMW := 0.0
	for at := range mw {
		if n.island[at] != n.island[bus] {
			mw[at] = 0
		}
		survivingMW += mw[at]
	}
	for at := range mw {
		mw[at] /= survivingMW
	}
	mw[bus] = -1
	return mw
}

// addNamed gives some limits, each of which has its own branch for a term, those of the branches and leads that a named contingency loses.
func (s *study) addNamed(named grid.NamedContingency, limits []int) error {
	opened := s.openedBy(named)
	rest, err := sparse.Ground(s.edgesWithout(opened), len(s.idle))
	if err != nil {
		return err
	}
	leads := s.leadsOf(named)
	for at, lost := range slices.Concat(opened, leads) {
		angles := sparse.NewVector(make([]float64, len(s.idle)), s.stiff)
		if at < len(opened) {
			angles.Coarse[s.edges[lost].From], angles.Coarse[s.edges[lost].To] = 1, -1
		} else {
			copy(angles.Coarse, s.pickup(lost, leads))
		}
		angles.Solve(rest, sparse.Vector{})
		for _, i := range limits {
			l := &s.limits[i]
			l.terms = append(l.terms, term{lost, s.drivenMW(l.terms[0].branch, angles)})
		}
	}
	return nil
}
