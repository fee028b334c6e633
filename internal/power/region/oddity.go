package region

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
)

// The range of figures that real grids have, with model.OrdinaryMW. A region may go beyond it, and
// nothing comes of that unless a central solve fails.
const (
	ordinaryLineMW    = 1e4
	ordinaryOffer     = 1e5 // $/MWh, anywhere in a generator's range
	ordinaryOutbidMW  = 1e4 // see outbidMW
	LeastMWPerRad     = 1e-1
	mostNegative      = 1e8  // MW a radian; a closed breaker is far stiffer, but positive
	ordinaryLoopGain  = 100  // MW of flow for each MW injected; over 1 only near series capacitors
	ordinaryPriceGain = 100  // see priceGain
	ordinaryLossSlope = 0.25 // of one end of a branch, which then loses half of each further MW
	ordinaryRadians   = 1e6  // by model.Gains.Radians; far larger angles hide the flow on a closed breaker
)

// Outlier names the figure for which the region could be left out of the interval that is
// open, if it came to a central solve and that failed. It is empty if all
// the region's loads and offers are ordinary. It is for the region's own operator.
func (r *Region) Outlier() string {
	if o := strangestAmount(r.Data, r.Units); o.Excess > 1 {
		return o.Figure
	}
	return ""
}

// outbidMW measures the offers that the penalty prices do not bound: supply that would pay more
// to run than it costs to overload a line and dump another's output, and demand that would pay more
// than it costs to overload a line and leave another's load unserved. Such an offer buys its way
// through line after line, so each MW counts as many times as its price is beyond that bound.
// It also returns the generator that adds most.
func outbidMW(data *grid.Region, units []interior.Unit) (totalMW float64, gen int) {
	p, mostMW := data.Penalties, 0.0
	for _, u := range units {
		if u.Kind != interior.Generator || p.LinePriceCap == 0 {
			continue
		}
		mw := 0.0
		if times := -u.Offer(u.Clip(0)) / (p.LinePriceCap + p.SurplusPrice); times > 1 {
			mw += times * (u.MaxMW - u.Clip(0))
		}
		if times := u.Offer(u.Clip(0)) / (p.LinePriceCap + p.ShortagePrice); times > 1 {
			mw += times * (u.Clip(0) - u.MinMW)
		}
		totalMW += mw
		if mw > mostMW {
			mostMW, gen = mw, u.ID
		}
	}
	return totalMW, gen
}

// An Oddity keeps the figure that is the largest multiple of the ordinary.
type Oddity struct {
	Excess float64
	Figure string
}

// Note keeps a figure if it is the strangest so far. format and id name it.
func (o *Oddity) Note(value, ordinary float64, format string, id int) {
	if e := math.Abs(value) / ordinary; e > o.Excess {
		*o = Oddity{e, fmt.Sprintf(format, id)}
	}
}

// strangestAmount looks at the region's loads, offers, links and losses.
func strangestAmount(data *grid.Region, units []interior.Unit) (o Oddity) {
	note := o.Note
	totalMW := 0.0
	for _, b := range data.Buses {
		totalMW += math.Abs(b.LoadMW + b.ShuntMW)
		note(b.LoadMW+b.ShuntMW, model.OrdinaryMW, "load at bus %d", b.ID)
	}
	note(totalMW, 10*model.OrdinaryMW, "total load, over %d buses,", len(data.Buses))
	for _, u := range units {
		if u.Kind != interior.Generator {
			continue
		}
		note(dense.Largest([]float64{u.MinMW, u.MaxMW}), model.OrdinaryMW, "limit on generator %d", u.ID)
		note(dense.Largest([]float64{u.Offer(u.MinMW), u.Offer(u.MaxMW)}), ordinaryOffer, "offer for generator %d", u.ID)
	}
	for _, l := range data.Links {
		note(dense.Largest([]float64{l.MinMW, l.MaxMW}), model.OrdinaryMW, "limit on link %d", l.ID)
	}
	for i := range data.Lines {
		note(data.Lines[i].LossSlope(), ordinaryLossSlope, "loss on branch %d", data.Lines[i].ID)
	}
	for i := range data.Ties {
		note(data.Ties[i].LossSlope(), ordinaryLossSlope, "loss on branch %d", data.Ties[i].ID)
	}
	mw, gen := outbidMW(data, units)
	note(mw, ordinaryOutbidMW, "offer for generator %d, which outbids the penalty prices,", gen)
	return o
}

