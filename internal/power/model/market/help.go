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

// leastCurtailment solves a group's program. The totals have each link at its LeastMW, which is where it starts.
func (m *Problem) leastCurtailment(g group, islands []totals) *simplex {
	firstLink := islandColumns * len(g.islands)
	s := newSimplex(len(g.islands), firstLink+len(g.links))
	for k, l := range g.links {
		s.columns[firstLink+k] = column{low: l.MinMW - l.LeastMW(), high: l.MaxMW - l.LeastMW()}
		for side, factor := range [2]float64{-1, 1 - l.Loss1} {
			row, _ := slices.BinarySearch(g.islands, m.Island[l.At[side]])
			s.rows[row][firstLink+k] += factor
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
	s := m.leastCurtailment(g, islands)
	for k, sign := range signs {
		curtailedMW := func(row int) float64 { return s.columns[islandColumns*row+importGivesWayColumn+k].value }
		curtails := false
		for row, island := range g.islands {
			curtails = curtails || givesWay(island, sign, curtailedMW(row))
		}
		for row, island := range g.islands {
			if worth := sign * s.costs[islandColumns*row+exportsColumn]; curtails && worth > leastCost {
				shares[island] = sign * model.ShareFor(worth, curtailedMW(row), islands[island].heldMW(sign))
			}
		}
	}
	for k, l := range g.links {
		if c := s.columns[islandColumns*len(g.islands)+k]; shares[m.Island[l.At[0]]] != 0 || shares[m.Island[l.At[1]]] != 0 {
			l.HelpMW = min(max(c.value, c.low), c.high) + 0
		}
	}
}
