package admm

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A network is the grid as the coordinator sees it: the regions' equivalents,
// joined by the ties. Its buses are all the boundary buses, region by region.
type network struct {
	equivalents []*Equivalent
	start       []int // of each region's buses, and one past the last
	edges       []sparse.Edge
	ties        []tie     // those in service
	shiftMW     []float64 // the transfers by which phase-shifting ties act
	stiffness   []float64 // see stiffnessOf
	breakers    []bool    // by region: its equivalent is stiff
	island      []int     // of each bus
	roots       []int     // each island's first bus, whose angle is zero

	factor *sparse.Factor // made on first need; a check has none
}

type tie struct {
	grid.Branch
	terms []Term
	ends  [2]listedAt
}

// A listedAt is where one of the two equivalents lists a tie.
type listedAt struct{ input, position int }

func (in *Input) equivalent() *Equivalent {
	if in.StandIn != nil {
		return &in.StandIn.Equivalent
	}
	return in.Equivalent
}

func findTie(ties []grid.Tie, id int) (int, bool) {
	return slices.BinarySearchFunc(ties, id, func(t grid.Tie, id int) int { return t.ID - id })
}

// joinTie reconciles the two ends' accounts of a tie. Either end may open it or
// lower its ratings, as either could in the substation.
func joinTie(regionA int, a *grid.Tie, regionB int, b *grid.Tie) (grid.Branch, error) {
	joined := a.Branch
	joined.InService = a.InService && b.InService
	rating := ratingOf(&a.Branch).lower(ratingOf(&b.Branch))
	joined.LimitMW, joined.EmergencyMW = rating.LimitMW, rating.EmergencyMW
	if a.Neighbour != regionB || b.Neighbour != regionA || a.From != b.From || a.To != b.To ||
		joined.InService && (a.MWPerRad != b.MWPerRad || a.ShiftMW != b.ShiftMW) {
		return joined, &Failure{fmt.Sprintf("the two ends describe tie %d differently", a.ID), []int{regionA, regionB}}
	}
	return joined, nil
}

func newNetwork(in []Input) (*network, error) {
	n := &network{start: []int{0}}
	for i := range in {
		e, start := in[i].equivalent(), n.start[i]
		for _, l := range e.Links {
			n.edges = append(n.edges, sparse.Edge{From: start + l.From, To: start + l.To, Weight: l.Weight})
		}
		n.breakers = append(n.breakers, e.stiff())
		n.equivalents, n.start = append(n.equivalents, e), append(n.start, start+len(e.Buses))
	}
	n.shiftMW = make([]float64, n.start[len(in)])
	for i, e := range n.equivalents {
		for position := range e.Ties {
			if err := n.addTie(i, position); err != nil {
				return nil, err
			}
		}
	}
	n.stiffness = stiffnessOf(n.edges, len(n.shiftMW))
	n.island, n.roots = sparse.Pieces(n.edges, len(n.shiftMW))
	return n, nil
}

// addTie adds a tie that region i lists, if it is the first of the two to do so.
func (n *network) addTie(i, position int) error {
	e := n.equivalents[i]
	own := &e.Ties[position]
	j, ok := slices.BinarySearchFunc(n.equivalents, own.Neighbour, func(e *Equivalent, id int) int { return e.Region - id })
	if !ok || j < i {
		return nil
	}
	other := n.equivalents[j]
	farPosition, ok := findTie(other.Ties, own.ID)
	if !ok {
		return nil
	}
	branch, err := joinTie(e.Region, own, other.Region, &other.Ties[farPosition])
	if err != nil || !branch.InService {
		return err
	}
	near, nearIsFrom := ownEnd(e.Buses, own)
	far, farIsFrom := ownEnd(other.Buses, &other.Ties[farPosition])
	if nearIsFrom == farIsFrom {
		return &Failure{fmt.Sprintf("two regions claim the same end of tie %d", own.ID), []int{e.Region, other.Region}}
	}
	from, to := n.start[i]+near, n.start[j]+far
	if farIsFrom {
		from, to = to, from
	}
	n.edges = append(n.edges, sparse.Edge{From: from, To: to, Weight: branch.MWPerRad})
	n.shiftMW[from] -= branch.ShiftMW
	n.shiftMW[to] += branch.ShiftMW
	n.ties = append(n.ties, tie{branch, []Term{{from, branch.MWPerRad}, {to, -branch.MWPerRad}},
		[2]listedAt{{i, position}, {j, farPosition}}})
	return nil
}

// describes reports whether n is still the network of the inputs.
func (n *network) describes(in []Input) bool {
	if len(in) != len(n.equivalents) {
		return false
	}
	for i, old := range n.equivalents {
		e := in[i].equivalent()
		if e != old && !(e.Region == old.Region && slices.Equal(e.Buses, old.Buses) &&
			slices.Equal(e.Links, old.Links) && slices.Equal(e.Ties, old.Ties)) {
			return false
		}
		n.equivalents[i] = e // so that the next comparison is quick
	}
	return true
}

// newVector returns zeros by bus, with fine parts if they are needed.
func (m *market) newVector() sparse.Vector {
	return sparse.NewVector(make([]float64, len(m.island)), m.wide)
}

// owner returns the input that a bus belongs to.
func (n *network) owner(bus int) int {
	next, _ := slices.BinarySearch(n.start, bus+1)
	return next - 1
}

// busID returns the case's own number for a bus.
func (n *network) busID(bus int) int {
	i := n.owner(bus)
	return n.equivalents[i].Buses[bus-n.start[i]]
}

// factorise grounds each island at its root.
func (n *network) factorise() error {
	if n.factor != nil {
		return nil
	}
	keep := make([]bool, len(n.island))
	for _, root := range n.roots {
		keep[root] = true
	}
	f, err := sparse.Eliminate(n.edges, keep)
	if err != nil {
		densest := slices.MaxFunc(n.equivalents, func(a, b *Equivalent) int { return len(a.Links) - len(b.Links) })
		return &Failure{err.Error(), []int{densest.Region}}
	}
	for _, bus := range f.Kept {
		if !keep[bus] {
			cause := fmt.Sprintf("the reactances around bus %d cancel, so its angle is undefined", n.busID(bus))
			return &Failure{cause, []int{n.equivalents[n.owner(bus)].Region}}
		}
	}
	n.factor = f
	return nil
}
