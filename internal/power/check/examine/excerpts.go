package examine

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// This file convicts a leader by what some agents were sent, without the rest of the round.

// DisproveSlices returns what shows that no honest update has these slices for these inputs, or nil. The inputs are some
// of those that are present, in order. It also returns the regions whose slices are enough to show it.
func DisproveSlices(in []model.Input, told []model.Slice) (f *check.Flaw, regions []int) {
	if market.CheckInputs(in) != nil {
		return nil, nil
	}
	for i := range in {
		if told[i].Disclose || model.Discloses(in[i].Report) || told[i].Validate(in[i].Equivalent, len(in[i].Limits()), in[i].Bids().Count()) != nil {
			return nil, nil
		}
	}
	n, err := market.NewNetwork(in)
	if err != nil {
		return nil, nil
	}
	worst, bus := check.BorderPrices(n, in, told)
	if worst.Excess <= check.ProvenExcess {
		return nil, nil
	}
	e, id := n.Equivalents[worst.Input], n.BusID(bus)
	regions = []int{e.Region}
	for _, tie := range e.Ties {
		if (tie.From == id || tie.To == id) && !slices.Contains(regions, tie.Neighbour) {
			regions = append(regions, tie.Neighbour)
		}
	}
	return flaw("the price at bus %d does not follow from its neighbours' and the shadow prices", id), regions
}

// provenPrice is a thousand times what the replicas let a region's published price differ from its boundary values by.
const provenPrice = 1500 * model.LastDecimal

// DisprovePart returns what shows that no honest leader took some outputs and boundary values from one report, or nil.
func DisprovePart(o *model.Outputs, b *model.Boundary) *check.Flaw {
	if o.Validate() != nil || b.Validate() != nil {
		return nil
	}
	for i, due := range b.Published().Prices {
		bus := b.Buses[i]
		if price, found := o.Price(bus); found && !o.Borrows(bus) && math.Abs(price-due) > provenPrice+provenFactor*math.Abs(due) {
			return &check.Flaw{
				What:   fmt.Sprintf("the price that it publishes for bus %d is not that of the region's boundary values", bus),
				Prices: []check.ImpliedPrice{{Region: b.Region, Bus: bus, Signed: price, Implied: due}},
			}
		}
	}
	return nil
}
