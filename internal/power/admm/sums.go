package admm

import (
	"fmt"
	"math"
	"slices"
)

// The checks in this file need only what a dispatch publishes, so every reader
// makes them. Their tolerances are wider than all that Claim.Consistent and
// CheckBorder let through, so a dispatch that witnesses have passed never fails.

// CheckRevenue sees that the generators' revenue is their outputs at their own
// buses' prices. genBuses has one bus for each output.
func (o *Outputs) CheckRevenue(genBuses []int) error { return o.checkRevenue(genBuses, 2) }

func (o *Outputs) checkRevenue(genBuses []int, k leeway) error {
	wantPerH, sizePerH := o.revenuePerH(genBuses)
	if !within(k*(1/stepsPerDollar+1e-9*sizePerH), o.GenRevenuePerH-wantPerH) {
		return fmt.Errorf("it says that its generators earn %.4f $/h, but its outputs and prices give %.4f $/h", o.GenRevenuePerH, wantPerH)
	}
	return nil
}

// revenuePerH returns the generators' revenue, and the sum of its terms' sizes.
func (o *Outputs) revenuePerH(genBuses []int) (sum, size float64) {
	for i, g := range o.Gens {
		price, _ := o.price(genBuses[i])
		sum, size = sum+price*g.MW, size+math.Abs(price*g.MW)
	}
	return sum, size
}

func (o *Outputs) price(bus int) (lmp float64, ok bool) {
	if at, ok := slices.BinarySearchFunc(o.Prices, bus, func(p Price, bus int) int { return p.Bus - bus }); ok {
		return o.Prices[at].LMP, true
	}
	return 0, false
}

// A Balance adds up the generation and load of a whole pool.
type Balance struct {
	surplusMW   float64
	gens, buses int
}

// Add counts one region, whether it is absent or not, which has so many buses.
func (b *Balance) Add(o *Outputs, buses int) {
	b.surplusMW, b.gens, b.buses = b.surplusMW+o.surplusMW(), b.gens+len(o.Gens), b.buses+buses
}

// AddCurtailed counts what an absent region's held exchange has given way by.
func (b *Balance) AddCurtailed(list Curtailments) {
	for _, v := range list {
		b.surplusMW += v.MW
	}
}

// Check sees that generation meets load, to within 10 W for each generator and
// bus. If limits gave way for an absent region, each island may be out by more.
// A reader cannot count the islands, so each bus counts as one.
func (b *Balance) Check(anyAbsent bool) error {
	toleranceMW := 10 * step * float64(b.gens+b.buses)
	if anyAbsent {
		toleranceMW += islandShare * maxSlackMW * float64(b.buses)
	}
	if !within(toleranceMW, b.surplusMW) {
		return fmt.Errorf("the pool's generation less its load is %.6f MW", b.surplusMW)
	}
	return nil
}
