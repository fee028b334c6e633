package clearing

import (
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// SumIslands gives an update its islands' trees, which it finds breadth first, and its tallies. It adds up the injections that the
// update schedules at the boundaries, except for the regions, by index, for which it is given others that have the same sums.
func SumIslands(m *market.Problem, u *model.Update, summedMW map[int][]float64) {
	findTrees(m, u, summedMW)
	m.Tally(u)
}

func findTrees(m *market.Problem, u *model.Update, summedMW map[int][]float64) {
	type vertex struct {
		ties      []int // indices into m.ties
		up, depth int   // the edge to its parent, and its distance from the root
		reached   bool
		surplusMW float64
		boundMW   float64
		supply    model.Supply
	}
	var vertices []vertex
	vertexOf, supplies := make([]int, len(m.Island)), make([]model.Supplies, len(m.In))
	for i, e := range m.Equivalents {
		injectionsMW, given := summedMW[i]
		if !given {
			injectionsMW = m.InjectionsMW(i, &u.Slices[i])
		}
		links := u.Slices[i].HVDC
		supplies[i] = m.In[i].Supplies().WithLinks(e, links)
		piece, nodes := check.NodesOf(model.IslandTies(nil), e, links.AddMW(e.Buses, slices.Clone(injectionsMW)))
		_, bounds := check.NodesOf(model.IslandTies(nil), e, m.BoundsMW(i, links))
		for bus, k := range piece {
			vertexOf[m.Start[i]+bus] = len(vertices) + k
		}
		for k, n := range nodes {
			vertices = append(vertices, vertex{surplusMW: n.SurplusMW, boundMW: bounds[k].SurplusMW, supply: model.Idle})
		}
		u.Slices[i].Islands = append(model.IslandTies(nil), make(model.IslandTies, len(e.Ties))...)
	}
	ends := func(k int) (from, to int) { return vertexOf[m.Ties[k].Terms[0].Bus], vertexOf[m.Ties[k].Terms[1].Bus] }
	placed := make([]model.IslandTie, len(m.Ties))
	for k, t := range m.Ties {
		from, to := ends(k)
		vertices[from].ties, vertices[to].ties = append(vertices[from].ties, k), append(vertices[to].ties, k)
		for _, end := range t.Ends {
			v := &vertices[vertexOf[t.Terms[m.SideOf(&t, end.Input)].Bus]]
			v.supply = min(v.supply, supplies[end.Input].At(end.Index))
		}
		root := m.Roots[m.Island[t.Terms[0].Bus]]
		placed[k] = model.IslandTie{RootRegion: m.In[m.Owner(root)].Region, RootBus: m.BusID(root), RatedOnlyAtTo: m.RatedOnlyAtTo(&t)}
	}
	var queue []int
	for _, root := range m.Roots {
		vertices[vertexOf[root]].reached = true
		queue = append(queue, vertexOf[root])
	}
	for next := 0; next < len(queue); next++ {
		parent := &vertices[queue[next]]
		for _, k := range parent.ties {
			from, to := ends(k)
			if far := from + to - queue[next]; !vertices[far].reached {
				vertices[far].reached, vertices[far].up, vertices[far].depth = true, k, parent.depth+1
				queue = append(queue, far)
			}
		}
	}
	for _, child := range slices.Backward(queue[len(m.Roots):]) {
		v := &vertices[child]
		from, to := ends(v.up)
		vertices[from+to-child].surplusMW += v.surplusMW
		vertices[from+to-child].boundMW += v.boundMW
		vertices[from+to-child].supply = min(vertices[from+to-child].supply, v.supply)
		edge := &placed[v.up]
		edge.SupplyBelow = v.supply
		edge.Depth, edge.FromBelow, edge.SurplusMW, edge.BoundMW = v.depth, child == from, v.surplusMW, v.boundMW
	}
	for k, t := range m.Ties {
		placed[k].Supply = vertices[vertexOf[m.Roots[m.Island[t.Terms[0].Bus]]]].supply
		for _, end := range t.Ends {
			u.Slices[end.Input].Islands[end.Index] = placed[k]
		}
	}
}

// Update is what the regions are told of a point.
func Update(m *market.Problem, p *market.Point) *model.Update { return NewShiftFactors().Update(m, p) }

// Update is the function Update, with a cache.
func (s *ShiftFactors) Update(m *market.Problem, p *market.Point) *model.Update {
	return s.withTakeBack(m, p, func() *model.Update { return cut(m, p) })
}

func (s *ShiftFactors) withTakeBack(m *market.Problem, p *market.Point, cut func() *model.Update) *model.Update {
	m.Shorten(p) // first, so that the error and the overloads are those of the angles that regions get
	var u *model.Update
	var back *market.Point
	dense.Together(m.PassNs(),
		func() { u = cut() },
		func() {
			if m.BidsMayClose(p) {
				back, _ = TakeBack(m, p, s)
			}
		})
	if back == nil { // a closing round of bids then cannot be issued: see check.Measure
		m.Tally(u)
		return u
	}
	return AddTakeBack(m, p, back, u)
}

// TakenBack returns an update that has the take-back of a closing point, but not what else only such a round has.
func (s *ShiftFactors) TakenBack(m *market.Problem, p *market.Point) *model.Update {
	return s.withTakeBack(m, p, func() *model.Update { return m.Cut(p, model.Signals{}) })
}

// cut is Update without the take-back and the tallies.
func cut(m *market.Problem, p *market.Point) *model.Update {
	signals := m.Signals(p, m.MismatchMW(p))
	u := m.Cut(p, signals)
	if signals.Closing {
		findTrees(m, u, nil)
		for j, multiplier := range p.Multipliers {
			if multiplier != 0 {
				u.FineMultipliers = append(u.FineMultipliers, p.FineMultipliers[j])
			}
		}
	}
	return u
}
