package model

import (
	"errors"
	"math"

	"tieline.dev/tieline/internal/wire"
)

// ADMM rounds spend most of their time in finding out which generators are
// marginal. A region that knows roughly what its prices will be can say so at once.
// It bids the offers that are at those prices, exactly, and holds its other
// generators at their limits. The leader clears the bids (clearing/auction.go). The round is
// the last unless it makes a generator at a limit want to move, or overloads a line that
// was not monitored. The region then adds that to its report (region/bidding.go).

// A Method is the pool's choice of how regions describe their supply. The zero
// value is ADMM rounds until those have all but converged, and only then bids.
type Method struct {
	Bids bool
	// Window is how close to its bus's price an offer must be to be bid before it has
	// to be, in $/MWh. A wider one saves rounds, and shows more offers.
	Window float64
	// Relative makes the window a share of the price instead, and trades more offers for rounds: see WindowAt and NextPieces.
	Relative bool
	// AnswerBytes is the most that the region's own line can carry in time for one round, or 0
	// for no limit: see growth.go. Unlike the rest, it is each region's own choice.
	AnswerBytes int
	// ReportMemory is the most that a whole report may take at a receiver, which limits that too, or 0.
	ReportMemory int
}

// Prices move from round to round by a share of their height, and so a relative window is a share too. Near
// zero that keeps the offers of wind and sun out of it, which are most of what a fixed window would show.
const (
	windowShare     = 0.002
	narrowestWindow = 0.01 // $/MWh
	nextPieces      = 2
)

// WindowAt is the window at a bus that has this price.
func (m Method) WindowAt(price float64) float64 {
	if m.Relative {
		return max(windowShare*math.Abs(price), narrowestWindow)
	}
	return m.Window
}

// NextPieces is how many pieces of a generator's curve are bid on either side of those within the window.
func (m Method) NextPieces() int {
	if m.Relative {
		return nextPieces
	}
	return 0
}

// Bids take the place of a report's slopes.
type Bids struct {
	Abridged *Abridgement // nil in a valid report
	Placing  *Placing     // nil if the shift factors are written out
	// Offers are generators' own, each measured from the output that the report's
	// base assumes. Within an interval the list only grows.
	Offers []Bid
	// Aggregates are sums of the generators that are at a limit, at prices that are a little worse than
	// their offers. They steer the prices while the offers are too few,
	// and none is taken in a round that may be the last.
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
	Tilt          float64 // the part of Price that TieRise has added to a flat offer
	// Twin is 0, or says how many places back there is an offer at the same bus. The two have
	// the same shift factors, which are sent once.
	Twin int
	// ShiftFactors are what each MW taken adds to each figure of the report's base. A bid that injects nothing has none.
	ShiftFactors []float64
	Effects      []Effect // on the report's entries, ascending
}

// FinePrice is what Price lost of Tilt by rounding. At $5,000 that is worth tens of watts of a 100 MW unit, and it depends
// on the output from which the bid is measured. Whatever Tilt says, it is within the last digit of Price or of BackPrice.
func (b *Bid) FinePrice() float64 {
	tilt := b.TiltAt(0)
	offer := b.Price - tilt
	if next := math.Nextafter(offer, b.Price); math.Float64bits(next)%2 == 0 && next+tilt == b.Price {
		offer = next // a power of two, below which the digits are finer
	}
	return tilt - (b.Price - offer)
}

// Code implements wire.Value.
func (b *Bids) Code(c *wire.Coder) {
	abridged, placed := b.Abridged != nil, b.Placing != nil
	c.Flags(&abridged, &placed)
	if abridged {
		wire.Ref(c, &b.Abridged)
	}
	codeOffer := func(c *wire.Coder, b *Bid) { b.Code(c) }
	if placed {
		wire.Ref(c, &b.Placing)
		codeOffer = codeBareBid
	}
	wire.Each(c, &b.Offers, MaxBids, codeOffer)
	wire.List(c, &b.Aggregates, MaxBids)
	if c.Decoding() && !abridged && !placed && !b.joinTwins() {
		c.Fail("%w", errTwins)
	}
}

var errTwins = errors.New("an offer's twin is missing, or the twins are too many")

// Code implements wire.Value.
func (b *Bid) Code(c *wire.Coder) {
	codeBareBid(c, b)
	if b.Twin == 0 {
		codeStepped(c, &b.ShiftFactors, maxColumns)
	}
}

// codeBareBid leaves out the shift factors.
func codeBareBid(c *wire.Coder, b *Bid) {
	codeMostlyZero(c, &b.LowMW)
	codeMostlyZero(c, &b.HighMW)
	c.Float(&b.Price)
	c.Float(&b.Rise)
	codeMostlyZero(c, &b.Tilt)
	wire.List(c, &b.Effects, MaxEffects)
	wire.Uint(c, &b.Twin)
}

// TooMany reports whether no report could hold the bids. b may be nil.
func (b *Bids) TooMany() bool {
	numbers := 0
	for k := range b.Count() {
		numbers += len(b.At(k).ShiftFactors) + len(b.At(k).Effects)
	}
	return b != nil && (b.Count() > MaxBids || numbers > b.Placing.mostFactors())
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

// Regret is by how many $/MWh a price makes the bidder wish that more or less had been taken.
func (b *Bid) Regret(price, takenMW float64) float64 {
	margin := price - b.Price - b.Rise*takenMW
	if margin > 0 && takenMW >= b.HighMW || margin < 0 && takenMW <= b.LowMW {
		return 0
	}
	return math.Abs(margin)
}

// OvertakenMW sums what is taken of the offers beyond their sizes, and of the aggregates at all. No unit delivers that.
func (b *Bids) OvertakenMW(takenMW []float64) (mw float64) {
	for k, taken := range takenMW {
		if k < len(b.Offers) {
			mw += max(0, b.Offers[k].LowMW-taken, taken-b.Offers[k].HighMW)
		} else {
			mw += math.Abs(taken)
		}
	}
	return mw
}

// An Abridgement marks a report that leaves out the offers and the monitored lines, or else the disclosure,
// of the same region's report on an earlier round. It is not valid until it has been restored.
type Abridgement struct {
	Since uint64 // that round
	// Whole is for the sender to fill in with the digest that it signed, for those who only watch a link.
	Whole [32]byte
	// Tails are what the lines that are new add to the earlier offers' shift factors, offer by offer.
	// Twins have none.
	Tails []float64
}

// Code implements wire.Value.
func (a *Abridgement) Code(c *wire.Coder) {
	wire.Uint(c, &a.Since)
	c.Fixed(a.Whole[:])
	wire.Each(c, &a.Tails, MaxShiftFactors, codeMostlyZero)
}

// joinTwins gives each twin its shift factors. It reports false if one has no offer to take that
// from, or if a few bytes would stand for more numbers than any report may have.
func (b *Bids) joinTwins() bool {
	numbers := 0
	for k := range b.Offers {
		o := &b.Offers[k]
		if uint(o.Twin) > uint(k) {
			return false
		}
		o.ShiftFactors = b.Offers[k-o.Twin].ShiftFactors
		numbers += len(o.ShiftFactors)
	}
	return numbers <= b.Placing.mostFactors()
}
