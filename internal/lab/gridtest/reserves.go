package gridtest

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Reserves are what a dispatch says of them. Whatever is missing is 0.
type Reserves struct {
	Market             grid.Market
	AwardMW            map[Offer]float64
	RequiredMW, Shadow map[grid.Requirement]float64
}

// An Offer names one of reserve.
type Offer struct{ Gen, Product int }

// NewReserves returns empty ones to fill in.
func NewReserves(m grid.Market) Reserves {
	return Reserves{m, map[Offer]float64{}, map[grid.Requirement]float64{}, map[grid.Requirement]float64{}}
}

func (x Reserves) counts(o Offer, q grid.Requirement) bool {
	return (o.Product == q.Product || slices.Contains(x.Market.Products[o.Product-1].CountsToward, q.Product)) &&
		(q.Zone == 0 || slices.Contains(x.Market.Zones[q.Zone-1], o.Gen))
}

// CheckRequirements sees that each one's price is on its demand curve.
func (x Reserves) CheckRequirements() error {
	for q, shadow := range x.Shadow {
		if x.RequiredMW[q] == 0 && shadow != 0 {
			return fmt.Errorf("%v has a price, and no requirement", q)
		}
	}
	for q, requiredMW := range x.RequiredMW {
		shortMW := requiredMW
		for o, mw := range x.AwardMW {
			if x.counts(o, q) {
				shortMW -= mw
			}
		}
		priceAt := func(mw float64) float64 {
			steps := slices.Concat([]grid.ShortfallStep{{}}, x.Market.Products[q.Product-1].Shortfall)
			if at := slices.IndexFunc(steps, func(s grid.ShortfallStep) bool { return min(mw/requiredMW, 1) <= s.Share }); at >= 0 {
				return steps[at].Price
			}
			return math.Inf(1)
		}
		if exceeds(span{priceAt(shortMW - ToleranceMW), priceAt(shortMW + ToleranceMW)}.beyond(x.Shadow[q]), TolerancePrice) {
			return fmt.Errorf("%v is %g MW short of %g, at a price of %g", q, shortMW, requiredMW, x.Shadow[q])
		}
	}
	return nil
}

// A room is one limit on a generator's awards, and perhaps on its output.
type room struct {
	perOutputMW float64
	products    []int
	mostMW      float64
}

// rooms lists them all, for a generator as its region has it and as InMarket has.
func (x Reserves) rooms(own, narrowed grid.Gen) (list []room) {
	add := func(sign, minutes, perOutputMW, mostMW float64) {
		r := room{perOutputMW: perOutputMW, mostMW: mostMW}
		for i, p := range x.Market.Products {
			if p.Sign() == sign && cmp.Or(p.Minutes, math.Inf(1)) <= minutes {
				r.products = append(r.products, i+1)
			}
		}
		list = append(list, r)
	}
	add(1, math.Inf(1), 1, own.MaxMW)
	add(-1, math.Inf(1), -1, -own.MinMW)
	add(1, x.Market.RampMinutes, 1, narrowed.MaxMW)
	add(-1, x.Market.RampMinutes, -1, -narrowed.MinMW)
	for _, p := range x.Market.Products {
		if rate := max(p.Sign()*own.RampUp, -p.Sign()*own.RampDown); rate*p.Minutes*x.Market.RampMinutes > 0 {
			add(p.Sign(), p.Minutes, 0, rate*p.Minutes)
		}
	}
	return list
}

// ChargeRooms finds prices for each generator's full rooms, at which its output and its awards are all best responses.
// It adds them to the offers of narrowed, which InMarket made of own. The other checks then need know nothing of reserves.
func (x Reserves) ChargeRooms(own, narrowed *grid.Region, d Dispatch) error {
	offers := map[Offer]grid.ReserveOffer{}
	for _, o := range own.Reserves {
		if own.Gen(o.Gen).InService {
			offers[Offer{o.Gen, o.Product}] = o
		}
	}
	for i := range own.Gens {
		g := &narrowed.Gens[i]
		var rooms []room
		if g.InService {
			rooms = x.rooms(own.Gens[i], *g)
		}
		charge, err := x.charge(*g, rooms, offers, d)
		if err != nil {
			return err
		}
		g.C1, g.Curve = g.C1+charge, slices.Clone(g.Curve)
		for k := range g.Curve {
			g.Curve[k].Price += charge
		}
	}
	return nil
}

