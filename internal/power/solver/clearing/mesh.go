package clearing

import (
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// A large region's shift factors are a hundred megabytes, and one solve in its mesh gives the same products. It rounds
// them otherwise than a witness will, so only sprints and barriers take that way.

// meshNodeWork is about how many products with a shift factor take as long as a mesh's solve does for each node.
const meshNodeWork = 60

// A placing is that of a region whose mesh is the quicker way. Its aggregates follow its offers, and have no bus.
type placing model.Placing

// placingsOf goes by input, and has nil for the others.
func placingsOf(m *market.Problem) []*placing {
	placings := make([]*placing, len(m.In))
	for i := range m.In {
		if bids := m.In[i].Bids(); bids != nil && bids.Placing != nil && !m.Wide {
			if p := bids.Placing; len(p.Buses)*len(m.In[i].Report.BaseMW) > meshNodeWork*p.Mesh.Nodes {
				placings[i] = (*placing)(p)
			}
		}
	}
	return placings
}

// placed is how many of the region's bids have a bus. p may be nil.
func (p *placing) placed() int {
	if p == nil {
		return 0
	}
	return len(p.Buses)
}

// zeros returns a vector by bus. Its fine parts are for the closed breakers.
func (p *placing) zeros() sparse.Vector {
	return sparse.NewVector(make([]float64, p.Mesh.Nowhere()+1), true)
}

// prices returns, by bus, the product of its shift factors with x: see model.Offered.
func (p *placing) prices(x []float64) []float64 {
	byBus, boundary := p.zeros(), len(x)-len(p.Lines)
	for i, line := range p.Lines {
		if e := p.Mesh.Edges[line]; x[boundary+i] != 0 {
			byBus.Move(e.To, e.From, e.Weight, x[boundary+i])
		}
	}
	byBus.SolveHeavy(p.Mesh.Factor(), sparse.Plain(x[:boundary]))
	return byBus.Coarse
}

// supply writes the sum of the placed offers' shift factors, each times some amount.
func (p *placing) supply(sumMW []float64, takenMW func(k int) float64) {
	byBus := p.zeros()
	for k, bus := range p.Buses {
		byBus.Coarse[bus] += takenMW(k)
	}
	p.carry(sumMW, byBus)
}

// carry is supply for amounts by bus, which it uses up.
func (p *placing) carry(sumMW []float64, byBus sparse.Vector) {
	boundary := copy(sumMW, byBus.SolveHeavy(p.Mesh.Factor(), sparse.Vector{}))
	for i, line := range p.Lines {
		e := p.Mesh.Edges[line]
		sumMW[boundary+i] = e.Weight * byBus.Between(e.From, e.To)
	}
}

// meshPrices is prices for every region that has a placing.
func (a *pricer) meshPrices(prices, net []float64) [][]float64 {
	var inputs []int
	nodes, byInput := 0, make([][]float64, len(a.placings))
	for i, p := range a.placings {
		if p != nil {
			inputs, nodes = append(inputs, i), nodes+p.Mesh.Nodes
		}
	}
	dense.InRuns(len(inputs), offerNs*nodes/max(1, len(inputs)), func(from, to int) {
		for _, i := range inputs[from:to] {
			byInput[i] = a.placings[i].prices(model.Offered(nil, a.problem.Buses(prices, i), a.problem.Lines(net, i)))
		}
	})
	return byInput
}
