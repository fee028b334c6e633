package check

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// A price at a boundary bus must follow from the shadow prices and from the prices next to it. That equation takes
// only the slices and reports of the bus's region, and of those across its ties. So the agents' own slices can convict
// a leader whose whole update no witness has.
//
// Measure makes this very check on the whole update. An honest leader has therefore passed it, whatever the reports hold.

// borderSlack keeps this check from binding before faultOf does, which knows the pool's peak price.
const borderSlack = 10

// BorderPrices returns the equation of prices that some slices miss most, and its bus in their inputs' network.
// The inputs may be any of the pool's, in order. Each slice must be valid for its input.
func BorderPrices(n *market.Network, in []model.Input, told []model.Slice) (worst Fault, at int) {
	buses := len(n.Island)
	prices, strain := sparse.NewVector(make([]float64, buses), true), sparse.NewVector(make([]float64, buses), true)
	stiffness, near := slices.Clone(n.Stiffness), make([]float64, buses)
	pull := func(start int, terms []model.Term, shadow float64) {
		if shadow == 0 {
			return
		}
		model.PullOn(strain.From(start), terms, shadow)
		weight := 0.0
		for _, t := range terms {
			weight += model.RoundedWeight(t.MWPerRad)
		}
		for _, t := range terms {
			stiffness[start+t.Bus] += weight
			near[start+t.Bus] = max(near[start+t.Bus], math.Abs(shadow))
		}
	}
	for i := range in {
		s := &told[i]
		for bus := range s.Prices {
			prices.Set(n.Start[i]+bus, s.WidePrices().At(bus))
		}
		for k, l := range in[i].Limits() {
			pull(n.Start[i], l.Terms, s.LineShadows[k])
		}
		for _, t := range tangentsOf(&in[i]).Pieces {
			pull(n.Start[i], t.AllTerms(), s.Losses.At(t.Bus).Energy())
		}
	}
	for _, t := range n.Ties {
		pull(0, t.Terms, told[t.Ends[0].Input].TieShadows[t.Ends[0].Index])
		for _, end := range t.Ends {
			e := n.Equivalents[end.Input]
			bus, _ := model.OwnEnd(e.Buses, &e.Ties[end.Index])
			if slopes := tangentsOf(&in[end.Input]).TieSlopes; end.Index < len(slopes) {
				pull(0, t.Terms, slopes[end.Index]*told[end.Input].Losses.At(bus).Energy())
			}
		}
	}
	strain.Drain(n.Edges, prices)
	for _, e := range n.Edges {
		price := max(math.Abs(prices.Coarse[e.From]), math.Abs(prices.Coarse[e.To]))
		near[e.From], near[e.To] = max(near[e.From], price), max(near[e.To], price)
	}
	for bus, whole := range wholeEquations(n) {
		if !whole {
			continue
		}
		before, tolerance := worst.Excess, borderSlack*stiffness[bus]*PriceError(model.ProbePrice, near[bus])
		worst.note(strain.Coarse[bus], tolerance, "a price does not follow from the shadow prices", n.Owner(bus))
		if worst.Excess > before {
			at = bus
		}
	}
	return worst, at
}

func tangentsOf(in *model.Input) model.Tangents {
	if in.Report == nil {
		return model.Tangents{}
	}
	return in.Report.Ratings.Tangents
}

// wholeEquations marks the buses none of whose ties leads out of a network, but for its roots. A root gathers the rounding
// of its whole island. It is that island's first bus, so it is a root in every part of the pool that has it.
func wholeEquations(n *market.Network) []bool {
	whole, has := slices.Repeat([]bool{true}, len(n.Island)), map[int]bool{}
	for _, e := range n.Equivalents {
		has[e.Region] = true
	}
	for i, e := range n.Equivalents {
		for k := range e.Ties {
			if !has[e.Ties[k].Neighbour] {
				bus, _ := model.OwnEnd(e.Buses, &e.Ties[k])
				whole[n.Start[i]+bus] = false
			}
		}
	}
	for _, root := range n.Roots {
		whole[root] = false
	}
	return whole
}