// drivingMW bounds the power that a region's own loads, units and phase shifters can send along its lines.
func drivingMW(r *Region) (mw float64) {
	for _, idleMW := range r.IdleMW {
		mw += math.Abs(idleMW)
	}
	for _, u := range r.Units {
		mw += max(-u.MinMW, u.MaxMW)
	}
	return mw
}

// priceGain is how many times series capacitors can magnify a cap on shadow prices, with all the region's lines
// overloaded at once. Each line adds what it can carry beyond 1 MW for each MW, as the network is and after an outage.
func priceGain(r *Region, gains model.Gains) float64 {
	gain := 1 + gains.Excess
	for l := range r.Network.Lines {
		gain += max(0, dense.Largest(r.Network.PTDF(l))-1)
	}
	if survey := r.screening.survey; survey != nil {
		gain *= 1 + survey.ExcessFactors()
	}
	return gain
}

// Strangest looks at the region's network too.
func (c Copy) Strangest(saved *model.StandIn) Oddity {
	r := c.Region
	o := strangestAmount(r.Data, r.Units)
	note := o.Note
	// An outage that would throw more onto the other regions than any real line carries can overload
	// every branch in the pool at once, and no solve gets through that many pairs.
	if inside := r.screening.inside; inside != nil {
		angles := r.injections(r.states[0], func(u *interior.Unit, _ supply) float64 { return u.Clip(0) })
		r.Network.Spread(angles, sparse.Vector{})
		for i, l := range inside.Exposed {
			if line := inside.Sheet[i]; len(line.Terms) > 0 {
				note(r.Network.FlowMW(l, angles), ordinaryLineMW, "flow on branch %d", line.Branch)
			}
		}
	}
	// A negative reactance can also cancel lines outside the region, which nothing
	// here would show. But it did not in the last saved dispatch, so it is suspect
	// only if the region's network has changed since.
	rewired := saved != nil && !slices.EqualFunc(r.Network.Equivalent.Links, saved.Equivalent.Links, func(a, b sparse.Edge) bool {
		return a.From == b.From && a.To == b.To && dense.Within(1e-9*math.Abs(b.Weight), a.Weight-b.Weight)
	})
	for i, l := range r.Network.Lines {
		if l.MWPerRad < 0 {
			note(dense.Largest(r.Network.PTDF(i)), ordinaryLoopGain, "series compensation on branch %d", l.ID)
			if rewired {
				note(2, 1, "series compensation on branch %d", l.ID)
			}
		}
		note(l.ShiftMW, model.OrdinaryMW, "phase shift on branch %d", l.ID)
		note(min(l.MWPerRad, 0), mostNegative, "reactance of branch %d", l.ID)
		note(1/l.MWPerRad, 1/LeastMWPerRad, "reactance of branch %d", l.ID)
	}
	gains, totalMW := r.Network.Equivalent.Gains(r.Lines()), drivingMW(r)
	note(totalMW, grid.MaxLoadMW, "total capacity, over %d buses,", len(r.Data.Buses))
	note(gains.Radians(totalMW), ordinaryRadians, "reactance between its %d boundary buses", len(r.Network.Equivalent.Buses))
	if r.Data.Outline().Capacitors {
		note(priceGain(r, gains), ordinaryPriceGain, "series compensation, over %d lines,", len(r.Network.Lines))
	}
	for bus, id := range r.Network.Buses {
		for _, share := range r.Network.SharesOf(bus) {
			note(share.MWPerRad, ordinaryLoopGain, "series compensation around bus %d", id)
		}
	}
	return o
}
