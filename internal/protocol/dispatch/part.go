package dispatch

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Part is what a dispatch says of one region. An absent region's part repeats
// the outputs, what it says of the inputs, the headroom and the stand-in of the last dispatch that
// covered it, at this dispatch's prices, or else is Undispatched.
type Part struct {
	Region  int
	Covered uint64 // the interval in which the region computed these outputs; 0 if it is undispatched
	// Inputs is the newest interval for which its operator had then given loads,
	// offers and outages, or said that they were unchanged. It is 0 if the region
	// has only its base case.
	Inputs uint64
	// Commitment binds the region to all that it bid for these outputs: see Commit.
	Commitment pool.Hash
	// HeadroomMW is how much more its generators then offered than these outputs, rounded down. It is
	// for people, and only the region's word: nothing is checked against it, and nothing rests on it.
	HeadroomMW uint64
	Outputs    model.Outputs
	// Starts are empty unless the region is absent, and Outputs lack some generator's last set point: see starts.go.
	Starts        model.Starts
	StartEnergies model.StartEnergies
	// Overloads are as they are in this dispatch, even if the region is absent.
	Overloads model.Overloads
	// Curtailed is how far an absent region's held exchange gave way in this dispatch.
	Curtailed model.Curtailments
	// Listing has the pairs and interfaces that bind in this dispatch, even if the region is absent.
	Listing model.Listing
	// Exchanges are what it owes its neighbours in this dispatch, even if it is absent.
	Exchanges model.Exchanges
	Boundary  pool.Hash // its boundary values, which only its agent and its neighbours need
	StandIn   pool.Hash // what it leaves behind in case it is absent next

	past past.AnyPart // see past.go
}

// CheckTerritory sees that a part speaks for exactly its own region's equipment.
func (p *Part) CheckTerritory(r *pool.Roster) error {
	t, out := &r.Member(pool.Agent(p.Region)).Territory, &p.Outputs
	if !slices.EqualFunc(out.Gens, t.Gens, func(o model.Output, gen int) bool { return o.Gen == gen }) ||
		!slices.EqualFunc(out.Prices, t.Buses, func(o model.Price, bus int) bool { return o.Bus == bus }) ||
		slices.ContainsFunc(out.Constraints, func(c model.Constraint) bool { return !t.Prices(c.Branch) }) {
		return fmt.Errorf("region %d does not list exactly its own generators, buses and branches", p.Region)
	}
	return p.checkOwnPrices(r)
}

// checkOwnPrices takes a part that has prices.
func (p *Part) checkOwnPrices(r *pool.Roster) error {
	// An own price is published with the generator's output, which an absent region may lack.
	leads := slices.DeleteFunc(slices.Clone(r.Leads(p.Region)), func(l grid.Branch) bool {
		return !listsGen(&p.Outputs, grid.GenOfLead(l.ID))
	})
	if !slices.EqualFunc(p.Outputs.OwnPrices, leads, func(o model.OwnPrice, l grid.Branch) bool { return grid.Lead(o.Gen) == l.ID }) {
		return fmt.Errorf("region %d does not give a price of their own to just those generators that may be lost", p.Region)
	}
	return nil
}

func listsGen(o *model.Outputs, gen int) bool {
	_, found := slices.BinarySearchFunc(o.Gens, gen, func(g model.Output, gen int) int { return g.Gen - gen })
	return found
}

// Equal compares all that a region endorses.
func (p *Part) Equal(q Part) bool {
	return p.Region == q.Region && p.Covered == q.Covered && p.Inputs == q.Inputs && p.HeadroomMW == q.HeadroomMW &&
		p.Commitment == q.Commitment &&
		p.Boundary == q.Boundary && p.StandIn == q.StandIn && p.Outputs.Equal(&q.Outputs) && slices.Equal(p.Starts, q.Starts) && slices.Equal(p.Overloads, q.Overloads) &&
		slices.Equal(p.Curtailed, q.Curtailed) && slices.Equal(p.StartEnergies, q.StartEnergies) && p.Listing.Equal(&q.Listing)
}

// A Leaf is a Part with its lists hashed: what the Merkle tree holds. Its outputs have two digests,
// so that an agent can see that an absent region keeps its quantities while its prices change.
type Leaf struct {
	Region                                                   int
	Covered, Inputs, HeadroomMW                              uint64
	Commitment                                               pool.Hash
	Outputs, Prices, Overloads, Exchanges, Boundary, StandIn pool.Hash

	past pastLeaf
}

