package check

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// Proves reports whether what a proof's weights show is what the proof says that they do.
func (f Finding) Proves(proof *model.Infeasible) bool {
	leastMW := ProvenMissMW / 2
	if len(proof.Weights) == 0 { // an island's miss is beyond its relaxation, which is itself more than rounding
		leastMW = 0
	}
	return f.MissMW > leastMW && dense.Within(ProvenMissMW/2+1e-6*f.MissMW, f.MissMW-proof.MissMW) &&
		f.mayName(proof.Regions) && proof.Cause == f.Cause(proof.MissMW, proof.Regions)
}

// Farkas returns what some weights prove: with none, that an island cannot balance.
func Farkas(m *market.Problem, weights []model.Weight, tolerance float64) Finding {
	switch {
	case !probed(m):
	case len(weights) == 0:
		return unbalancedIsland(m)
	case m.Factorise() == nil:
		return overloadedLines(m, weights, tolerance)
	}
	return Finding{}
}

// FindInfeasible looks for a proof, trying the multipliers of the last update.
func FindInfeasible(m *market.Problem, last map[market.RowKey]float64) *model.Infeasible {
	if !probed(m) {
		return nil
	}
	if f := unbalancedIsland(m); f.MissMW > ProvenMissMW {
		return f.Proof(nil)
	}
	weights, heaviest := WeightsOf(m, last)
	// The first proof may show a sliver of the real miss. One more round then
	// gives the operator a figure to act on.
	f := overloadedLines(m, weights, EchoError)
	if f.MissMW > ProvenMissMW && (f.spareMW <= f.MissMW/4 || heaviest >= model.MaxMultiplier/100) {
		return f.Proof(weights)
	}
	return nil
}

// WeightsOf returns those multipliers that are of hard limits, and the size of the largest.
func WeightsOf(m *market.Problem, multipliers map[market.RowKey]float64) (weights []model.Weight, heaviest float64) {
	for j := range m.Rows {
		key := m.Rows[j].Key
		if multiplier := multipliers[key]; multiplier != 0 && hard(m, j) && len(weights) < model.MaxWorkingSet {
			weights = append(weights, model.Weight{Kind: key.Kind, Case: key.SumCase, Region: key.Region, Branch: key.Branch, Bus: key.Root, Multiplier: multiplier})
			heaviest = max(heaviest, math.Abs(multiplier))
		}
	}
	return weights, heaviest
}

// hard reports whether no price lets row j give way.
func hard(m *market.Problem, j int) bool {
	if sum := m.Rows[j].Sum; sum != nil {
		return sum.Cap == 0 && sum.Kind != model.LossSum && !m.IsRoom(j) // a region's support keeps its own rooms
	}
	return j < len(m.Roots) || m.LinePriceCap == 0
}

// probed reports whether every region that is present has reported its support.
func probed(m *market.Problem) bool {
	return !m.AnyReport(func(r *model.Report) bool { return r.Support == nil })
}

// unbalancedIsland finds the island that is furthest from being able to balance.
func unbalancedIsland(m *market.Problem) (worst Finding) {
	surplusMW, shortMW := make([]float64, len(m.Roots)), make([]float64, len(m.Roots))
	m.Exports(func(_ *model.Input, island int, s model.Span) {
		surplusMW[island] += s.LeastMW
		shortMW[island] -= s.MostMW
	})
	for k := range m.Links {
		l := &m.Links[k]
		for _, island := range slices.Compact([]int{m.Island[l.At[0]], m.Island[l.At[1]]}) {
			surplusMW[island] -= m.MostEarned(l, pricedAt(m, island, -1).Prices)
			shortMW[island] -= m.MostEarned(l, pricedAt(m, island, 1).Prices)
		}
	}
	for _, x := range m.Lossy { // those give way
		surplusMW[x.Island] -= model.MaxUnitMW
		shortMW[x.Island] -= model.MaxUnitMW
	}
	at := -1
	for island := range m.Roots {
		if missMW := max(surplusMW[island], shortMW[island]) - m.Rows[island].HighMW; missMW > worst.MissMW {
			at, worst.MissMW = island, missMW
		}
	}
	if at < 0 {
		return worst
	}
	surplus := surplusMW[at] > shortMW[at]
	worst.words, worst.needMW = "load exceeds all the generation available by", map[int]float64{}
	if surplus {
		worst.words = "the least that generators can produce exceeds the load by"
	}
	if len(m.Roots) > 1 {
		worst.words = fmt.Sprintf("in the island of bus %d, %s", m.Rows[at].Key.Root, worst.words)
	}
	// As a proof by weights, this has a price of 1 throughout the island, or of -1.
	price := 1.0
	if surplus {
		price = -1
	}
	p := pricedAt(m, at, price)
	worst.addLinks(m, p, 1)
	held, heldMW := map[int]float64{}, 0.0
	m.Exports(func(in *model.Input, island int, s model.Span) {
		if needMW := -max(price*s.LeastMW, price*s.MostMW); island == at {
			worst.needMW[in.Region] += needMW
			if in.StandIn != nil && needMW > 0 {
				held[in.Region] += needMW
				heldMW += needMW
			}
		}
	})
	// If the island could balance but for the held exchanges, they are the cause. A neighbour
	// that has opened its ties to a region in a blackout has only told the truth.
	if heldMW > worst.MissMW {
		worst.needMW = held
		return worst
	}
	measureFromSaved(m, &worst, p, 1)
	return worst
}

