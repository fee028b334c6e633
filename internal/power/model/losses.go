package model

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// An island's losses and their price each have an equation that spans the island. So a round that may be the last adds up both
// along the island's tree, as it does the balance: see island.go. Each piece checks its own terms and its own addition, the two
// ends of each tie check that they were told the same of the island, and the root checks the equations.

// LeastLossMW is the most that an island which has no losses may lose at its points.
const LeastLossMW = 0.001

// LossBid is the leader's for an island's losses. They are free but for a tilt, which is never taken back.
func LossBid() Bid { return Bid{LowMW: -MaxUnitMW, HighMW: MaxUnitMW, Rise: 2 * TieRise / NeutralMW} }

// IslandLosses are the same throughout an island. They are zero if it has none.
type IslandLosses struct {
	Bus      int     // the ID of its root
	WeightMW float64 // of all its pieces
	MW       float64
	Price    float64 // of energy, which is the shadow price of the equation for MW
	// These are what the take-back adds.
	BackMW, BackPrice float64
	TiltedPrice       float64 // see TakeBack.Tilted
}

// A LossTally has some pieces' terms in their island's equations.
type LossTally struct {
	WeightMW float64
	// MW is what their tangents add up to.
	MW, BackMW float64
	// These are their buses' prices and Losses.Parts, each times that bus's share.
	Price, BackPrice, TiltedPrice, Part float64
}

// Plus adds two tallies whose shares are of the same island.
func (t LossTally) Plus(u LossTally) LossTally {
	return LossTally{t.WeightMW + u.WeightMW, t.MW + u.MW, t.BackMW + u.BackMW,
		t.Price + u.Price, t.BackPrice + u.BackPrice, t.TiltedPrice + u.TiltedPrice, t.Part + u.Part}
}

func (t *LossTally) figures() []*float64 {
	return []*float64{&t.WeightMW, &t.MW, &t.BackMW, &t.Price, &t.BackPrice, &t.TiltedPrice, &t.Part}
}

func (t *LossTally) code(c *wire.Coder) {
	for _, x := range []*float64{&t.WeightMW, &t.MW, &t.BackMW, &t.Price} {
		codeMostlyZero(c, x)
	}
	codeWithTilted(c, &t.BackPrice, &t.TiltedPrice)
	codeMostlyZero(c, &t.Part)
}

// PieceLosses are what one piece of a region is told. Unless the round may be the last, its tallies have only Own.WeightMW.
type PieceLosses struct {
	IslandLosses
	// Own leaves out the flows of the piece's ties, and its shares are of the piece. It is zero if the region is absent.
	Own LossTally
	// Below has the piece, with its ends of ties, and all below it in the tree. Its shares are of the island.
	Below LossTally
}

// Share is the piece's, of its island's losses.
func (p PieceLosses) Share() float64 {
	if p.WeightMW == 0 {
		return 0
	}
	return p.Own.WeightMW / p.WeightMW
}

// TakenMW is the losses that the piece's buses take.
func (p PieceLosses) TakenMW() float64 { return float64(p.Share() * p.MW) }

// TakenBackMW is what the take-back adds to that.
func (p PieceLosses) TakenBackMW() float64 { return float64(p.Share() * p.BackMW) }

// Energy is the price that the piece's tangents have. An absent region's have none.
func (p PieceLosses) Energy() float64 { return p.ifCounted(p.Price) }

// BackEnergy is what the take-back adds to that.
func (p PieceLosses) BackEnergy() float64 { return p.ifCounted(p.BackPrice) }

// UnitEnergy is Energy at a price of 1, which gives Losses.Parts.
func (p PieceLosses) UnitEnergy() float64 { return p.ifCounted(1) }

func (p PieceLosses) ifCounted(x float64) float64 {
	if p.Share() == 0 {
		return 0
	}
	return x
}

// Alone is Below for a piece that has no tie.
func (p PieceLosses) Alone() LossTally {
	t, share := p.Own, p.Share()
	t.Price, t.BackPrice, t.Part = float64(share*t.Price), float64(share*t.BackPrice), float64(share*t.Part)
	t.TiltedPrice = float64(share * t.TiltedPrice)
	return t
}

// Losses are what a region is told in a pool that has them. Every method but Code takes nil for none.
type Losses struct {
	Cap     float64       // the pool's LossPriceCap
	PieceOf []int         // by boundary bus, so that a neighbour needs no equivalent
	Pieces  []PieceLosses // one for each of the equivalent's
	Open    OpenTies
	// Parts has the loss part of each boundary bus's price, for each $/MWh of energy. It is empty unless the round may be the last.
	Parts, FineParts []float64
}

// At returns what the piece of a boundary bus is told.
func (l *Losses) At(bus int) PieceLosses {
	if l == nil {
		return PieceLosses{}
	}
	return l.Pieces[l.PieceOf[bus]]
}

