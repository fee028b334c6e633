package market

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// A Network is the grid as the coordinator sees it: the regions' equivalents,
// joined by the ties. Its buses are all the boundary buses, region by region.
type Network struct {
	Equivalents []*model.Equivalent
	Start       []int // of each region's buses, and one past the last
	Edges       []sparse.Edge
	regions     sparse.Runs // of the edges; the ties follow
	Ties        []Tie       // those in service
	ShiftMW     []float64   // the transfers by which phase-shifting ties act
	Stiffness   []float64   // see StiffnessOf
	breakers    bool        // some equivalent is stiff
	Island      []int       // of each bus
	Roots       []int       // each island's first bus, whose angle is zero

	Factor *sparse.Factor // made on first need; a check has none, unless there are capacitors

	unfactored    error // why there is no Factor
	magnification *Magnification
	probed        []sparse.Vector // see probes
	pieces        func() *pieces
}

// A Tie is one that is in service, as both its ends describe it.
type Tie struct {
	grid.Branch
	Terms []model.Term
	Ends  [2]listedAt
}

// A listedAt is where one of the two equivalents lists a tie.
type listedAt struct{ Input, Index int }

// NewNetwork joins the inputs' equivalents. It fails if the two ends of a tie disagree.
func NewNetwork(in []model.Input) (*Network, error) {
	n := &Network{Start: []int{0}}
	for i := range in {
		e, start := in[i].Ward(), n.Start[i]
		for _, l := range e.Links {
			n.Edges = append(n.Edges, sparse.Edge{From: start + l.From, To: start + l.To, Weight: l.Weight})
		}
		n.regions, n.breakers = append(n.regions, len(n.Edges)), n.breakers || e.Stiff()
		n.Equivalents, n.Start = append(n.Equivalents, e), append(n.Start, start+len(e.Buses))
	}
	n.ShiftMW = make([]float64, n.Start[len(in)])
	for i, e := range n.Equivalents {
		for index := range e.Ties {
			if err := n.addTie(i, index); err != nil {
				return nil, err
			}
		}
	}
	n.Stiffness = model.StiffnessOf(n.Edges, len(n.ShiftMW))
	n.Island, n.Roots = sparse.Pieces(n.Edges, len(n.ShiftMW))
	n.pieces = sync.OnceValue(n.numberPieces)
	return n, nil
}

// addTie adds a tie that region i lists, if it is the first of the two to do so.
func (n *Network) addTie(i, index int) error {
	e := n.Equivalents[i]
	own := &e.Ties[index]
	j, ok := slices.BinarySearchFunc(n.Equivalents, own.Neighbour, func(e *model.Equivalent, id int) int { return e.Region - id })
	if !ok || j < i {
		return nil
	}
	other := n.Equivalents[j]
	farIndex, ok := model.FindTie(other.Ties, own.ID)
	if !ok {
		return nil
	}
	branch, err := model.JoinTie(e.Region, own, other.Region, &other.Ties[farIndex])
	if err != nil || !branch.InService {
		return err
	}
	near, nearIsFrom := model.OwnEnd(e.Buses, own)
	far, farIsFrom := model.OwnEnd(other.Buses, &other.Ties[farIndex])
	if nearIsFrom == farIsFrom {
		return &model.Failure{Cause: fmt.Sprintf("two regions claim the same end of tie %d", own.ID), Suspects: []int{e.Region, other.Region}}
	}
	from, to := n.Start[i]+near, n.Start[j]+far
	if farIsFrom {
		from, to = to, from
	}
	n.Edges = append(n.Edges, sparse.Edge{From: from, To: to, Weight: branch.MWPerRad})
	n.ShiftMW[from] -= branch.ShiftMW
	n.ShiftMW[to] += branch.ShiftMW
	n.Ties = append(n.Ties, Tie{branch, []model.Term{{from, branch.MWPerRad}, {to, -branch.MWPerRad}},
		[2]listedAt{{i, index}, {j, farIndex}}})
	return nil
}

// Describes reports whether n is still the network of the inputs.
func (n *Network) Describes(in []model.Input) bool {
	if len(in) != len(n.Equivalents) {
		return false
	}
	for i, old := range n.Equivalents {
		e := in[i].Ward()
		if e != old && !e.Equal(old) {
			return false
		}
		n.Equivalents[i] = e // so that the next comparison is quick
	}
	return true
}

// Owner returns the input that a bus belongs to.
func (n *Network) Owner(bus int) int {
	next, _ := slices.BinarySearch(n.Start, bus+1)
	return next - 1
}

// BusID returns the case's own number for a bus.
func (n *Network) BusID(bus int) int {
	i := n.Owner(bus)
	return n.Equivalents[i].Buses[bus-n.Start[i]]
}

// Factorise grounds each island at its root.
func (n *Network) Factorise() error {
	if n.Factor == nil && n.unfactored == nil {
		n.unfactored = n.factorise()
	}
	return n.unfactored
}

func (n *Network) factorise() error {
	keep := make([]bool, len(n.Island))
	for _, root := range n.Roots {
		keep[root] = true
	}
	f, err := sparse.Eliminate(n.Edges, keep)
	if cancels, ok := errors.AsType[sparse.Cancels](err); ok {
		cause := fmt.Sprintf("the reactances around bus %d cancel, so its angle is undefined", n.BusID(cancels.Node))
		return &model.Failure{Cause: cause, Suspects: []int{n.Equivalents[n.Owner(cancels.Node)].Region}}
	}
	if err != nil {
		densest := slices.MaxFunc(n.Equivalents, func(a, b *model.Equivalent) int { return len(a.Links) - len(b.Links) })
		return &model.Failure{Cause: err.Error(), Suspects: []int{densest.Region}}
	}
	n.Factor = f
	return nil
}

// TieRatesMW gives each tie's emergency rating, by its number.
func TieRatesMW(n *Network, in []model.Input) func(tie int) float64 {
	ratesMW := make(map[int]float64, len(n.Ties))
	for i := range n.Ties {
		ratesMW[n.Ties[i].ID] = tieRating(in, &n.Ties[i]).EmergencyMW
	}
	return func(tie int) float64 { return ratesMW[tie] }
}

// tieRating returns what holds for one of the network's ties.
func tieRating(in []model.Input, t *Tie) model.Rating {
	a, b := t.Ends[0], t.Ends[1]
	return in[a.Input].Ratings().Ties[a.Index].Lower(in[b.Input].Ratings().Ties[b.Index])
}

// RatedOnlyAtTo is model.RatedOnlyAtTo for one of the market's ties.
func (m *Problem) RatedOnlyAtTo(t *Tie) bool {
	var ratings [2]model.Rating
	for _, end := range t.Ends {
		ratings[m.SideOf(t, end.Input)] = m.In[end.Input].Ratings().Ties[end.Index]
	}
	return model.RatedOnlyAtTo(ratings[0], ratings[1])
}
