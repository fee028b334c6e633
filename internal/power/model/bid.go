package model

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/wire"
)

// ADMM rounds spend most of their time in finding out which generators are
// marginal. A region that knows roughly what its prices will be can say so at once.
// It bids the offers that are at those prices, exactly, and holds its other
// generators at their limits. The leader clears the bids (auction.go). The round is
// the last unless it makes a generator at a limit want to move, or overloads a line that
// was not monitored. The region then adds that to its report (bidding.go).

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
	// Aggregates are sums of the generators that are at a limit, at prices that are worse than any of
	// their offers. They only keep prices from running away when the offers are too
	// few, and none is taken in a round that may be the last.
	Aggregates []Bid
}

// A Bid can add between LowMW (at most 0) and HighMW (at least 0) to a region's
// supply. Once x has been taken, one more MW costs Price + Rise x.
//
// No bid is flat: see TieRise. So a market has only one optimum, and the leader has no
// choice among equal offers.
type Bid struct {
	LowMW, HighMW float64
	Price, Rise   float64
	// Twin is 0, or says how many places back there is an offer at the same bus. The two have
	// the same shift factors, which are sent once.
	Twin int
	// ShiftFactors are what each MW taken adds to each entry of the report's base.
	ShiftFactors []float64
}

// Code implements wire.Value.
func (b *Bids) Code(c *wire.Coder) {
	wire.Optional(c, &b.Abridged)
	wire.List(c, &b.Offers, MaxBids)
	wire.List(c, &b.Aggregates, MaxBids)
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
		wire.Each(c, &b.ShiftFactors, MaxBoundaryBuses+MaxMonitored, codeMostlyZero)
	}
}

// Count returns the number of offers and aggregates. b may be nil.
func (b *Bids) Count() int {
	if b == nil {
		return 0
	}
	return len(b.Offers) + len(b.Aggregates)
}

// At counts the offers first and then the aggregates, as a slice's TakenMW does.
func (b *Bids) At(k int) *Bid {
	if k < len(b.Offers) {
		return &b.Offers[k]
	}
	return &b.Aggregates[k-len(b.Offers)]
}

// ValidateBids also bounds the work that a report can cause. Consistent then holds a
// region to as many bids as it can have units.
func (r *Report) ValidateBids() error {
	n := r.Bids.Count()
	if len(r.Slopes) > 0 || r.Disclosure != nil || r.Bids.Abridged != nil || n > MaxBids || n*len(r.BaseMW) > MaxShiftFactors {
		return errors.New("a report with bids must be whole, and may have no other model and only so many bids")
	}
	for k := range n {
		b := r.Bids.At(k)
		if len(b.ShiftFactors) != len(r.BaseMW) || !dense.Within(MaxSlope, b.ShiftFactors...) || !dense.Within(MaxUnitMW, b.LowMW, b.HighMW) ||
			!dense.Within(MaxPrice, b.Price, b.Rise) || b.LowMW > 0 || b.HighMW < 0 || b.Rise*min(b.HighMW-b.LowMW, NeutralMW) < TieRise/2 {
			return errors.New("a bid needs a sane size, shift factors and price, and the price must rise with the amount taken")
		}
	}
	return nil
}

// Extends reports whether r says all that an earlier report with bids did, apart from
// its aggregates. It may have more offers and monitor more lines.
func (r *Report) Extends(earlier *Report) bool {
	return startsWith(r.Monitored, earlier.Monitored, SameLimit) && startsWith(r.BaseMW, earlier.BaseMW, same) &&
		startsWith(r.Bids.Offers, earlier.Bids.Offers, func(a, b Bid) bool {
			return a.LowMW == b.LowMW && a.HighMW == b.HighMW && a.Price == b.Price && a.Rise == b.Rise && a.Twin == b.Twin &&
				startsWith(a.ShiftFactors, b.ShiftFactors, same)
		})
}

func startsWith[T any](list, start []T, equal func(T, T) bool) bool {
	return len(list) >= len(start) && slices.EqualFunc(list[:len(start)], start, equal)
}

func same(a, b float64) bool { return a == b }

func HasBids(r *Report) bool { return r.Bids != nil }

// Regret is by how many $/MWh a price makes the bidder wish that more or less had been taken.
func (b *Bid) Regret(price, takenMW float64) float64 {
	margin := price - b.Price - b.Rise*takenMW
	if margin > 0 && takenMW >= b.HighMW || margin < 0 && takenMW <= b.LowMW {
		return 0
	}
	return math.Abs(margin)
}

func SameLimit(a, b Limit) bool {
	return a.Branch == b.Branch && a.LowMW == b.LowMW && a.HighMW == b.HighMW && slices.Equal(a.Terms, b.Terms)
}

// Offered appends to x the prices that a region's model is a function of.
func Offered(x, prices, lineShadows []float64) []float64 {
	x = append(x, prices...)
	for _, shadow := range lineShadows {
		x = append(x, -shadow)
	}
	return x
}

// At evaluates the model at those prices, with so much taken of each bid. It reuses the
// memory of mw.
func (r *Report) At(x, takenMW, mw []float64) []float64 {
	mw = append(mw[:0], r.BaseMW...)
	for k, taken := range takenMW {
		if taken != 0 {
			dense.AddScaled(mw, taken, r.Bids.At(k).ShiftFactors)
		}
	}
	for _, v := range r.Slopes {
		skip := len(x) - len(v)
		dense.AddScaled(mw[skip:], dense.Dot(v, x[skip:]), v)
	}
	return mw
}
