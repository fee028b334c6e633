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
	for bus, idle := range n.idle {
		g.Busy[piece[bus]] = g.Busy[piece[bus]] || !idle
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

// addNamed gives some limits, each of which has its own branch for a term, those of the branches that a named contingency opens.
func (s *study) addNamed(named grid.NamedContingency, limits []int) error {
	opened := s.openedBy(named)
	rest, err := sparse.Ground(s.edgesWithout(opened), len(s.idle))
	if err != nil {
		return err
	}
	for _, lost := range opened {
		angles := sparse.NewVector(make([]float64, len(s.idle)), s.stiff)
		angles.Coarse[s.edges[lost].From], angles.Coarse[s.edges[lost].To] = 1, -1
		angles.Solve(rest, sparse.Vector{})
		for _, i := range limits {
			l := &s.limits[i]
			l.terms = append(l.terms, term{lost, s.drivenMW(l.terms[0].branch, angles)})
		}
	}
	return nil
}
