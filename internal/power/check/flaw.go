package check

import (
	"math"

	"tieline.dev/tieline/internal/power/model/market"
)

// A Flaw is why no honest leader could have issued an update. It says which condition fails,
// and not what the right update is: finding that takes a solve, and a liar would choose its cost.
type Flaw struct {
	What   string
	Prices []ImpliedPrice // of the region whose prices are furthest from those implied, if any
}

// An ImpliedPrice sets an update's price at a boundary bus beside the one that its other figures
// imply: the prices at the neighbouring buses, and the shadow prices. Both are in $/MWh.
type ImpliedPrice struct {
	Region, Bus     int
	Signed, Implied float64
}

// FlawAt describes the equation that a point misses most. The point may be nil.
func FlawAt(m *market.Problem, p *market.Point, worst Fault) *Flaw {
	f := &Flaw{What: worst.What}
	if p == nil {
		return f
	}
	weights := make([]float64, len(m.Island))
	for _, e := range m.Edges {
		weights[e.From] += e.Weight
		weights[e.To] += e.Weight
	}
	strain := m.Strain(p).Coarse
	// A false price shows at both ends of a tie. But it shows at all its own region's ties, and
	// at only some of each neighbour's.
	widest := 0.0
	for i, in := range m.In {
		var prices []ImpliedPrice
		total := 0.0
		for bus := m.Start[i]; bus < m.Start[i+1]; bus++ {
			if weights[bus] != 0 {
				gap := strain[bus] / weights[bus]
				prices = append(prices, ImpliedPrice{in.Region, m.BusID(bus), p.Prices[bus], p.Prices[bus] + gap})
				total += math.Abs(gap)
			}
		}
		if total > widest {
			f.Prices, widest = prices, total
		}
	}
	return f
}