// OpenTies are those that lose nothing.
func (l *Losses) OpenTies() OpenTies {
	if l == nil {
		return nil
	}
	return l.Open
}

// WideParts returns the parts with their fine digits.
func (l *Losses) WideParts() sparse.Vector {
	if l == nil {
		return sparse.Vector{}
	}
	return wide(l.Parts, l.FineParts)
}

// PriceCap is 0 for a pool without losses.
func (l *Losses) PriceCap() float64 {
	if l == nil {
		return 0
	}
	return l.Cap
}

// TakenMW is the losses that all the region's buses take.
func (l *Losses) TakenMW() (mw float64) {
	for i := 0; l != nil && i < len(l.Pieces); i++ {
		mw += l.Pieces[i].TakenMW()
	}
	return mw
}

// Published returns the losses after their take-back.
func (l *Losses) Published() *Losses {
	if l == nil {
		return nil
	}
	after := *l
	after.Pieces = slices.Clone(l.Pieces)
	for i := range after.Pieces {
		p := &after.Pieces[i]
		p.MW, p.Price, p.BackMW, p.BackPrice = p.MW+p.BackMW, p.Price+p.BackPrice, 0, 0
		for _, t := range []*LossTally{&p.Own, &p.Below} {
			t.MW, t.Price, t.BackMW, t.BackPrice = t.MW+t.BackMW, t.Price+t.BackPrice, 0, 0
		}
	}
	return &after
}

// Equal reports whether two are the same to the bit.
func (l *Losses) Equal(other *Losses) bool {
	if l == nil || other == nil {
		return l == other
	}
	return l.Cap == other.Cap && slices.Equal(l.PieceOf, other.PieceOf) && slices.Equal(l.Pieces, other.Pieces) &&
		slices.Equal(l.Open, other.Open) && slices.Equal(l.Parts, other.Parts) && slices.Equal(l.FineParts, other.FineParts)
}

// TieSlope is that of the region's end of its i-th tie, which is at a boundary bus. It is 0 unless that end counts.
func (b *Boundary) TieSlope(i, bus int) float64 {
	if slopes := b.Ratings.Tangents.TieSlopes; len(slopes) > 0 {
		return b.Losses.At(bus).ifCounted(slopes[i])
	}
	return 0
}

// Validate checks what a region with so many boundary buses is told, by a sender who may be hostile.
func (l *Losses) Validate(buses int, closing bool) error {
	if l == nil {
		return nil
	}
	if len(l.PieceOf) != buses || slices.ContainsFunc(l.PieceOf, func(k int) bool { return uint(k) >= uint(len(l.Pieces)) }) {
		return errors.New("the losses must give each boundary bus its piece")
	}
	if !closing {
		buses = 0
	}
	if len(l.Parts) != buses || !dense.Within(MaxSlope, l.Parts...) || !validFine(l.FineParts, l.Parts) {
		return errors.New("the last round must give the loss part of each boundary bus's price, and no other may")
	}
	if l.Cap == 0 || !validCap(l.Cap) || slices.ContainsFunc(l.Pieces, func(p PieceLosses) bool { return !p.valid(l.Cap) }) {
		return errors.New("a figure of the losses is out of range")
	}
	return nil
}

func (p *PieceLosses) valid(priceCap float64) bool {
	for _, x := range append(p.Own.figures(), p.Below.figures()...) {
		if !dense.Within(MaxMoney, *x) {
			return false
		}
	}
	if p.IslandLosses == (IslandLosses{}) {
		return p.Own.WeightMW >= 0
	}
	weighed := p.WeightMW > LeastLossMW && p.WeightMW <= MaxBaseMW && p.Own.WeightMW >= 0 && p.Own.WeightMW <= p.WeightMW
	sane := dense.Within(MaxUnitMW, p.MW) && dense.Within(MaxMW, p.BackMW) && dense.Within(MaxPrice, p.BackPrice, p.TiltedPrice)
	return weighed && sane && dense.Within(priceCap, p.Price) && p.Bus <= MaxID
}

// Code implements wire.Value.
func (l *Losses) Code(c *wire.Coder) {
	codeRating(c, &l.Cap)
	wire.Each(c, &l.PieceOf, MaxBoundaryBuses, wire.Uint[int])
	wire.Each(c, &l.Pieces, MaxBoundaryBuses, func(c *wire.Coder, p *PieceLosses) {
		wire.Uint(c, &p.Bus)
		for _, x := range []*float64{&p.WeightMW, &p.MW, &p.Price, &p.BackMW} {
			codeMostlyZero(c, x)
		}
		codeWithTilted(c, &p.BackPrice, &p.TiltedPrice)
		p.Own.code(c)
		p.Below.code(c)
	})
	wire.Each(c, (*[]int)(&l.Open), MaxTies, wire.Uint[int])
	c.Floats(&l.Parts)
	codeFine(c, &l.FineParts, l.Parts)
}
