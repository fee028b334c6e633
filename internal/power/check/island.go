package check

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// A node is a piece of one region's equivalent, as its island's tree has it.
type node struct {
	bus       int // its first, as an index into the equivalent's
	parents   int // edges that lead up from it, of which the root has none
	up        model.IslandTie
	SurplusMW float64 // its own injections, and all below it
	sizeMW    float64 // the sum of those terms' sizes
}

// NodesOf adds up each piece of an equivalent.
func NodesOf(list model.IslandTies, e *model.Equivalent, injectionsMW []float64) (piece []int, nodes []node) {
	piece, first := e.Pieces()
	nodes = make([]node, len(first))
	for k, bus := range first {
		nodes[k].bus = bus
	}
	for bus, mw := range injectionsMW {
		nodes[piece[bus]].add(mw)
	}
	for i, t := range list {
		bus, isFrom := model.OwnEnd(e.Buses, &e.Ties[i])
		switch n := &nodes[piece[bus]]; {
		case t.Depth == 0:
		case t.FromBelow == isFrom:
			n.parents, n.up = n.parents+1, t
		default:
			n.add(t.SurplusMW)
		}
	}
	return piece, nodes
}

func (n *node) add(mw float64) { n.SurplusMW, n.sizeMW = n.SurplusMW+mw, n.sizeMW+math.Abs(mw) }

// Trees checks a region's share of the trees, and returns the nodes that are roots.
//
// Every piece but a root has one edge to a piece that is less deep, so going up always ends at a root. All
// the ties of an island name the same root, so it has only one.
func Trees(list model.IslandTies, e *model.Equivalent, injectionsMW []float64, toleranceMW float64, k ToleranceFactor) (roots []node, err error) {
	if len(injectionsMW) != len(e.Buses) || !list.Valid(len(e.Ties)) {
		return nil, errors.New("its injections and its islands' trees are not for its buses and ties")
	}
	piece, nodes := NodesOf(list, e, injectionsMW)
	for i := range nodes {
		n := &nodes[i]
		if n.parents == 0 {
			n.up.RootRegion, n.up.RootBus = e.Region, e.Buses[n.bus]
			roots = append(roots, *n)
			continue
		}
		rootIsEarlier := n.up.RootRegion < e.Region || n.up.RootRegion == e.Region && n.up.RootBus < e.Buses[n.bus]
		if n.parents > 1 || !rootIsEarlier {
			return nil, fmt.Errorf("bus %d has no one way to the first bus of its island", e.Buses[n.bus])
		}
		if !dense.Within(k*(toleranceMW+summedShare*n.sizeMW), n.SurplusMW-n.up.SurplusMW) {
			return nil, fmt.Errorf("the injections at and below bus %d do not add up to what its island was told", e.Buses[n.bus])
		}
	}
	for i, t := range list {
		bus, isFrom := model.OwnEnd(e.Buses, &e.Ties[i])
		up := nodes[piece[bus]].up
		sameRoot := t.RootRegion == up.RootRegion && t.RootBus == up.RootBus
		leadsDown := t.Depth != 0 && t.FromBelow != isFrom
		if t != (model.IslandTie{}) && (!sameRoot || leadsDown && t.Depth != up.Depth+1) {
			return nil, fmt.Errorf("tie %d is out of place in its island's tree", e.Ties[i].ID)
		}
	}
	return roots, nil
}

// summedToleranceMW is how closely a region's injections are added up. An ADMM report's supply is the
// small difference of large terms, so it is allowed the stopping rule. r is nil for an absent region.
func summedToleranceMW(r *model.Report) float64 {
	if r != nil && len(r.Slopes) > 0 {
		return model.ConvergedMismatchMW
	}
	return SummedMW
}

// Islands checks a region's share of the trees, and the balance of each island whose root it holds.
func Islands(b *model.Boundary, e *model.Equivalent, injectionsMW []float64, toleranceMW float64, k ToleranceFactor) error {
	if err := islandsBalance(b, e, injectionsMW, toleranceMW, k); err != nil {
		return err
	}
	return Supplies(b.Islands, e, b.Ratings.Supplies.WithLinks(e, b.HVDC))
}

func islandsBalance(b *model.Boundary, e *model.Equivalent, injectionsMW []float64, toleranceMW float64, k ToleranceFactor) error {
	roots, err := Trees(b.Islands, e, b.HVDC.AddMW(e.Buses, slices.Clone(injectionsMW)), toleranceMW, k)
	for _, root := range roots {
		bound := model.IslandRelaxationMW(b.RelaxationMW)
		if !dense.Within(k*(signedMismatchMW+summedShare*root.sizeMW), model.BreachMW(root.SurplusMW, -bound, bound, -b.Prices[root.bus])) {
			err = errors.Join(err, fmt.Errorf("the island of bus %d is out of balance by %.3g MW, which is not the relaxation that its price calls for", b.Buses[root.bus], root.SurplusMW))
		}
	}
	return err
}

// IslandsSummed reports whether an update that fits has trees that every region will accept, if it may be the last.
func IslandsSummed(m *market.Problem, u *model.Update) bool {
	if len(u.Slices) == 0 || !u.Slices[0].Closing || u.Slices[0].ErrorMW > model.ConvergedMismatchMW {
		return true
	}
	placed := 0 // ends of ties that name a root
	for i, e := range m.Equivalents {
		s := &u.Slices[i]
		injectionsMW := s.HVDC.AddMW(e.Buses, slices.Clone(m.InjectionsMW(i, s)))
		if _, err := Trees(s.Islands, e, injectionsMW, summedToleranceMW(m.In[i].Report), FollowsTolerance); err != nil {
			return false
		}
		if checkBounds(s.Islands, e, m.BoundsMW(i, s.HVDC), m.RelaxationMW, FollowsTolerance) != nil {
			return false
		}
		if Supplies(s.Islands, e, m.In[i].Supplies().WithLinks(e, s.HVDC)) != nil {
			return false
		}
		for _, t := range s.Islands {
			if t != (model.IslandTie{}) {
				placed++
			}
		}
	}
	return placed == 2*len(m.Ties) && !slices.ContainsFunc(m.Ties, func(t market.Tie) bool {
		a, b := u.Slices[t.Ends[0].Input].Islands.At(t.Ends[0].Index), u.Slices[t.Ends[1].Input].Islands.At(t.Ends[1].Index)
		return a != b || a == model.IslandTie{} || a.RatedOnlyAtTo != m.RatedOnlyAtTo(&t)
	})
}

// checkBounds checks a region's share of that sum. If held exchanges gave way by the island's relaxation less
// than they should, every unit would be at its bound, and the price could be anything. Half that relaxation is left for rounding.
func checkBounds(list model.IslandTies, e *model.Equivalent, boundsMW []float64, relaxationMW float64, k ToleranceFactor) error {
	if boundsMW == nil {
		return nil
	}
	list = slices.Clone(list)
	for i := range list {
		list[i].SurplusMW = list[i].BoundMW
	}
	roots, err := Trees(list, e, boundsMW, SummedMW, k)
	for _, root := range roots {
		if !dense.Within(k*model.IslandRelaxationMW(relaxationMW)/2, root.SurplusMW) {
			return fmt.Errorf("in the island of bus %d, held exchanges give way by %.3g MW more or less than they must", e.Buses[root.bus], math.Abs(root.SurplusMW))
		}
	}
	return err
}
