// Package dispatch says what a dispatch is: a Head that commits to a Part for each region. It also
// has the checks that an agent makes of a few regions at a time, and those of an absent region's stand-in.
package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Head commits to a whole dispatch. Its digest is the dispatch's digest: the
// 32 bytes that all agents seal.
type Head struct {
	Roster   pool.Hash
	Interval uint64
	OpenedMs int64     // Unix time
	Previous pool.Hash // the dispatch saved before; zero for the first
	Rounds   pool.Hash // the round whose answers hold the parts, and so the chain of rounds up to it
	Absent   []int     // regions, sorted
	Parts    pool.Hash // the Merkle root of the regions' leaves, by index
	Outages  pool.Hash // see OutagesDigest; zero in a pool without contingencies
}

// Digest is the dispatch's digest. It takes the absent as a list, as a published
// dispatch has them.
func (h *Head) Digest() pool.Hash {
	return pool.Digest("dispatch", pool.Fields(func(c *wire.Coder) {
		h.code(c, func(c *wire.Coder, regions *[]int) { wire.Each(c, regions, pool.MaxAgents, wire.Uint[int]) })
		if !h.Outages.IsZero() {
			h.Outages.Code(c)
		}
	}))
}

// Covers reports whether the region is not listed as absent.
func (h *Head) Covers(region int) bool {
	_, absent := slices.BinarySearch(h.Absent, region)
	return !absent
}

// Check sees that the head is for this roster and leaves out few enough regions.
func (h *Head) Check(r *pool.Roster) error {
	if h.Roster != r.Hash || h.Interval == 0 {
		return errors.New("the dispatch is not for this roster")
	}
	if h.Outages.IsZero() == r.Settings.Market.Contingencies.On() {
		return errors.New("a dispatch must commit to the pool's outages if it has contingencies, and only then")
	}
	if len(h.Absent) > r.MaxAbsent() {
		return fmt.Errorf("%d regions are absent, and at most %d may be", len(h.Absent), r.MaxAbsent())
	}
	if r.Settings.BeginTogether && h.Previous.IsZero() && len(h.Absent) > 0 {
		return errors.New("a region is absent, and the pool's first dispatch must cover all")
	}
	for i, region := range h.Absent {
		if _, ok := r.Index(region); !ok || i > 0 && region <= h.Absent[i-1] {
			return errors.New("an absent region is unknown, repeated or out of order")
		}
	}
	return nil
}

// CheckParts sees that these are the parts that the head commits to.
func (h *Head) CheckParts(r *pool.Roster, parts []Part) error {
	if len(parts) != len(r.Agents) {
		return fmt.Errorf("the dispatch has %d regions, and the pool %d", len(parts), len(r.Agents))
	}
	for i := range parts {
		p := &parts[i]
		covered := p.Covered == h.Interval
		if p.Region != r.Region(i) || p.Covered > h.Interval || p.Inputs > p.Covered || covered != h.Covers(p.Region) {
			return fmt.Errorf("region %d's part is out of place", p.Region)
		}
		if p.Covered == 0 && (!p.Outputs.Equal(&model.Outputs{}) || len(p.Overloads)+len(p.Exchanges) > 0 || !p.Listing.IsZero()) {
			return fmt.Errorf("region %d is undispatched, and yet has outputs, prices or load", p.Region)
		}
		if len(p.Curtailed) > 0 && (covered || p.Covered == 0) {
			return fmt.Errorf("region %d is not held, and yet lists a held exchange that gave way", p.Region)
		}
		if !covered && !p.Outputs.Equal(new(p.Outputs.Unpriced())) {
			return fmt.Errorf("region %d is absent, and yet has prices or payments", p.Region)
		}
		if err := errors.Join(p.Outputs.Validate(), p.Overloads.Validate(), p.Curtailed.Validate(), p.Listing.Validate(), p.Exchanges.Validate()); err != nil {
			return fmt.Errorf("region %d: %w", p.Region, err)
		}
		if covered {
			if err := p.CheckTerritory(r); err != nil {
				return err
			}
		}
	}
	if PartsTree(parts).Root() != h.Parts {
		return errors.New("the outputs and prices are not those that the digest covers")
	}
	return nil
}

