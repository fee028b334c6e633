package synth

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// storesShare is the power of all the stores together, as a share of the first interval's load.
const storesShare = 0.03

// UsualStores is how many stores suit a grid of so many buses.
func UsualStores(buses int) int { return max(2, buses/100) }

// addStores adds batteries of one to four hours at buses that have load. They can always idle, so every interval stays
// feasible. They come last, so the rest of the workload is the same without them.
//
// Each is read only in the first interval. It asks $2/MWh either way for its wear, and its worth falls as it fills, from
// well above the usual price to below it. It offers a fifth of its power as each product, which it must hold for half an hour.
func (b *builder) addStores(m *grid.Market, count int) error {
	switch {
	case count == 0:
		return nil
	case count < 0 || count > len(b.Buses):
		return fmt.Errorf("cannot make %d stores at %d buses: ask for 0 to %[2]d", count, len(b.Buses))
	case m.RampMinutes == 0:
		return errors.New("stores need the market, whose ramp_minutes says how long an interval is")
	}
	loadMW, first := 0.0, &b.changes[0]
	for _, bus := range b.Buses {
		loadMW += bus.LoadMW
	}
	var prices []float64
	for _, g := range b.Gens {
		prices = append(prices, g.C1+g.C2*g.MaxMW)
	}
	slices.Sort(prices)
	usual := max(prices[len(prices)/2], 10)
	for range count {
		gen, mw := len(b.Gens)+1, max(round(storesShare*loadMW/float64(count)*b.spread(0.5), 1), 0.1)
		fullMWh := round(mw*float64(1+b.IntN(4)), 1)
		lowMWh, worth := round(0.1*fullMWh, 2), usual*b.spread(0.15)
		b.Gens = append(b.Gens, grid.Gen{ID: gen, Bus: 1 + b.IntN(b.lowBuses), InService: true, MinMW: -mw, MaxMW: mw})
		first.Curves = append(first.Curves, grid.OfferCurve{Gen: gen, Points: grid.Curve{{Price: -2}, {Price: 2}}})
		first.Stores = append(first.Stores, grid.StoreSetting{Gen: gen, MinMWh: &lowMWh, MaxMWh: &fullMWh,
			Charge: new(round(b.between(0.9, 0.96), 2)), Discharge: new(round(b.between(0.9, 0.96), 2))})
		first.Energy = append(first.Energy, grid.Reading{Gen: gen, MWh: round(fullMWh*b.between(0.2, 0.9), 2)})
		first.Worth = append(first.Worth, grid.Worth{Gen: gen, Points: []grid.WorthPoint{{MWh: lowMWh, Price: round(4*worth, 2)},
			{MWh: round(0.4*fullMWh, 2), Price: round(1.2*worth, 2)}, {MWh: fullMWh, Price: round(0.6*worth, 2)}}})
		for i := range m.Products {
			m.Products[i].HoldMinutes = 30
			first.Reserves = append(first.Reserves, grid.ReserveSetting{Gen: gen, Product: i + 1, MW: new(round(0.2*mw, 2)), Price: new(1.0)})
		}
	}
	return nil
}
