package region

import (
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
)

// A region sums the units that it does not offer into aggregates: by the way in which they can move, and by bands
// of distance between offer and price. Those steer a round to nearly the right prices and flows, so that the
// next has the offers and the limits that it needs. The bands end at firstBand, and at each multiple of that by bandRatio.
const (
	firstBand = narrowestBlur // $/MWh
	bandRatio = 2
	leastRise = 0.1 // $/MWh, over an aggregate's size
)

// A pool is the units behind one aggregate. They are all at a limit, and move together.
type pool struct {
	side    float64 // 1 if they can only rise, and -1 if they can only fall
	members []member
}

// A member asks for a price that is worse than its offer, and shows no more of that than its cell: see blur.go.
type member struct {
	unit    int
	price   float64
	rise    float64 // of that price, for each MW
	injects float64 // at its bus, for each MW: see awardPools
}

// pools sorts out the units that a book does not offer.
func (r *Region) pools(b *book, offered []bool, prices []float64) (pools []pool) {
	bands := map[float64][]member{}                               // by their far edge, which is negative for units that can only fall
	var resting [interior.Tiers * (interior.Surplus + 1)][]member // by tier, and then by kind
	for i := range r.Units {
		switch u := &r.Units[i]; {
		case offered[i], blocked(u, b, i):
		case u.Resting(b.fromMW[i]): // its price is public, so it can ask for just a little more
			at := int(u.Kind) + u.Tier()*int(interior.Surplus+1)
			resting[at] = append(resting[at], member{i, u.C1 + math.Copysign(firstBand, u.C1), u.Rise, 1})
		case u.Movable():
			edge, price, rise := bandOf(u, b.fromMW[i], prices[u.BusIndex])
			bands[edge] = append(bands[edge], member{i, price, rise, 1})
		}
	}
	for _, edge := range slices.Sorted(maps.Keys(bands)) {
		pools = append(pools, pool{math.Copysign(1, edge), bands[edge]})
	}
	for _, members := range resting { // all shortages are one aggregate, which shows no bus's load, and so are all surpluses
		if len(members) > 0 {
			pools = append(pools, pool{math.Copysign(1, members[0].price), members})
		}
	}
	return pools
}

// bandOf returns the far edge of the band of a unit that is at a limit, the far side of its cell, and the rise that it may show. The bands
// move with the price, so their edges would close in on an offer over many rounds. They go by that side instead.
func bandOf(u *interior.Unit, fromMW, price float64) (edge, farSide, rise float64) {
	blur := sharpen(u, interior.WidestBlur, price, firstBand)
	bid, rise := u.Blurred(blur).Bid(fromMW), u.Rise
	if blur == interior.WidestBlur && isCheap(u) {
		blur, bid.Price, rise = 2*interior.CheapOffer, 0, 0
	}
	for edge = firstBand; edge <= distanceOf(&bid, price)+blur/2; {
		edge *= bandRatio
	}
	if bid.HighMW == 0 {
		return -edge, bid.Price - blur/2, rise
	}
	return edge, bid.Price + blur/2, rise
}

// sizeMW is how far a pool's units can move, as far as that counts towards their shares.
func (r *Region) sizeMW(p pool) (mw float64) {
	for _, m := range p.members {
		mw += interior.SpanMW(r.Bidders[m.unit].Gen)
	}
	return mw
}

// aggregate begins at the mean of what its members ask for, and ends at the worst. So if any of it is taken, one of
// their prices has passed that member's offer. That unit then wants to move and is offered, so every such round makes progress.
func (r *Region) aggregate(p pool, monitored []*monitoredLine) (b model.Bid) {
	sizeMW, worst, shares := r.sizeMW(p), math.Inf(-1), make([]float64, len(r.IdleMW))
	for _, m := range p.members {
		u := &r.Bidders[m.unit]
		spanMW := interior.SpanMW(u.Gen)
		b.Price += spanMW / sizeMW * m.price
		shares[u.BusIndex] += m.injects * spanMW / sizeMW
		worst = max(worst, p.side*m.price+m.rise*spanMW)
	}
	b.Effects = r.Network.Losses().Effects(shares)
	angles := r.Network.Vector(shares)
	b.ShiftFactors = r.Network.Spread(angles, sparse.Vector{})
	for _, w := range monitored {
		b.ShiftFactors = append(b.ShiftFactors, r.Network.DrivenMW(w.line, angles))
	}
	sizeMW = min(sizeMW, model.MaxMW)
	b.LowMW, b.HighMW = min(0, p.side*sizeMW), max(0, p.side*sizeMW)
	b.Rise = min(max(max(worst-p.side*b.Price, leastRise)/sizeMW, model.TieRise/model.NeutralMW), model.MaxPrice)
	return b
}

// anglesWithPools returns every bus's angle as if a state's units also delivered what was taken of some aggregates.
// Those are the flows that its round scheduled, and the next round's will be near them.
func (r *Region) anglesWithPools(s *state, pools []pool, takenMW []float64) sparse.Vector {
	injectionsMW := slices.Clone(r.IdleMW)
	for i, u := range r.Units {
		injectionsMW[u.BusIndex] += s.supplies[i].mw
	}
	for k, p := range pools {
		share := takenMW[k] / r.sizeMW(p)
		for _, m := range p.members {
			injectionsMW[r.Bidders[m.unit].BusIndex] += m.injects * share * interior.SpanMW(r.Bidders[m.unit].Gen)
		}
	}
	angles := r.lessLosses(r.Network.Vector(injectionsMW), s.slice)
	r.Network.Spread(angles, s.slice.WideAngles())
	return angles
}