// pricedAt returns the point that has a price throughout one island, and none elsewhere.
func pricedAt(m *market.Problem, island int, price float64) *market.Point {
	p := m.NewPoint()
	for bus := range m.Island {
		if m.Island[bus] == island {
			p.Prices[bus] = price
		}
	}
	return p
}

// addLinks counts each HVDC link's term for the region at its From end. The weights are those of p, divided by scale.
func (f *Finding) addLinks(m *market.Problem, p *market.Point, scale float64) {
	for k := range m.Links {
		if l := &m.Links[k]; l.InService {
			f.needMW[l.FromRegion] -= m.MostEarned(l, p.Prices) / scale
		}
	}
}

// EchoError is how closely, relative to the largest multiplier, the prices that
// a region answered must match those that the weights imply.
const EchoError = 1e-12

// overloadedLines weighs the rows and adds them up. Whatever the regions do,
// the weighted flows come to at least minus their support; if that is more than
// the weighted limits, some line is overloaded.
func overloadedLines(m *market.Problem, weights []model.Weight, tolerance float64) Finding {
	p := Weigh(m, weights)
	if p == nil {
		return Finding{}
	}
	// Tiny weights on lines would magnify what the tolerance lets through.
	heaviest := dense.Largest(p.Multipliers[len(m.Roots):])
	var words string
	switch largest := dense.Largest(p.Multipliers); {
	case heaviest > 0 && heaviest >= 1e-3*largest:
		words = blame(m, weights, heaviest)
	case largest > 0 && len(m.HVDCBids()) > 0: // each island could balance, but not all at once
		heaviest, words = largest, "the islands that links join would be out of balance by a total of at least"
	default:
		return Finding{}
	}
	allowedPerH := func(first, end int) (sum float64) {
		for j := first; j < end; j++ {
			if r, weight := &m.Rows[j], p.Multipliers[j]; weight != 0 {
				sum += max(weight*r.LowMW, weight*r.HighMW) - weight*r.ShiftMW
			}
		}
		return sum
	}
	f := Finding{words: words, needMW: map[int]float64{},
		MissMW: -(allowedPerH(0, m.FirstLine[0]) + dense.Dot(p.Prices, m.ShiftMW)) / heaviest}
	f.addLinks(m, p, heaviest)
	for j := m.FirstSum(); j < len(m.Rows); j++ { // a sum's limit counts for the region that gave it
		f.needMW[m.In[m.Rows[j].Input].Region] -= allowedPerH(j, j+1) / heaviest
	}
	net := m.Net(p.Multipliers)
	for _, b := range m.LinkBids[len(m.HVDCBids()):] { // the losses can be anything
		f.MissMW -= math.Abs(b.Earns(p.Prices, net, p.Multipliers)) * b.HighMW / heaviest
	}
	for i, in := range m.In {
		perH := allowedPerH(m.FirstLine[i], m.FirstLine[i+1])
		if in.StandIn != nil {
			perH += dense.Dot(m.Buses(p.Prices, i), m.HeldMW(i))
		} else {
			x, reach := model.Offered(nil, m.Buses(p.Prices, i), m.Lines(net, i)), in.Report.Support
			dense.AddScaled(x, -1, reach.Prices)
			if within := tolerance * dense.Largest(p.Multipliers); !dense.Within(within, x...) || !echoesRequirements(m, p, reach, within) {
				return Finding{}
			}
			perH, f.spareMW = perH+reach.PerH, f.spareMW+reach.SparePerH/heaviest
		}
		f.needMW[in.Region] -= perH / heaviest
		f.MissMW += f.needMW[in.Region]
	}
	measureFromSaved(m, &f, p, heaviest)
	return f
}

// Weigh returns the point whose multipliers are the weights, with the prices
// that they imply. It is nil unless each weight is sane, and has a hard row of its own.
func Weigh(m *market.Problem, weights []model.Weight) *market.Point {
	p, byKey := m.NewPoint(), map[market.RowKey]float64{}
	for _, w := range weights {
		byKey[market.KeyOfWeight(w)] = w.Multiplier
	}
	used := 0
	for j := range m.Rows {
		p.Multipliers[j] = byKey[m.Rows[j].Key]
		if p.Multipliers[j] != 0 && hard(m, j) {
			used++
		}
	}
	if used != len(weights) || !dense.Within(model.MaxMultiplier, p.Multipliers...) {
		return nil
	}
	m.Reprice(p)
	return p
}