// CheckSums makes the checks of a dispatch's figures that need nothing but its
// parts, which must have passed CheckParts: each region's violations, exchanges and revenue,
// and the pool's balance.
func (h *Head) CheckSums(r *pool.Roster, parts []Part) error {
	var balance check.Balance
	for i := range parts {
		p := &parts[i]
		balance.Add(&p.Outputs, len(r.Agents[i].Territory.Buses))
		balance.AddCurtailed(p.Curtailed)
		fresh := p.Covered == h.Interval
		err := cmp.Or(p.checkViolations(r, fresh), p.checkExchanges(r, parts), p.checkListing(r))
		if err == nil && fresh {
			err = check.Revenue(&p.Outputs, r.Agents[i].Territory.GenBuses)
		}
		if err != nil {
			return fmt.Errorf("region %d: %w", p.Region, err)
		}
	}
	return balance.Check(len(h.Absent) > 0)
}

// A Part is one region's share of a dispatch. An absent region's part repeats
// the outputs, the date of the inputs, the headroom and the stand-in of the last dispatch that
// covered it, without the prices, or else is Undispatched.
type Part struct {
	Region  int
	Covered uint64 // the interval in which the region computed these outputs; 0 if it is undispatched
	// Inputs is the newest interval for which its operator had then given loads,
	// offers and outages, or said that they were unchanged. It is 0 if the region
	// has only its base case.
	Inputs uint64
	// HeadroomMW is how much more its generators then offered than these outputs, rounded down. It is
	// for people, and only the region's word: nothing is checked against it, and nothing rests on it.
	HeadroomMW uint64
	Outputs    model.Outputs
	// Overloads are as they are in this dispatch, even if the region is absent.
	Overloads model.Overloads
	// Curtailed is how far an absent region's held exchange gave way in this dispatch.
	Curtailed model.Curtailments
	// Listing has the pairs and interfaces that bind in this dispatch, even if the region is absent.
	Listing model.Listing
	// Exchanges are what it owes its neighbours in this dispatch, even if it is absent.
	Exchanges model.Exchanges
	Boundary  pool.Hash // its boundary values, which only its neighbours need
	StandIn   pool.Hash // what it leaves behind in case it is absent next
}

// CheckTerritory sees that a part speaks for exactly its own region's equipment.
func (p *Part) CheckTerritory(r *pool.Roster) error {
	t, out := &r.Member(pool.Agent(p.Region)).Territory, &p.Outputs
	if !slices.EqualFunc(out.Gens, t.Gens, func(o model.Output, gen int) bool { return o.Gen == gen }) ||
		!slices.EqualFunc(out.Prices, t.Buses, func(o model.Price, bus int) bool { return o.Bus == bus }) ||
		slices.ContainsFunc(out.Constraints, func(c model.Constraint) bool { return !t.Prices(c.Branch) }) {
		return fmt.Errorf("region %d does not list exactly its own generators, buses and branches", p.Region)
	}
	return nil
}

// Equal compares all that a region endorses.
func (p *Part) Equal(q Part) bool {
	return p.Region == q.Region && p.Covered == q.Covered && p.Inputs == q.Inputs && p.HeadroomMW == q.HeadroomMW &&
		p.Boundary == q.Boundary && p.StandIn == q.StandIn && p.Outputs.Equal(&q.Outputs) && slices.Equal(p.Overloads, q.Overloads) &&
		slices.Equal(p.Curtailed, q.Curtailed) && p.Listing.Equal(&q.Listing)
}

// A Leaf is a Part with its lists hashed: what the Merkle tree holds. Its outputs have two digests,
// so that an agent can see that an absent region keeps its quantities and loses its prices.
type Leaf struct {
	Region                                                   int
	Covered, Inputs, HeadroomMW                              uint64
	Outputs, Prices, Overloads, Exchanges, Boundary, StandIn pool.Hash
}

// Leaf is p's leaf.
func (p *Part) Leaf() Leaf {
	return Leaf{p.Region, p.Covered, p.Inputs, p.HeadroomMW, QuantitiesDigest(&p.Outputs), PricesDigest(&p.Outputs),
		OverloadsDigest(p.Overloads, p.Curtailed, p.Listing), ExchangesDigest(p.Exchanges), p.Boundary, p.StandIn}
}

func QuantitiesDigest(o *model.Outputs) pool.Hash {
	return pool.Digest("outputs", pool.Fields(o.CodeQuantities))
}

func PricesDigest(o *model.Outputs) pool.Hash {
	return pool.Digest("prices", pool.Fields(o.CodePrices))
}

func (l Leaf) hash() merkle.Hash {
	digest := pool.Digest("leaf", &l)
	return merkle.Leaf(digest[:])
}

// In reports whether the path puts l in its region's place under the head.
func (l Leaf) In(r *pool.Roster, head *Head, path Path) bool {
	i, ok := r.Index(l.Region)
	return ok && head.Roster == r.Hash && merkle.Verify(head.Parts, l.hash(), i, len(r.Agents), path)
}

