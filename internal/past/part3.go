package past

import (
	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/past/coding"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Part3 is what a dispatch of format 3 or 4 says of one region.
type Part3 struct {
	Dates
	Outputs   model.Outputs
	Starts    model.Starts
	Overloads model.Overloads
	Curtailed model.Curtailments
	// Listing may have pairs with no price. Format 3 let those go, and listed how far they were over.
	Listing model.Listing
	// Unguarded says that format 3 left an absent region's lines out of N-1.
	Unguarded         bool
	Exchanges         model.Exchanges
	Boundary, StandIn pool.Hash
}

// Dates are the fields that a Part3 and its leaf both begin with.
type Dates struct {
	Region                      int
	Covered, Inputs, HeadroomMW uint64
	Commitment                  pool.Hash
}

func (d *Dates) code(c *wire.Coder) {
	wire.Uint(c, &d.Region)
	for _, n := range []*uint64{&d.Covered, &d.Inputs, &d.HeadroomMW} {
		wire.Uint(c, n)
	}
	d.Commitment.Code(c)
}

// NewPart returns an empty part of the format that an encoding is in, or nil if that is no past one.
// A part of format 1 or 2 never begins with a zero, one of format 3 or 4 has one zero, and a later one has two.
func NewPart(encoding []byte) AnyPart {
	switch {
	case len(encoding) < 2:
		return nil
	case encoding[0] != 0:
		return new(Part)
	case encoding[1] != 0:
		return new(Part3)
	}
	return nil
}

// Suits implements AnyPart.
func (p *Part3) Suits(r *pool.Roster) bool { return r.IsPast() && !r.IsFormat1or2() }

func (p *Part3) place() (region int, covered uint64) { return p.Region, p.Covered }

// Code implements wire.Value.
func (p *Part3) Code(c *wire.Coder) {
	c.Fixed([]byte{0})
	p.code(c)
	coding.Outputs(c, &p.Outputs)
	coding.SetPoints(c, (*[]model.Output)(&p.Starts))
	p.codeLimits(c)
	coding.Losses(c, &p.Listing.Lost)
	coding.Exchanges(c, &p.Exchanges)
	p.Boundary.Code(c)
	p.StandIn.Code(c)
}

func (p *Part3) codeLimits(c *wire.Coder) {
	coding.Overloads(c, &p.Overloads)
	coding.Curtailments(c, &p.Curtailed)
	coding.Limits(c, &p.Listing, &p.Unguarded)
}

// Leaf implements AnyPart.
func (p *Part3) Leaf() merkle.Hash { return p.Across().Leaf() }

// An Across is the leaf of a Part3 with that part's exchanges, as a neighbour's excerpt has them.
type Across struct {
	Dates
	Exchanges model.Exchanges

	outputs, prices, overloads, exchanges, boundary, standIn pool.Hash
}

// Across hashes the part's lists. The empty ones at the end of each digest are left out.
func (p *Part3) Across() *Across {
	o := &p.Outputs
	outputs := pool.Digest("outputs", pool.Fields(func(c *wire.Coder) {
		coding.Quantities(c, o)
		if len(o.Awards)+len(o.Obligations) > 0 || o.LossMW != 0 {
			coding.Reserves(c, o)
		}
		if o.LossMW != 0 {
			coding.Millionths(c, &o.LossMW, 0)
		}
	}))
	prices := pool.Digest("prices", pool.Fields(func(c *wire.Coder) {
		coding.Prices(c, o)
		coding.SetPoints(c, (*[]model.Output)(&p.Starts))
		if len(o.OwnPrices)+len(o.Parts) > 0 {
			coding.OwnPrices(c, o)
		}
		if len(o.Parts) > 0 {
			coding.PriceParts(c, o)
		}
	}))
	overloads := pool.Digest("overloads", pool.Fields(func(c *wire.Coder) {
		p.codeLimits(c)
		if len(p.Listing.Lost) > 0 {
			coding.Losses(c, &p.Listing.Lost)
		}
	}))
	return &Across{p.Dates, p.Exchanges, outputs, prices, overloads, exchangesDigest(p.Exchanges), p.Boundary, p.StandIn}
}

func exchangesDigest(list model.Exchanges) pool.Hash {
	return pool.Digest("exchanges", pool.Fields(func(c *wire.Coder) { coding.Exchanges(c, &list) }))
}

// Leaf is that of the part.
func (a *Across) Leaf() merkle.Hash {
	digest := pool.Digest("leaf", pool.Fields(a.codeLeaf))
	return merkle.Leaf(digest[:])
}

func (a *Across) codeLeaf(c *wire.Coder) {
	a.code(c)
	for _, digest := range []*pool.Hash{&a.outputs, &a.prices, &a.overloads, &a.exchanges, &a.boundary, &a.standIn} {
		digest.Code(c)
	}
}

// Code implements wire.Value.
func (a *Across) Code(c *wire.Coder) {
	a.codeLeaf(c)
	coding.Exchanges(c, &a.Exchanges)
	if a.exchanges != exchangesDigest(a.Exchanges) {
		c.Fail("a neighbour's exchanges are not those of its leaf")
	}
}
