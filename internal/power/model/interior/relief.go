package interior

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A bus's shortage or surplus gives way in up to three tiers. Only a gateway has the last two.
const (
	ordinaryTier = iota // at the penalty price
	loopTier            // loop flow that is one member's word, at the LoopFlowPrice
	firmTier            // loop flow that other members confirm, or that stays among one member's gateways, at the FirmPrice
	Tiers
)

// Tier is that of a shortage or a surplus.
func (u *Unit) Tier() int { return u.segment }

// LoopFlowPrice is where a gateway's loop flow gives way, if other loads or outputs do so at penaltyPrice.
// Nobody in the pool can cut a loop flow, so those go first. But its size is one member's word, and at
// a much higher price a false one would overload the pool's lines, and set what others pay.
func LoopFlowPrice(penaltyPrice float64) float64 { return penaltyPrice + 1 }

// FirmPrice is where the loop flow that other members confirm gives way. That flow adds up to 0, so lines that can be
// overloaded can always carry it. The price is there only so that a pool with hard limits on lines has a dispatch too.
func FirmPrice(p grid.Penalties) float64 {
	return min(10*(p.ShortagePrice+p.SurplusPrice+p.LinePriceCap+p.ContingencyPriceCap+1), 2*grid.MaxPenalty)
}

// gatewaysOf returns the part of each gateway's loop flow that is its holder's word alone, by bus.
func gatewaysOf(data *grid.Region) map[int]float64 {
	isGateway, ownWordMW := data.GatewayBuses(), map[int]float64{}
	takenMW, givenMW := 0.0, 0.0
	for _, b := range data.Buses {
		if isGateway[b.ID] {
			ownWordMW[b.ID] = b.LoadMW
			takenMW, givenMW = takenMW+max(b.LoadMW, 0), givenMW+max(-b.LoadMW, 0)
		}
	}
	innerMW := min(takenMW, givenMW)
	if data.OffersLimited { // otherwise two offers could make any flow between its buses as firm
		innerMW = min(innerMW, data.Firm.InnerMW)
	}
	for bus, mw := range ownWordMW {
		firmMW, allMW := innerMW+max(data.Firm.NetMW, 0), takenMW
		if mw < 0 {
			firmMW, allMW = innerMW+max(-data.Firm.NetMW, 0), givenMW
		}
		if mw != 0 && firmMW > 0 {
			ownWordMW[bus] = model.Rounded(float64(mw*max(1-firmMW/allMW, 0)), model.StepsPerUnit)
		}
	}
	return ownWordMW
}

// A relief is the shortages of a region's buses, or their surpluses.
type relief struct {
	kind    kind
	sign    float64 // of what it injects
	price   float64
	unitsMW []float64 // what each bus's generators add to its bound
}

// appendUnits adds those of each bus, by rising price. It takes what gatewaysOf returns.
func (r *relief) appendUnits(units []Unit, data *grid.Region, gateways map[int]float64) []Unit {
	prices := [Tiers]float64{r.price, LoopFlowPrice(r.price), FirmPrice(data.Penalties)}
	for bus, b := range data.Buses {
		first, leftMW := len(units), r.leftMW(bus, b, gateways)
		for tier, price := range prices {
			nearMW, farMW := leftMW[tier+1], leftMW[tier]
			if farMW-nearMW < leastRangeMW {
				continue
			}
			near, far := 0-r.sign*nearMW, -r.sign*farMW
			line := grid.Gen{ID: b.ID, Bus: b.ID, MinMW: min(near, far), MaxMW: max(near, far), C1: r.sign * price}
			u := NewUnit(line, UnitKey{Source{r.kind, b.ID}, tier}, bus, -far, line.C1)
			u.cheaperMW = r.sign * (leftMW[ordinaryTier] - farMW)
			units = append(units, u)
		}
		if r.sign < 0 {
			slices.Reverse(units[first:])
		}
	}
	return units
}

// leftMW returns how much of a bus's load or output has yet to give way before each tier does, and then a 0.
func (r *relief) leftMW(bus int, b grid.Bus, gateways map[int]float64) (mw [Tiers + 1]float64) {
	mw[ordinaryTier] = max(r.sign*(b.LoadMW+b.ShuntMW), 0) + r.unitsMW[bus]
	ownWordMW, isGateway := gateways[b.ID]
	if !isGateway {
		return mw
	}
	scheduledMW := max(r.sign*b.ShuntMW, 0) + r.unitsMW[bus]
	mw[loopTier] = max(mw[ordinaryTier]-scheduledMW, 0)
	mw[ordinaryTier] = mw[loopTier] + scheduledMW
	if ownWordMW != b.LoadMW {
		mw[firmTier] = max(mw[loopTier]-math.Abs(ownWordMW), 0)
	}
	return mw
}
