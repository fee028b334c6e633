package interior

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// A series capacitor can cancel the lines beside it exactly. Together they then carry no net
// power, and leave no link in the equivalent, though each still has a flow.

// FaintMWPerRad is the weight of a link that stands for lines whose reactances cancel. At any
// real angle it carries a thousandth of a watt, which no check can see.
const FaintMWPerRad = 1e-9

// rejoin adds a faint link wherever reactances have cancelled exactly, and so left no link
// between boundary buses that lines do join. Those lines still carry power round their loop,
// driven by the angles on both sides, and a line's terms must lie in one piece.
func (n *Network) rejoin(links []sparse.Edge) []sparse.Edge {
	joined, _ := sparse.Pieces(n.Edges, len(n.Buses))
	_, firsts := sparse.Pieces(links, len(n.Factor().Kept))
	anchors := map[int]int{} // the first boundary bus of each piece that lines join
	for _, bus := range firsts {
		piece := joined[n.Factor().Kept[bus]]
		if anchor, ok := anchors[piece]; ok {
			links = append(links, sparse.Edge{From: anchor, To: bus, Weight: FaintMWPerRad})
		} else {
			anchors[piece] = bus
		}
	}
	slices.SortFunc(links, func(a, b sparse.Edge) int { return cmp.Or(a.From-b.From, a.To-b.To) })
	return links
}

// FromFirstBuses returns what each line carries of 1 MW put in at the lowest-numbered bus of its piece, while the boundary's angles
// are held. It returns nil if the region has no series capacitor, since no line then carries more than that MW.
func (n *Network) FromFirstBuses() (shares []float64) {
	if !slices.ContainsFunc(n.Edges, func(e sparse.Edge) bool { return e.Weight < 0 }) {
		return nil
	}
	x := n.Vector(make([]float64, len(n.Buses)))
	_, firsts := sparse.Pieces(n.Edges, len(n.Buses))
	for _, bus := range firsts {
		x.Coarse[bus] = 1
	}
	n.Spread(x, sparse.Vector{})
	for _, e := range n.Edges {
		shares = append(shares, e.Weight*x.Between(e.From, e.To))
	}
	return shares
}

// withoutStranded returns the lines less those that cancel on the only way to a piece with no
// tie. Nothing fixes that piece's angles, so it is an island, and those lines carry nothing.
// The equivalent must not have been rejoined yet.
func (n *Network) withoutStranded() []grid.Branch {
	e := n.Equivalent
	piece, first := e.Pieces()
	if _, joined := sparse.Pieces(n.Edges, len(n.Buses)); len(joined) == len(first) {
		return n.Lines
	}
	tied := make([]bool, len(first))
	for i := range e.Ties {
		if at, _ := model.OwnEnd(e.Buses, &e.Ties[i]); at >= 0 && e.Ties[i].InService {
			tied[piece[at]] = true
		}
	}
	pieceOf := func(id int) int {
		shares := n.SharesOf(n.Index(id))
		return piece[shares[contingency.LargestTerm(shares)].Bus]
	}
	return slices.DeleteFunc(slices.Clone(n.Lines), func(l grid.Branch) bool {
		from, to := pieceOf(l.From), pieceOf(l.To)
		return from != to && !(tied[from] && tied[to])
	})
}