// endorsement leaves out the exchanges, which a region cannot know until it sees its neighbours' values.
func (l Leaf) endorsement(roster pool.Hash) pool.Hash {
	l.Exchanges = pool.Hash{}
	return pool.Digest("endorsement", pool.Fields(func(c *wire.Coder) {
		roster.Code(c)
		l.Code(c)
	}))
}

// Endorse puts the leaf forward, with its own region's key.
func (l Leaf) Endorse(roster pool.Hash, secret *pool.Secret) pool.Signature {
	return secret.Sign(l.endorsement(roster))
}

// Endorsed checks that the leaf is one that its own region put forward.
func (l Leaf) Endorsed(r *pool.Roster, sig pool.Signature) error {
	digest := l.endorsement(r.Hash)
	return r.Once(pool.Digest("check/endorsement", pool.Fields(func(c *wire.Coder) {
		digest.Code(c)
		sig.Code(c)
	})), func() error {
		if m := r.Member(pool.Agent(l.Region)); m == nil || !m.Keys.Message.Verify(digest, sig) {
			return fmt.Errorf("region %d's outputs and prices are not those that it signed", l.Region)
		}
		return nil
	})
}

// PartsTree is the Merkle tree whose root a Head holds.
func PartsTree(parts []Part) *merkle.Tree {
	return merkle.New(parallel.Map(len(parts), func(i int) merkle.Hash { return parts[i].Leaf().hash() }))
}

func (h *Head) Code(c *wire.Coder) {
	h.code(c, codeBitmap)
	CodeRare(c, &h.Outages)
}

func (h *Head) code(c *wire.Coder, codeAbsent func(*wire.Coder, *[]int)) {
	h.Roster.Code(c)
	wire.Uint(c, &h.Interval)
	wire.Uint(c, &h.OpenedMs)
	h.Previous.Code(c)
	h.Rounds.Code(c)
	codeAbsent(c, &h.Absent)
	h.Parts.Code(c)
}

func (p *Part) Code(c *wire.Coder) {
	wire.Uint(c, &p.Region)
	wire.Uint(c, &p.Covered)
	wire.Uint(c, &p.Inputs)
	wire.Uint(c, &p.HeadroomMW)
	p.Outputs.Code(c)
	p.Overloads.Code(c)
	p.Curtailed.Code(c)
	p.Listing.Code(c)
	p.Exchanges.Code(c)
	p.Boundary.Code(c)
	p.StandIn.Code(c)
}

func (l *Leaf) Code(c *wire.Coder) {
	wire.Uint(c, &l.Region)
	wire.Uint(c, &l.Covered)
	wire.Uint(c, &l.Inputs)
	wire.Uint(c, &l.HeadroomMW)
	l.Outputs.Code(c)
	l.Prices.Code(c)
	l.Overloads.Code(c)
	l.Exchanges.Code(c)
	l.Boundary.Code(c)
	l.StandIn.Code(c)
}

// Body is a dispatch without its signatures.
type Body struct {
	Head  Head
	Parts []Part
}

// Verify checks that the parts are those that the head commits to.
func (m *Body) Verify(p *pool.Pool) error {
	roster, err := p.Roster(m.Head.Roster)
	if err != nil {
		return err
	}
	return m.Head.CheckParts(roster, m.Parts)
}

func (m *Body) Code(c *wire.Coder) {
	m.Head.Code(c)
	wire.List(c, &m.Parts, pool.MaxAgents)
}

// StandInDigest names a stand-in in a dispatch.
func StandInDigest(s *model.StandIn) pool.Hash { return pool.Digest("stand-in", s) }

// BoundaryDigest names a region's boundary values in a dispatch.
func BoundaryDigest(b *model.Boundary) pool.Hash { return pool.Digest("boundary", b) }

// A Path leads from a leaf to the root of a Merkle tree.
type Path []merkle.Hash

func (p *Path) Code(c *wire.Coder) {
	wire.Each(c, (*[]merkle.Hash)(p), limits.MaxPathLength, func(c *wire.Coder, h *merkle.Hash) { c.Fixed(h[:]) })
}

// CodeRare codes a hash that only a pool with contingencies sets, in one byte if it is zero.
func CodeRare(c *wire.Coder, h *pool.Hash) {
	set := !h.IsZero()
	c.Bool(&set)
	if set {
		h.Code(c)
	}
	if set == h.IsZero() {
		c.Fail("a zero is written out in full")
	}
}
