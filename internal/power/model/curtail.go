package model

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// A Span is the least and the most that one piece of a region can export, with its lines' limits
// left aside, and with every shortage and surplus that has a price.
type Span struct{ LeastMW, MostMW float64 }

// Code implements wire.Value.
func (s *Span) Code(c *wire.Coder) {
	codeMostlyZero(c, &s.LeastMW)
	codeMostlyZero(c, &s.MostMW)
}

// A Curtailment is how much more an absent region injects at a bus than it is held
// at. Like a shortage it is positive if an import is not served, and like a surplus it is
// negative if an export has nowhere to go. It is never 0.
type Curtailment struct {
	Bus int
	MW  float64
}

func (v *Curtailment) fields() (*int, *float64) { return &v.Bus, &v.MW }

// Curtailments are ascending by bus.
type Curtailments []Curtailment

// Code implements wire.Value.
func (list *Curtailments) Code(c *wire.Coder) {
	codeSeries(c, (*[]Curtailment)(list), (*Curtailment).fields)
}

// Validate rejects curtailments that the encoding would not carry exactly.
func (list Curtailments) Validate() error {
	if !validSeries(list, (*Curtailment).fields) || slices.ContainsFunc(list, func(v Curtailment) bool { return v.MW == 0 }) {
		return errors.New("curtailments must be ascending by bus and not 0, with at most six decimals")
	}
	return nil
}

// validShares reports whether there is no share at all, or one for each of so many buses. A share
// is positive if held exports are curtailed, and negative if held imports are.
func validShares(shares []float64, buses int) bool {
	return len(shares) == 0 || len(shares) == buses && dense.Within(mostWorth, shares...) && !dense.Within(0, shares...)
}

// A share also says what a MW is worth in its island, in MW of curtailment: see market/help.go. That is 1 where held
// exchanges give way in part. An island that only helps over lossy links has less, and is told that much of spentShare,
// which takes nothing. One whose held exchanges have given way whole may have more, and is told its worth.
const spentShare, mostWorth = 0x1p-100, 1e100

// ShareFor is the size of the share of an island in which a MW has some worth, and so much of what is held gives way.
func ShareFor(worth, curtailedMW, heldMW float64) float64 {
	switch {
	case worth > 1 && curtailedMW >= heldMW:
		return min(worth, mostWorth)
	case curtailedMW > 0:
		return min(max(curtailedMW/heldMW, spentShare), 1)
	}
	return spentShare * min(worth, 1)
}

// WorthOf is the worth that a share tells, with the share's sign.
func WorthOf(share float64) float64 {
	size := math.Abs(share)
	return math.Copysign(max(min(size/spentShare, 1), size), share)
}

// ShareAt returns a boundary bus's share, from a list that is empty if all are 0.
func ShareAt(shares []float64, bus int) float64 {
	if len(shares) == 0 {
		return 0
	}
	return shares[bus]
}

// Curtails reports whether held exchanges can give way in a pool.
func Curtails(p grid.Penalties) bool { return p.ShortagePrice > 0 || p.SurplusPrice > 0 }

// Exchanges sums fixed injections by piece. Each span is a single value.
func (e *Equivalent) Exchanges(injectionsMW []float64) []Span {
	piece, first := e.Pieces()
	spans := make([]Span, len(first))
	for bus, mw := range injectionsMW {
		spans[piece[bus]].LeastMW += mw
		spans[piece[bus]].MostMW += mw
	}
	return spans
}

// BoundsMW is what a region adds to that sum, by boundary bus. For one that is present, that is the bound
// of each piece that is told a share. It is nil if there is no share.
func (e *Equivalent) BoundsMW(shares []float64, exports []Span, links HVDC) []float64 {
	if len(shares) == 0 {
		return nil
	}
	exports = links.Widen(e, exports)
	_, first := e.Pieces()
	mw := make([]float64, len(e.Buses))
	for piece, can := range exports[:min(len(exports), len(first))] {
		if bus := first[piece]; shares[bus] > 0 {
			mw[bus] = can.LeastMW
		} else if shares[bus] < 0 {
			mw[bus] = can.MostMW
		}
	}
	return mw
}
