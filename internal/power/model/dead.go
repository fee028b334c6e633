package model

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// A DeadBus is cut off from the rest of the grid, in a piece where no power is made or taken.
// See interior.Status for how a region finds those.
type DeadBus struct {
	Bus int
	// PricedAs is the nearest live bus of the region, whose price this one is given. It is 0 if the bus keeps
	// its own price: because an offer or a load that is not served still sets one, or because no live bus is in reach.
	PricedAs int
}

// DeadBus finds a bus among the dead.
func (o *Outputs) DeadBus(bus int) (entry DeadBus, dead bool) {
	at, dead := slices.BinarySearchFunc(o.Dead, bus, func(d DeadBus, bus int) int { return d.Bus - bus })
	if !dead {
		return DeadBus{}, false
	}
	return o.Dead[at], true
}

// Borrows reports whether a bus has another's price, in place of the one that the market gave it.
func (o *Outputs) Borrows(bus int) bool {
	entry, _ := o.DeadBus(bus)
	return entry.PricedAs != 0
}

// validateDead takes outputs whose prices are in order.
func (o *Outputs) validateDead() error {
	if !Ascending(o.Dead, func(d DeadBus) int { return d.Bus }) {
		return errors.New("dead buses must be in order")
	}
	for _, d := range o.Dead {
		price, listed := o.Price(d.Bus)
		if !listed {
			return errors.New("a dead bus is not among the region's prices")
		}
		if d.PricedAs == 0 {
			continue
		}
		lent, listed := o.Price(d.PricedAs)
		_, alsoDead := o.DeadBus(d.PricedAs)
		if !listed || alsoDead || price != lent {
			return errors.New("a dead bus does not have the price of the live bus that it names")
		}
	}
	return nil
}

// Code implements wire.Value.
func (d *DeadBus) Code(c *wire.Coder) {
	wire.Uint(c, &d.Bus)
	wire.Uint(c, &d.PricedAs)
}

// Ends are the buses that a line would join, if it were in service.
type Ends struct{ From, To int }

// Code implements wire.Value.
func (e *Ends) Code(c *wire.Coder) {
	wire.Uint(c, &e.From)
	wire.Uint(c, &e.To)
}
