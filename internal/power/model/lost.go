package model

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// This file has what a dispatch publishes of losses. Every figure has six decimals.

// A Lost is what one island loses.
type Lost struct {
	Bus   int // its root, under whose region a dispatch lists it
	MW    float64
	Price float64 // of energy
	GapMW float64 // how far MW gave way from the sum of its tangents, either way
}

// AllLost is ascending by bus.
type AllLost []Lost

// Lost lists the islands with losses whose roots valid boundary values have.
func (b *Boundary) Lost() (list AllLost) {
	told := b.Losses.Published()
	for bus := 0; told != nil && bus < len(b.Buses); bus++ {
		if p := told.At(bus); p.Bus == b.Buses[bus] {
			x := Lost{Bus: p.Bus, MW: Rounded(p.MW, StepsPerUnit), Price: Rounded(p.Price, StepsPerUnit)}
			if math.Abs(b.Losses.At(bus).Price) == told.Cap {
				x.GapMW = Rounded(min(math.Abs(p.Below.MW-p.MW), MaxUnitMW), StepsPerUnit)
			}
			list = append(list, x)
		}
	}
	return list
}

// Validate rejects a list that the encoding would not carry exactly.
func (list AllLost) Validate() error {
	inexact := func(x Lost) bool {
		return x.GapMW < 0 || !onStep(x.MW, StepsPerUnit) || !onStep(x.Price, StepsPerUnit) || !onStep(x.GapMW, StepsPerUnit)
	}
	if !Ascending(list, func(x Lost) int { return x.Bus }) || slices.ContainsFunc(list, inexact) {
		return errors.New("islands' losses must be ascending by bus, with figures of six decimals")
	}
	return nil
}

// Code implements wire.Value. Each is its bus (unsigned), and its three figures in millionths (signed).
func (list *AllLost) Code(c *wire.Coder) {
	wire.Each(c, (*[]Lost)(list), MaxBoundaryBuses, func(c *wire.Coder, x *Lost) {
		wire.Uint(c, &x.Bus)
		for _, v := range []*float64{&x.MW, &x.Price, &x.GapMW} {
			codeSteps(c, v, StepsPerUnit, 0)
		}
	})
}

// PriceParts are two of the parts of the price at a bus whose island has losses. The rest of it is congestion.
type PriceParts struct {
	Bus          int
	Energy, Loss float64
}

// PartsAt finds those of a bus.
func (o *Outputs) PartsAt(bus int) (parts PriceParts, ok bool) {
	if at, ok := slices.BinarySearchFunc(o.Parts, bus, func(p PriceParts, bus int) int { return p.Bus - bus }); ok {
		return o.Parts[at], true
	}
	return PriceParts{}, false
}

// CodeLossMW codes that in millionths (signed).
func (o *Outputs) CodeLossMW(c *wire.Coder) { codeSteps(c, &o.LossMW, StepsPerUnit, 0) }

// CodeParts codes each as its bus, its energy and its loss, all less the one before, and the last two in millionths (signed).
func (o *Outputs) CodeParts(c *wire.Coder) {
	var lastBus int
	var energy, loss int64
	wire.Each(c, &o.Parts, MaxEntries, func(c *wire.Coder, p *PriceParts) {
		gap := p.Bus - lastBus
		wire.Uint(c, &gap)
		lastBus += min(gap, MaxID+1)
		if c.Decoding() {
			p.Bus = lastBus
		}
		if lastBus > MaxID {
			c.Fail("an ID is out of range")
		}
		energy, loss = codeSteps(c, &p.Energy, StepsPerUnit, energy), codeSteps(c, &p.Loss, StepsPerUnit, loss)
	})
}

// validateLosses takes outputs whose prices are in order.
func (o *Outputs) validateLosses() error {
	prices := o.Prices
	for _, p := range o.Parts {
		at := slices.IndexFunc(prices, func(x Price) bool { return x.Bus == p.Bus })
		if at < 0 || p.Energy == 0 || !onStep(p.Energy, StepsPerUnit) || !onStep(p.Loss, StepsPerUnit) {
			return errors.New("only a bus that has a price has its parts, in order, with six decimals and some energy")
		}
		prices = prices[at+1:]
	}
	if !onStep(o.LossMW, StepsPerUnit) {
		return errors.New("a region's losses must have at most six decimals and 15 digits")
	}
	return nil
}
