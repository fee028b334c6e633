package model

import (
	"cmp"
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// An Award is reserve that a generator keeps. It is always above 0.
type Award struct {
	Gen, Product int
	MW           float64
}

// Awards are ascending by generator and then by product.
type Awards []Award

// SnappedAwardMW is how far publishing may move an award.
const SnappedAwardMW = 1e-10

// PublishedAwardMW removes the rounding that a full room leaves in an award.
func PublishedAwardMW(mw float64) float64 {
	if round := Rounded(mw, StepsPerUnit); dense.Within(SnappedAwardMW, mw-round) {
		return round
	}
	return mw
}

// CountedMW adds up the awards that count toward each requirement.
func (list Awards) CountedMW(rules grid.ReserveRules) map[grid.Requirement]float64 {
	mw := map[grid.Requirement]float64{}
	for _, a := range list {
		for _, q := range rules.Served(a.Gen, a.Product) {
			mw[q] += a.MW
		}
	}
	return mw
}

// CostsPerH is a stand-in's AwardsPerH, for a region with some offers.
func (list Awards) CostsPerH(offers []grid.ReserveOffer) (byProduct []float64) {
	for _, a := range list {
		at, offered := slices.BinarySearchFunc(offers, grid.ReserveOffer{Gen: a.Gen, Product: a.Product}, grid.ReserveOffer.Compare)
		if offered && offers[at].Price != 0 {
			byProduct = append(byProduct, make([]float64, max(0, a.Product-len(byProduct)))...)
			byProduct[a.Product-1] += float64(a.MW * offers[at].Price)
		}
	}
	return byProduct
}

// Validate rejects awards that the encoding would not carry exactly.
func (list Awards) Validate() error {
	var last Award
	for _, a := range list {
		inOrder := a.Gen > last.Gen || a.Gen == last.Gen && a.Product > last.Product
		named := a.Gen > 0 && a.Gen <= MaxID && a.Product > 0 && a.Product <= grid.MaxProducts
		if !inOrder || !named || !(a.MW > 0 && a.MW <= 2*MaxMW) {
			return errors.New("awards must be ascending by generator and product, above 0, and sane")
		}
		last = a
	}
	return nil
}

// validateReserves takes outputs whose generators are in order.
func (o *Outputs) validateReserves() error {
	for _, a := range o.Awards {
		if _, listed := o.output(a.Gen); !listed {
			return errors.New("an award is not for one of the region's generators")
		}
	}
	return cmp.Or(o.Awards.Validate(), validateObligations(o.Obligations))
}

func validateObligations(list []grid.Obligation) error {
	if slices.ContainsFunc(list, func(o grid.Obligation) bool { return !(o.MW > 0) || !onStep(o.MW, StepsPerUnit) }) {
		return errors.New("an obligation must be above 0, with at most six decimals")
	}
	return grid.CheckObligations(list)
}

// ObligedMW finds a region's part of a requirement among its valid obligations.
func ObligedMW(list []grid.Obligation, q grid.Requirement) float64 {
	if at, found := slices.BinarySearchFunc(list, q.ID(), func(o grid.Obligation, id int) int { return o.ID() - id }); found {
		return list[at].MW
	}
	return 0
}

// Code implements wire.Value. Each award is its generator and its product (unsigned), and its MW as an amount.
func (list *Awards) Code(c *wire.Coder) {
	wire.Each(c, (*[]Award)(list), MaxEntries, func(c *wire.Coder, a *Award) {
		wire.Uint(c, &a.Gen)
		wire.Uint(c, &a.Product)
		codeAmount(c, &a.MW)
	})
}

// CodeReserves codes the awards and the obligations.
func (o *Outputs) CodeReserves(c *wire.Coder) {
	o.Awards.Code(c)
	codeObligations(c, &o.Obligations)
}

func codeObligations(c *wire.Coder, list *[]grid.Obligation) {
	wire.Each(c, list, grid.MaxRequirements, CodeObligation)
}

// CodeObligation codes its zone and its product (unsigned), and its MW as a float.
func CodeObligation(c *wire.Coder, o *grid.Obligation) {
	codeRequirement(c, &o.Requirement)
	c.Float(&o.MW)
}

func codeRequirement(c *wire.Coder, q *grid.Requirement) {
	wire.Uint(c, &q.Zone)
	wire.Uint(c, &q.Product)
}

// CodeReserveRules codes a pool's products and zones.
func CodeReserveRules(c *wire.Coder, r *grid.ReserveRules) {
	wire.Each(c, &r.Products, grid.MaxProducts, func(c *wire.Coder, p *grid.Product) {
		c.String(&p.Name, grid.MaxProductName)
		c.String(&p.Direction, len(grid.Down))
		c.Float(&p.Minutes)
		codeUnlessZero(c, grid.MaxProducts, func() bool { return p.HoldMinutes == 0 }, func() { c.Float(&p.HoldMinutes) })
		wire.Each(c, &p.CountsToward, grid.MaxProducts, wire.Uint[int])
		wire.Each(c, &p.Shortfall, grid.MaxShortfallSteps, func(c *wire.Coder, s *grid.ShortfallStep) {
			c.Float(&s.Share)
			c.Float(&s.Price)
		})
	})
	wire.Each(c, &r.Zones, grid.MaxRequirements, func(c *wire.Coder, gens *[]int) {
		wire.Each(c, gens, grid.MaxZoneGens, wire.Uint[int])
	})
}

// codeReserves codes what a disclosure has of them.
func (d *Disclosure) codeReserves(c *wire.Coder) {
	wire.Each(c, &d.Reserves, MaxEntries, func(c *wire.Coder, o *grid.ReserveOffer) {
		wire.Uint(c, &o.Gen)
		wire.Uint(c, &o.Product)
		codeRating(c, &o.MW)
		codeRating(c, &o.Price)
	})
	wire.Each(c, &d.Capabilities, MaxEntries, func(c *wire.Coder, x *grid.Capability) {
		wire.Uint(c, &x.Gen)
		for _, v := range []*float64{&x.MinMW, &x.MaxMW, &x.RampUp, &x.RampDown, &x.RampMinutes} {
			codeRating(c, v)
		}
	})
	codeObligations(c, &d.Obligations)
}

func (d *Disclosure) sameReserves(e *Disclosure) bool {
	return slices.Equal(d.Reserves, e.Reserves) && slices.Equal(d.Capabilities, e.Capabilities) && slices.Equal(d.Obligations, e.Obligations)
}
