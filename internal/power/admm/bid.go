package admm

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// Plain rounds spend most of their time in finding out which generators are
// marginal. A region that knows roughly what its prices will be can say so at once.
// It bids the offers that are at those prices, exactly, and holds its other
// generators at their limits. The leader clears the bids (auction.go). The round is
// the last unless it makes a held generator want to move, or overloads a line that
// was not watched. The region then adds that to its report (bidding.go).

// A Method is the pool's choice of how regions describe their supply. The zero
// value is plain ADMM in every round.
type Method struct {
	Bids bool
	// Window is how close to its bus's price an offer must be to be bid before it has
	// to be, in $/MWh. A wider one saves rounds, and shows more offers.
	Window float64
	// AnswerBytes is the most that the region's own line can carry in time for one round, or 0
	// for no limit: see growth.go. Unlike the rest, it is each region's own choice.
	AnswerBytes int
}

// Bids take the place of a report's slopes.
type Bids struct {
	Abridged *Abridgement // nil in a valid report
	// Offers are generators' own, each measured from the output that the report's
	// base assumes. Within an interval the list only grows.
	Offers []Bid
	// Blocks are sums of the held generators, at prices that are worse than any of
	// their offers. They only keep prices from running away when the offers are too
	// few, and none is taken in a round that may be the last.
	Blocks []Bid
}

// A Bid can add between LowMW (at most 0) and HighMW (at least 0) to a region's
// supply. Once x has been taken, one more MW costs Price + Rise x.
//
// No bid is flat: see tieRise. So a market has only one optimum, and the leader has no
// choice among equal offers.
type Bid struct {
	LowMW, HighMW float64
	Price, Rise   float64
	// Twin is 0, or says how many places back there is an offer at the same bus. The two have
	// one footprint, which is sent once.
	Twin int
	// Footprint is what each MW taken adds to each entry of the report's base.
	Footprint []float64
}

// Code implements wire.Value.
func (b *Bids) Code(c *wire.Coder) {
	wire.Optional(c, &b.Abridged)
	wire.List(c, &b.Offers, maxBids)
	wire.List(c, &b.Blocks, maxBids)
	if c.Decoding() && b.Abridged == nil && !b.joinTwins() {
		c.Fail("an offer's twin is missing, or the twins are too many")
	}
}

// Code implements wire.Value.
func (b *Bid) Code(c *wire.Coder) {
	codeMostlyZero(c, &b.LowMW)
	codeMostlyZero(c, &b.HighMW)
	c.Float(&b.Price)
	c.Float(&b.Rise)
	wire.Uint(c, &b.Twin)
	if b.Twin == 0 {
		wire.Each(c, &b.Footprint, maxBoundaryBuses+maxWatched, codeMostlyZero)
	}
}

// count returns the number of offers and blocks. b may be nil.
func (b *Bids) count() int {
	if b == nil {
		return 0
	}
	return len(b.Offers) + len(b.Blocks)
}

// at counts the offers first and then the blocks, as a slice's TakenMW does.
func (b *Bids) at(k int) *Bid {
	if k < len(b.Offers) {
		return &b.Offers[k]
	}
	return &b.Blocks[k-len(b.Offers)]
}

// validateBids also bounds the work that a report can cause. Consistent then holds a
// region to as many bids as it can have units.
func (r *Report) validateBids() error {
	n := r.Bids.count()
	if len(r.Slopes) > 0 || r.Disclosure != nil || r.Bids.Abridged != nil || n > maxBids || n*len(r.BaseMW) > maxFootprints {
		return errors.New("a report with bids must be whole, and may have no other model and only so many bids")
	}
	for k := range n {
		b := r.Bids.at(k)
		if len(b.Footprint) != len(r.BaseMW) || !within(maxSlope, b.Footprint...) || !within(maxUnitMW, b.LowMW, b.HighMW) ||
			!within(maxPrice, b.Price, b.Rise) || b.LowMW > 0 || b.HighMW < 0 || b.Rise*min(b.HighMW-b.LowMW, neutralMW) < tieRise/2 {
			return errors.New("a bid needs a sane size, footprint and price, and the price must rise with the amount taken")
		}
	}
	return nil
}

// extends reports whether r says all that an earlier report with bids did, apart from
// its blocks. It may have more offers and watch more lines.
func (r *Report) extends(earlier *Report) bool {
	return startsWith(r.Watched, earlier.Watched, sameLimit) && startsWith(r.BaseMW, earlier.BaseMW, same) &&
		startsWith(r.Bids.Offers, earlier.Bids.Offers, func(a, b Bid) bool {
			return a.LowMW == b.LowMW && a.HighMW == b.HighMW && a.Price == b.Price && a.Rise == b.Rise && a.Twin == b.Twin &&
				startsWith(a.Footprint, b.Footprint, same)
		})
}

func startsWith[T any](list, start []T, equal func(T, T) bool) bool {
	return len(list) >= len(start) && slices.EqualFunc(list[:len(start)], start, equal)
}

func same(a, b float64) bool { return a == b }

func hasBids(r *Report) bool { return r.Bids != nil }

// bids returns a region's bids, or nil if it has none or is absent.
func (in *Input) bids() *Bids {
	if in.StandIn != nil {
		return nil
	}
	return in.Report.Bids
}
