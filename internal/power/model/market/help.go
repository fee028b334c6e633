package market

import (
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// Before a held exchange gives way, HVDC links bring its island all the help that they can. The least curtailment is a
// linear program with one row for each island:
//
//	minimise the sum of |curtailed|,  where  exports + curtailed + what links inject = 0
//
// Only the amounts are kept. The links stay free, so the market chooses among the routes that those amounts allow.
// The program's flows (LinkFlow.HelpMW) and its duals (model.WorthOf) go to the agents as proof that no less would serve.
// If the least can be had in several ways, split.go chooses one.

// A group is some islands that links can move power between.
type group struct {
	islands []int // ascending
	links   []*Link
}

// linkedGroups are in the order of their first islands.
func (m *Problem) linkedGroups() []group {
	var movable []*Link
	var edges []sparse.Edge
	for k := range m.Links {
		if l := &m.Links[k]; l.MinMW < l.MaxMW {
			movable = append(movable, l)
			edges = append(edges, sparse.Edge{From: m.Island[l.At[0]], To: m.Island[l.At[1]], Weight: 1})
		}
	}
	of, first := sparse.Pieces(edges, len(m.Roots))
	groups := make([]group, len(first))
	for island, g := range of {
		groups[g].islands = append(groups[g].islands, island)
	}
	for k, l := range movable {
		g := &groups[of[edges[k].From]]
		g.links = append(g.links, l)
	}
	return groups
}

// Each island has these columns, in this order. The links' follow the last island's.
const (
	exportsColumn = iota
	importGivesWayColumn
	exportGivesWayColumn
	islandColumns
)

// A linkPiece has a column: it is a piece of a link's cost.
type linkPiece struct {
	model.Bid
	link *Link
	rows [2]int
}

func (m *Problem) linkPieces(g group) (pieces []linkPiece) {
	for _, l := range g.links {
		p, bids := linkPiece{link: l}, l.HelpBids()
		for side, bus := range l.At {
			p.rows[side], _ = slices.BinarySearch(g.islands, m.Island[bus])
		}
		for _, p.Bid = range bids {
			pieces = append(pieces, p)
		}
	}
	return pieces
}

// leastCurtailment solves a group's program. The totals have each link at its LeastMW, which is where it starts.
func leastCurtailment(g group, pieces []linkPiece, islands []totals) *simplex {
	firstLink := islandColumns * len(g.islands)
	s := newSimplex(len(g.islands), firstLink+len(pieces))
	for k, p := range pieces {
		s.columns[firstLink+k] = column{low: p.LowMW, high: p.HighMW}
		for side, row := range p.rows {
			s.rows[row][firstLink+k] += p.ShiftFactors[side]
		}
	}
	for row, island := range g.islands {
		t, first := &islands[island], islandColumns*row
		shortMW, overMW := max(t.needMW(-1), 0), max(t.needMW(1), 0)
		s.columns[first+exportsColumn] = column{t.leastMW, t.mostMW, overMW - shortMW}
		s.columns[first+importGivesWayColumn] = column{0, max(t.heldImportMW, shortMW), shortMW}
		s.columns[first+exportGivesWayColumn] = column{0, max(t.heldExportMW, overMW), overMW}
		copy(s.rows[row][first:], []float64{1, 1, -1})
		copy(s.costs[first:], []float64{0, 1, 1})
		switch {
		case shortMW > 0:
			s.pivot(row, first+importGivesWayColumn)
		case overMW > 0:
			s.pivot(row, first+exportGivesWayColumn)
		default:
			s.pivot(row, first+exportsColumn)
		}
	}
	s.minimise()
	return s
}

// help sets the shares of a group's islands, and its links' HelpMW.
func (m *Problem) help(g group, islands []totals, shares []float64) {
	// A share leaves the island's relaxation unused, so that nothing fits exactly: see model/relaxation.go.
	givesWay := func(island int, sign, mw float64) bool {
		priced := sign > 0 && m.SurplusPrice > 0 || sign < 0 && m.ShortagePrice > 0
		return priced && mw > m.Rows[island].HighMW && islands[island].heldMW(sign) > 0
	}
	needy := func(island int) bool {
		return givesWay(island, -1, islands[island].needMW(-1)) || givesWay(island, 1, islands[island].needMW(1))
	}
	if !slices.ContainsFunc(g.islands, needy) {
		return
	}
	pieces := m.linkPieces(g)
	s := leastCurtailment(g, pieces, islands)
	for _, sign := range signs {
		curtails := false
		for row, island := range g.islands {
			curtails = curtails || givesWay(island, sign, s.curtailedMW(row, sign))
		}
		for row, island := range g.islands {
			if worth := sign * s.worth(row); curtails && worth > leastCost {
				shares[island] = sign * model.ShareFor(worth, s.curtailedMW(row, sign), islands[island].heldMW(sign))
			}
		}
	}
	split(s, g, pieces, islands, shares)
	for k, p := range pieces {
		if l := p.link; shares[m.Island[l.At[0]]] != 0 || shares[m.Island[l.At[1]]] != 0 {
			l.HelpMW += s.columns[islandColumns*len(g.islands)+k].value
		}
	}
	for _, l := range g.links {
		l.HelpMW = min(max(l.HelpMW, l.MinMW-l.LeastMW()), l.MaxMW-l.LeastMW()) + 0
	}
}

// worth is what one more MW of an island's exports would add to the curtailment.
func (s *simplex) worth(row int) float64 { return s.costs[islandColumns*row+exportsColumn] }

// curtailedMW is how far an island's held imports give way, or with a positive sign its exports.
func (s *simplex) curtailedMW(row int, sign float64) float64 {
	if sign > 0 {
		return s.columns[islandColumns*row+exportGivesWayColumn].value
	}
	return s.columns[islandColumns*row+importGivesWayColumn].value
}