// charge is what a generator's rooms cost each MW of its output.
func (x Reserves) charge(g grid.Gen, rooms []room, offers map[Offer]grid.ReserveOffer, d Dispatch) (float64, error) {
	prices := make([]span, len(rooms))
	weights := make([][]float64, 1+len(x.Market.Products)) // by room, for the output and then each product
	for k := range weights {
		weights[k] = make([]float64, len(rooms))
	}
	for n, r := range rooms {
		leftMW := r.mostMW - r.perOutputMW*d.MW[g.ID]
		weights[0][n] = r.perOutputMW
		for _, product := range r.products {
			weights[product][n], leftMW = 1, leftMW-x.AwardMW[Offer{g.ID, product}]
		}
		if exceeds(-leftMW, ToleranceMW) {
			return 0, fmt.Errorf("generator %d lacks %g MW of room for its awards", g.ID, -leftMW)
		} else if leftMW <= ToleranceMW {
			prices[n].high = math.Inf(1)
		}
	}
	mw, lmp := d.MW[g.ID], d.LMP[g.Bus]
	lowMW, highMW := limits(g)
	conditions := []condition{{weights[0], affordable(mw, span{lowMW, highMW}, span{lmp - offerAt(g, mw+ToleranceMW), lmp - offerAt(g, mw-ToleranceMW)})}}
	for product := 1; product < len(weights); product++ {
		name := Offer{g.ID, product}
		mw, rangeMW, margin := x.AwardMW[name], span{0, offers[name].MW}, -offers[name].Price
		if exceeds(rangeMW.beyond(mw), ToleranceMW) {
			return 0, fmt.Errorf("generator %d is awarded %g MW of product %d, and offered %g", g.ID, mw, product, rangeMW.high)
		}
		for q, shadow := range x.Shadow {
			if x.counts(name, q) {
				margin += shadow
			}
		}
		conditions = append(conditions, condition{weights[product], affordable(mw, rangeMW, span{margin, margin})})
	}
	found, ok := satisfy(prices, conditions)
	if !ok {
		return 0, fmt.Errorf("the output and the awards of generator %d are no best response to their prices", g.ID)
	}
	return dot(weights[0], found), nil
}

// affordable is what rooms may charge something that earns a margin, if it is to stay where it is.
func affordable(mw float64, rangeMW, margin span) span {
	charge := span{margin.low - TolerancePrice/2, margin.high + TolerancePrice/2}
	if mw <= rangeMW.low+ToleranceMW {
		charge.high = math.Inf(1)
	}
	if mw >= rangeMW.high-ToleranceMW {
		charge.low = math.Inf(-1)
	}
	return charge
}

// RandomReserves gives some regions offers, obligations and ramp rates, and returns a market for them. Many offers tie.
// One seed's market and ramp rates are the same in every interval. Each requirement has a demand curve.
func RandomReserves(seed uint64, interval int, regions []*grid.Region) grid.Market {
	b := builder{Rand: rand.New(rand.NewPCG(seed, 1<<32))}
	m := grid.Market{Penalties: regions[0].Penalties, RampMinutes: b.pick(0, 5, 10)}
	m.Zones = make([][]int, b.IntN(3))
	for range 1 + b.IntN(5) {
		m.Products = append(m.Products, b.product(m.Products))
	}
	for _, r := range regions {
		for i := range r.Gens {
			g := &r.Gens[i]
			g.RampUp, g.RampDown = b.pick(0, 1, b.between(0, 10)), b.pick(0, 1, b.between(0, 10))
			for z := range m.Zones {
				if b.chance(0.5) {
					m.Zones[z] = append(m.Zones[z], g.ID)
				}
			}
		}
	}
	for _, gens := range m.Zones {
		slices.Sort(gens)
	}
	b.Rand = rand.New(rand.NewPCG(seed, 1<<33+uint64(interval)))
	for _, r := range regions {
		b.addReserves(r, m.ReserveRules)
	}
	return m
}

func (b builder) product(earlier []grid.Product) grid.Product {
	p := grid.Product{Direction: []string{grid.Up, grid.Up, grid.Down}[b.IntN(3)], Minutes: b.pick(0, 5, 10, 30)}
	for k, other := range earlier {
		if other.Direction == p.Direction && b.chance(0.6) {
			p.CountsToward = append(p.CountsToward, k+1)
		}
	}
	if b.chance(0.5) {
		p.Shortfall = []grid.ShortfallStep{{Share: b.pick(0.1, 0.5), Price: b.pick(2, 5, 30)}}
	}
	p.Shortfall = append(p.Shortfall, grid.ShortfallStep{Share: 1, Price: b.pick(50, 850, 5000)})
	return p
}

func (b builder) addReserves(r *grid.Region, rules grid.ReserveRules) {
	for _, g := range r.Gens {
		for k := range rules.Products {
			if b.chance(0.6) {
				r.Reserves = append(r.Reserves, grid.ReserveOffer{Gen: g.ID, Product: k + 1, MW: b.pick(10, 1000, b.between(0, 50)), Price: b.pick(0, 0, 2, 5, b.between(0, 10))})
			}
		}
	}
	for zone := range 1 + len(rules.Zones) {
		for k := range rules.Products {
			if b.chance(0.4) {
				r.Obligations = append(r.Obligations, grid.Obligation{Requirement: grid.Requirement{Zone: zone, Product: k + 1}, MW: b.pick(10, b.between(0, 100))})
			}
		}
	}
}
