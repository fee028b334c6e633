package clearing

import (
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// Request asks the regions to disclose their data.
func Request(m *market.Problem) *model.Update {
	return Cut(m, m.NewPoint(), model.Signals{SlopeScale: model.ColdSlopeScale, Disclose: true})
}

// SumIslands gives an update its islands' trees, which it finds breadth first.
func SumIslands(m *market.Problem, u *model.Update) {
	type vertex struct {
		ties      []int // indices into m.ties
		up, depth int   // the edge to its parent, and its distance from the root
		reached   bool
		surplusMW float64
		boundMW   float64
	}
	var vertices []vertex
	vertexOf := make([]int, len(m.Island))
	for i, e := range m.Equivalents {
		piece, nodes := check.NodesOf(model.IslandTies(nil), e, m.InjectionsMW(i, &u.Slices[i]))
		_, bounds := check.NodesOf(model.IslandTies(nil), e, m.BoundsMW(i))
		for bus, k := range piece {
			vertexOf[m.Start[i]+bus] = len(vertices) + k
		}
		for k, n := range nodes {
			vertices = append(vertices, vertex{surplusMW: n.SurplusMW, boundMW: bounds[k].SurplusMW})
		}
		u.Slices[i].Islands = append(model.IslandTies(nil), make(model.IslandTies, len(e.Ties))...)
	}
	ends := func(k int) (from, to int) { return vertexOf[m.Ties[k].Terms[0].Bus], vertexOf[m.Ties[k].Terms[1].Bus] }
	placed := make([]model.IslandTie, len(m.Ties))
	for k, t := range m.Ties {
		from, to := ends(k)
		vertices[from].ties, vertices[to].ties = append(vertices[from].ties, k), append(vertices[to].ties, k)
		root := m.Roots[m.Island[t.Terms[0].Bus]]
		placed[k] = model.IslandTie{RootRegion: m.In[m.Owner(root)].Region, RootBus: m.BusID(root)}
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
		edge := &placed[v.up]
		edge.Depth, edge.FromBelow, edge.SurplusMW, edge.BoundMW = v.depth, child == from, v.surplusMW, v.boundMW
	}
	for k, t := range m.Ties {
		for _, end := range t.Ends {
			u.Slices[end.Input].Islands[end.Index] = placed[k]
		}
	}
}

// Update is what the regions are told of a point.
func Update(m *market.Problem, p *market.Point) *model.Update { return NewShiftFactors().Update(m, p) }

// Update is the function Update, with a cache.
func (s *ShiftFactors) Update(m *market.Problem, p *market.Point) *model.Update {
	signals := m.Signals(p, m.MismatchMW(p))
	u := Cut(m, p, signals)
	if signals.Closing {
		SumIslands(m, u)
		for j, multiplier := range p.Multipliers {
			if multiplier != 0 {
				u.FineMultipliers = append(u.FineMultipliers, p.FineMultipliers[j])
			}
		}
	}
	if signals.Closing && m.AnyReport(model.HasBids) {
		// Without the take-back the update cannot be issued: see check.Measure.
		if d, ok := TakeBack(m, p, s); ok {
			return AddTakeBack(m, p, d, u)
		}
	}
	return u
}

// Cut cuts a point into slices.
func Cut(m *market.Problem, p *market.Point, signals model.Signals) *model.Update {
	u, net, pricing := &model.Update{Slices: make([]model.Slice, len(m.In))}, m.Net(p.Multipliers), m.Pricing(p)
	for i, e := range m.Equivalents {
		u.Slices[i] = model.Slice{Prices: dense.Copy(m.Buses(p.Prices, i)), Angles: dense.Copy(m.Buses(p.Angles, i)),
			TieShadows: dense.Copy(make([]float64, len(e.Ties))), LineShadows: dense.Copy(m.Lines(net, i)),
			TakenMW: dense.Copy(m.Taken(p.TakenMW, i)), Curtail: m.SharesOf(i), Pricing: pricing[i], Signals: signals}
		u.Slices[i].FinePrices, u.Slices[i].FineAngles = dense.Copy(m.Buses(p.FinePrices, i)), dense.Copy(m.Buses(p.FineAngles, i))
	}
	for k := range m.Ties {
		for _, end := range m.Ties[k].Ends {
			u.Slices[end.Input].TieShadows[end.Index] = net[len(m.Roots)+k]
		}
	}
	return u
}
