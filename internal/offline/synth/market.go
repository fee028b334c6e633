package synth

import (
	"math"

	"tieline.dev/tieline/internal/power/grid"
)

const (
	curveSteps = 10
	// metered is the share of units that have telemetry in any one interval.
	metered = 0.1
)

// addRampRates gives each unit its technology's rate, times a factor. It draws no random numbers, so the
// grid and its day are the same with ramp rates as without.
func (b *builder) addRampRates(speed float64) {
	for i := range b.Gens {
		g := &b.Gens[i]
		rate := speed * max(round(b.kinds[i].ramp*g.MaxMW, 2), 0.01)
		g.RampUp, g.RampDown = rate, rate
	}
}

// varyRampRates lets most units come down faster than they go up, and now and then slows one.
func (b *builder) varyRampRates() {
	for step := range b.changes {
		for _, g := range b.Gens {
			up := g.RampUp
			if step > 0 {
				if !b.chance(0.002) {
					continue
				}
				up = max(round(up*b.between(0.5, 1), 2), 0.01)
			}
			b.changes[step].Ramps = append(b.changes[step].Ramps, grid.Ramp{Gen: g.ID, Up: up, Down: round(g.RampDown*b.between(1, 1.5), 2)})
		}
	}
}

// addTelemetry measures some units a little off their place in the last interval's merit
// order. That is near their true set point, except behind a bottleneck, where they then
// seem not to have followed it.
func (b *builder) addTelemetry() {
	for m := range b.moments {
		if m.step+1 == len(b.changes) {
			return
		}
		next := &b.changes[m.step+1]
		for i, mw := range m.meritOrder() {
			if b.chance(metered) {
				mw = max(0, round(mw*(1+0.01*b.NormFloat64()), 2))
				next.Telemetry = append(next.Telemetry, grid.Telemetry{Gen: i + 1, MW: mw})
			}
		}
	}
}

// offerInSteps restates every quadratic cost as a curve of steps. An offer then sets only
// limits, and comes with a new curve if its price has changed.
func (b *builder) offerInSteps() {
	offered := make([]grid.Gen, len(b.Gens))
	for i, g := range b.Gens {
		offered[i] = g
		b.changes[0].Curves = append(b.changes[0].Curves, b.curveOf(g))
	}
	for step := range b.changes {
		in := &b.changes[step]
		for k, o := range in.Offers {
			if g := &offered[o.Gen-1]; o.C1 != g.C1 {
				g.C1 = o.C1
				in.Curves = append(in.Curves, b.curveOf(*g))
			}
			in.Offers[k].Polynomial = nil
		}
	}
}

// curveOf cuts a unit's range into uneven steps, each priced at its marginal cost in whole
// cents. So many offers are equal, above all those of wind. Some units that burn fuel ask
// several times their cost for the last step, as real ones do for emergency output.
func (b *builder) curveOf(g grid.Gen) grid.OfferCurve {
	const leastRise = 0.05 // from one step to the next, in $/MWh
	curve := grid.OfferCurve{Gen: g.ID}
	fromMW, price := g.MinMW, math.Inf(-1)
	for k := 1; k <= curveSteps; k++ {
		toMW := g.MaxMW
		if k < curveSteps {
			toMW = round(g.MinMW+(g.MaxMW-g.MinMW)*(float64(k)+b.between(-0.3, 0.3))/curveSteps, 2)
		}
		price = round(max(g.C1+g.C2*(fromMW+toMW), price+leastRise), 2)
		if k == curveSteps && g.C1 > 0 && b.chance(0.2) {
			price = round(price*b.between(2, 10), 2)
		}
		curve.Points = append(curve.Points, grid.Point{MW: fromMW, Price: price}, grid.Point{MW: toMW, Price: price})
		fromMW = toMW
	}
	return curve
}
