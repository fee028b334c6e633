package past

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Part is what a dispatch says of one region. An absent region repeats its last quantities, and has no prices.
type Part struct {
	Region     int
	Covered    uint64 // the interval in which the region computed these outputs; 0 if it is undispatched
	Inputs     uint64 // the newest interval for which it then had inputs
	HeadroomMW uint64

	// Its quantities, in MW.
	Gens, Shortages, Surpluses []Entry
	LoadMW, CostPerH           float64

	// Its prices, at buses and on branches.
	Prices, Constraints             []Entry
	LoadPaymentPerH, GenRevenuePerH float64

	Starts    []Entry // the last set points of an absent region's generators that have no output
	Overloads []Entry
	Curtailed []Entry // how far an absent region's exchange gave way: a shortage if positive, or else a surplus
	Sums      []Sum
	Count     Count
	Exchanges []Exchange

	Boundary, StandIn pool.Hash // name what was never published
}

// A Sum is a contingency pair or an interface that binds.
type Sum struct {
	Branch, Contingency, Interface int
	Shadow, OverMW                 float64
}

// A Count says what became of some contingencies.
type Count struct {
	Checked  int `json:"checked_contingencies,omitempty"`
	Skipped  int `json:"skipped_contingencies,omitempty"`
	Singular int `json:"singular_contingencies,omitempty"`
}

// An Exchange is what a region takes from one neighbour, and owes it.
type Exchange struct {
	Neighbour   int     `json:"neighbour"`
	ImportMW    float64 `json:"import_mw"`
	PaymentPerH float64 `json:"payment"`
}

// CheckParts sees that these are the parts of a dispatch, given its roster and what its head says.
func CheckParts(r *pool.Roster, interval uint64, absent []int, root pool.Hash, parts []*Part) error {
	if len(parts) != len(r.Agents) {
		return fmt.Errorf("the dispatch has %d regions, and the pool %d", len(parts), len(r.Agents))
	}
	leaves := make([]merkle.Hash, len(parts))
	for i, p := range parts {
		if p == nil || p.Region != r.Region(i) {
			return fmt.Errorf("region %d has no part of format %d in its place", r.Region(i), r.Format)
		}
		if _, isAbsent := slices.BinarySearch(absent, p.Region); isAbsent != (p.Covered < interval) {
			return fmt.Errorf("region %d's part and the head differ on whether it is absent", p.Region)
		}
		leaves[i] = p.Leaf()
	}
	if merkle.New(leaves).Root() != root {
		return errors.New("the outputs and prices are not those that the digest covers")
	}
	return nil
}

// Leaf is the part's hash in the tree whose root the head holds. It covers every field.
func (p *Part) Leaf() merkle.Hash {
	prices := func(c *wire.Coder) {
		p.codePrices(c)
		if len(p.Starts) > 0 {
			codeEntries(c, &p.Starts, codeMillionths)
		}
	}
	overloads := func(c *wire.Coder) {
		p.codeOverloads(c)
		if len(p.Sums) > 0 || p.Count != (Count{}) {
			p.codeListing(c)
		}
	}
	digests := []pool.Hash{
		pool.Digest("outputs", pool.Fields(p.codeQuantities)),
		pool.Digest("prices", pool.Fields(prices)),
		pool.Digest("overloads", pool.Fields(overloads)),
		pool.Digest("exchanges", pool.Fields(p.codeExchanges)),
		p.Boundary,
		p.StandIn,
	}
	digest := pool.Digest("leaf", pool.Fields(func(c *wire.Coder) {
		wire.Uint(c, &p.Region)
		p.codeDates(c)
		for i := range digests {
			digests[i].Code(c)
		}
	}))
	return merkle.Leaf(digest[:])
}

func (p *Part) Code(c *wire.Coder) {
	const startsMark = 1 << 63
	codeStarts := func() { codeEntries(c, &p.Starts, codeMillionths) }
	if codeRare(c, &p.Region, startsMark, len(p.Starts) > 0, codeStarts) && len(p.Starts) == 0 {
		c.Fail("a zero is written out in full")
	}
	p.codeDates(c)
	p.codeQuantities(c)
	p.codePrices(c)
	p.codeOverloads(c)
	p.codeListing(c)
	p.codeExchanges(c)
	p.Boundary.Code(c)
	p.StandIn.Code(c)
}

func (p *Part) codeDates(c *wire.Coder) {
	wire.Uint(c, &p.Covered)
	wire.Uint(c, &p.Inputs)
	wire.Uint(c, &p.HeadroomMW)
}

func (p *Part) codeQuantities(c *wire.Coder) {
	codeEntries(c, &p.Gens, codeMillionths)
	codeEntries(c, &p.Shortages, codeMillionths)
	codeEntries(c, &p.Surpluses, codeMillionths)
	codeMillionths(c, &p.LoadMW)
	c.Float(&p.CostPerH)
}

func (p *Part) codePrices(c *wire.Coder) {
	var before int64 // each price is given less the one before
	codeEntries(c, &p.Prices, func(c *wire.Coder, lmp *float64) { before = codeSteps(c, lmp, millionths, before) })
	codeEntries(c, &p.Constraints, codeShadow)
	c.Float(&p.LoadPaymentPerH)
	c.Float(&p.GenRevenuePerH)
}

func (p *Part) codeOverloads(c *wire.Coder) {
	codeEntries(c, &p.Overloads, codeMillionths)
	codeEntries(c, &p.Curtailed, codeMillionths)
}

func (p *Part) codeListing(c *wire.Coder) {
	wire.Each(c, &p.Sums, maxEntries, func(c *wire.Coder, s *Sum) {
		wire.Uint(c, &s.Branch)
		wire.Uint(c, &s.Contingency)
		wire.Uint(c, &s.Interface)
		codeShadow(c, &s.Shadow)
		codeMillionths(c, &s.OverMW)
	})
	p.Count.Code(c)
}

func (n *Count) Code(c *wire.Coder) {
	const singularMark = maxID + 1
	codeSingular := func() { wire.Uint(c, &n.Singular) }
	if codeRare(c, &n.Checked, singularMark, n.Singular != 0, codeSingular) && n.Singular == 0 {
		c.Fail("a zero is written out in full")
	}
	wire.Uint(c, &n.Skipped)
}

func (p *Part) codeExchanges(c *wire.Coder) {
	wire.Each(c, &p.Exchanges, pool.MaxAgents, func(c *wire.Coder, x *Exchange) {
		wire.Uint(c, &x.Neighbour)
		c.Float(&x.ImportMW)
		c.Float(&x.PaymentPerH)
	})
}