// Leaf is p's leaf.
func (p *Part) Leaf() Leaf {
	if p.IsPast() {
		return Leaf{Region: p.Region, Covered: p.Covered, Inputs: p.Inputs, past: pastLeaf{p.past.Leaf(), p.IsFormat1or2()}}
	}
	return Leaf{p.Region, p.Covered, p.Inputs, p.HeadroomMW, p.Commitment,
		QuantitiesDigest(&p.Outputs), pricesDigest(&p.Outputs, p.Starts, p.StartEnergies),
		OverloadsDigest(p.Overloads, p.Curtailed, p.Listing), ExchangesDigest(p.Exchanges), p.Boundary, p.StandIn, pastLeaf{}}
}

// QuantitiesDigest names what is held of a region's outputs while it is absent.
func QuantitiesDigest(o *model.Outputs) pool.Hash {
	return pool.Digest("outputs", pool.Fields(func(c *wire.Coder) {
		o.CodeQuantities(c)
		if len(o.Awards)+len(o.Obligations) > 0 || o.LossMW != 0 {
			o.CodeReserves(c)
		}
		if o.LossMW != 0 {
			o.CodeLossMW(c)
		}
	}))
}

func PricesDigest(o *model.Outputs) pool.Hash { return pricesDigest(o, nil, nil) }

// pricesDigest also covers an absent region's starts, which unlike its outputs can change while it is away.
func pricesDigest(o *model.Outputs, starts model.Starts, energies model.StartEnergies) pool.Hash {
	return pool.Digest("prices", pool.Fields(func(c *wire.Coder) {
		o.CodePrices(c)
		energies.Code(c)
		starts.Code(c)
		if len(o.OwnPrices)+len(o.Parts) > 0 {
			o.CodeOwnPrices(c)
		}
		if len(o.Parts) > 0 {
			o.CodeParts(c)
		}
	}))
}

func (l Leaf) hash() merkle.Hash {
	if l.isPast() {
		return l.past.hash
	}
	digest := pool.Digest("leaf", &l)
	return merkle.Leaf(digest[:])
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

func (p *Part) Code(c *wire.Coder) {
	if p.codePast(c) {
		return
	}
	var mark [2]byte // see past.NewPart
	c.Fixed(mark[:])
	if mark != [2]byte{} {
		c.Fail("the part is of an older format")
	}
	wire.Uint(c, &p.Region)
	wire.Uint(c, &p.Covered)
	wire.Uint(c, &p.Inputs)
	wire.Uint(c, &p.HeadroomMW)
	p.Commitment.Code(c)
	p.Outputs.Code(c)
	p.StartEnergies.Code(c)
	p.Starts.Code(c)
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
	l.Commitment.Code(c)
	l.Outputs.Code(c)
	l.Prices.Code(c)
	l.Overloads.Code(c)
	l.Exchanges.Code(c)
	l.Boundary.Code(c)
	l.StandIn.Code(c)
}

// StandInDigest names a stand-in in a dispatch.
func StandInDigest(f *model.Frozen) pool.Hash { return pool.Digest("stand-in", f) }

// A Path leads from a leaf to the root of a Merkle tree.
type Path []merkle.Hash

func (p *Path) Code(c *wire.Coder) {
	wire.Each(c, (*[]merkle.Hash)(p), limits.MaxPathLength, func(c *wire.Coder, h *merkle.Hash) { c.Fixed(h[:]) })
}

// ExchangesDigest names a region's exchanges in its leaf.
func ExchangesDigest(list model.Exchanges) pool.Hash { return pool.Digest("exchanges", &list) }

// OverloadsDigest names a region's overloads in its leaf, and with them its curtailments. Those
// are the violations that are not held with its outputs.
func OverloadsDigest(list model.Overloads, curtailed model.Curtailments, listing model.Listing) pool.Hash {
	return pool.Digest("overloads", pool.Fields(func(c *wire.Coder) {
		list.Code(c)
		curtailed.Code(c)
		listing.CodeLimits(c)
		if len(listing.Lost) > 0 {
			listing.Lost.Code(c)
		}
	}))
}
