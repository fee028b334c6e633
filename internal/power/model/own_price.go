package model

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// An OwnPrice is what a generator that may be lost answers to and is paid, in $/MWh: its bus's price, less the worth of what
// its loss would put on full branches. It is the price at the far end of its lead: see grid.Lead.
type OwnPrice struct {
	Gen int
	LMP float64
}

func (p *OwnPrice) fields() (*int, *float64) { return &p.Gen, &p.LMP }

// OwnPrice is nil for a generator that is paid its bus's price.
func (o *Outputs) OwnPrice(gen int) *float64 {
	if at, ok := slices.BinarySearchFunc(o.OwnPrices, gen, func(p OwnPrice, gen int) int { return p.Gen - gen }); ok {
		return new(o.OwnPrices[at].LMP)
	}
	return nil
}

// AddPrice rounds and lists that of the next bus of a network.
func (o *Outputs) AddPrice(bus int, price float64) {
	price = RoundedFigure(price)
	if grid.IsLead(bus) {
		o.OwnPrices = append(o.OwnPrices, OwnPrice{grid.GenOfLead(bus), price})
	} else {
		o.Prices = append(o.Prices, Price{Bus: bus, LMP: price})
	}
}

// AllPrices lists those that AddPrice was given.
func (o *Outputs) AllPrices() []Price {
	all := slices.Clip(o.Prices)
	for _, p := range o.OwnPrices {
		all = append(all, Price{Bus: grid.Lead(p.Gen), LMP: p.LMP})
	}
	return all
}

// CodeOwnPrices codes those.
func (o *Outputs) CodeOwnPrices(c *wire.Coder) { codePrices(c, &o.OwnPrices, (*OwnPrice).fields) }
