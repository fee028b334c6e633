package past

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/past/coding"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Part is what a dispatch of format 1 or 2 says of one region. An absent region repeats its last quantities, and has no prices.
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

// An AnyPart is a [Part] or a [Part3].
type AnyPart interface {
	wire.Value
	// Leaf is the part's hash in the tree whose root the head holds. It covers every field.
	Leaf() merkle.Hash
	// Suits reports whether the part is of a roster's format. The same bytes could mean other figures in another.
	Suits(*pool.Roster) bool
	place() (region int, covered uint64)
}

// Suits implements AnyPart.
func (p *Part) Suits(r *pool.Roster) bool { return r.IsFormat1or2() }

func (p *Part) place() (region int, covered uint64) { return p.Region, p.Covered }

// CheckParts sees that these are the parts of a dispatch, given its roster and what its head says.
func CheckParts(r *pool.Roster, interval uint64, absent []int, root pool.Hash, parts []AnyPart) error {
	if len(parts) != len(r.Agents) {
		return fmt.Errorf("the dispatch has %d regions, and the pool %d", len(parts), len(r.Agents))
	}
	for i, p := range parts {
		if p == nil || !p.Suits(r) {
			return fmt.Errorf("region %d has no part of format %d in its place", r.Region(i), r.Format)
		}
		region, covered := p.place()
		if region != r.Region(i) {
			return fmt.Errorf("region %d has no part of format %d in its place", r.Region(i), r.Format)
		}
		if _, isAbsent := slices.BinarySearch(absent, region); isAbsent != (covered < interval) {
			return fmt.Errorf("region %d's part and the head differ on whether it is absent", region)
		}
	}
	if merkle.New(parallel.Map(len(parts), func(i int) merkle.Hash { return parts[i].Leaf() })).Root() != root {
		return errors.New("the outputs and prices are not those that the digest covers")
	}
	return nil
}

// Leaf implements AnyPart.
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
	if coding.Rare(c, &p.Region, startsMark, len(p.Starts) > 0, codeStarts) && len(p.Starts) == 0 {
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
	codeEntries(c, &p.Prices, func(c *wire.Coder, lmp *float64) { before = coding.Millionths(c, lmp, before) })
	codeEntries(c, &p.Constraints, coding.Shadow)
	c.Float(&p.LoadPaymentPerH)
	c.Float(&p.GenRevenuePerH)
}

func (p *Part) codeOverloads(c *wire.Coder) {
	codeEntries(c, &p.Overloads, codeMillionths)
	codeEntries(c, &p.Curtailed, codeMillionths)
}

func (p *Part) codeListing(c *wire.Coder) {
	wire.Each(c, &p.Sums, coding.MaxEntries, func(c *wire.Coder, s *Sum) {
		wire.Uint(c, &s.Branch)
		wire.Uint(c, &s.Contingency)
		wire.Uint(c, &s.Interface)
		coding.Shadow(c, &s.Shadow)
		codeMillionths(c, &s.OverMW)
	})
	p.Count.Code(c)
}

func (n *Count) Code(c *wire.Coder) {
	const singularMark = coding.MaxID + 1
	codeSingular := func() { wire.Uint(c, &n.Singular) }
	if coding.Rare(c, &n.Checked, singularMark, n.Singular != 0, codeSingular) && n.Singular == 0 {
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
