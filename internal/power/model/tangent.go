package model

import (
	"errors"
	"iter"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// An island's losses are one more load, which its buses share by their weights: see docs/model.md. They are a sum of
// tangents to all its branches' flows. This file has what a region states of that sum, and losses.go what it is told.
//
// The part of one piece of a region is an entry of the kind LossSum. Like a monitored line's flow, it is what the region's
// own injections cause, and Terms on the boundary's angles. The leader bids for the losses, and holds them to the sum.
//
// A region speaks before it knows which ties their far ends have closed. So its weights, entries and intakes are those of its
// lines alone. It weighs each tie apart, and is then told which are open.

// A Tangent is that of a piece of a region which has losses.
type Tangent struct {
	Bus      int     // the piece's first, as an index into the equivalent's
	WeightMW float64 // what its lines lose at their points
	Terms    []Term  // of its lines
	// Fine has the further digits of each term, if any is stiff. The terms at a breaker's two ends cancel but for
	// what the other lines add, which a float64 of that size cannot hold.
	Fine []float64
	Ties []TieWeight // ascending
}

// AllTerms lists the terms, and then their fine parts as further terms.
func (t *Tangent) AllTerms() []Term {
	all := slices.Clip(t.Terms)
	for i, fine := range t.Fine {
		all = append(all, Term{Bus: t.Terms[i].Bus, MWPerRad: fine})
	}
	return all
}

// DrivenMW is what the boundary's angles add to the tangent.
func (t *Tangent) DrivenMW(angles sparse.Vector) float64 {
	if len(t.Fine) == 0 {
		return contingency.FlowAt(t.Terms, angles)
	}
	return contingency.HeldFlowMW(t.AllTerms(), angles, 0)
}

// A TieWeight is what a region's end of a tie loses at its point, if the tie is closed.
type TieWeight struct {
	Tie, Bus int // as indices into the equivalent's
	MW       float64
}

// OpenTies are those of a region's that are open at either end, as ascending indices.
type OpenTies []int

// Closed yields the piece's ties that count.
func (t *Tangent) Closed(open OpenTies) iter.Seq[TieWeight] {
	return func(yield func(TieWeight) bool) {
		for _, w := range t.Ties {
			if _, isOpen := slices.BinarySearch(open, w.Tie); !isOpen && !yield(w) {
				return
			}
		}
	}
}

// TiesMW is the weight of those.
func (t *Tangent) TiesMW(open OpenTies) (mw float64) {
	for w := range t.Closed(open) {
		mw += w.MW
	}
	return mw
}

// WholeMW is the weight of the piece's lines and closed ties. A piece that has none takes no part in the losses.
func (t *Tangent) WholeMW(open OpenTies) float64 { return t.WeightMW + t.TiesMW(open) }

// Tangents are a part of a region's Ratings. They are empty if it has no losses.
type Tangents struct {
	Pieces    []Tangent // ascending
	TieSlopes []float64 // the grid.Branch.LossSlope of the region's end of each tie
}

// An Intake is what each MW of losses that a piece's lines take adds to its report's base, and to its own entry.
type Intake struct {
	ShiftFactors []float64
	OnEntry      float64
}

// maxLossEffect bounds what one MW adds to a piece's losses.
const maxLossEffect = 1e3

// LossEntry names the entry of a region's k-th tangent. It is the k-th of each report's entries.
func LossEntry(k int) EntryName { return EntryName{Kind: LossSum, ID: k + 1} }

// EntryTerms returns what the boundary's angles add to one of a valid report's entries.
func (r *Report) EntryTerms(entry int) []Term {
	if pieces := r.Ratings.Tangents.Pieces; entry < len(pieces) {
		return pieces[entry].AllTerms()
	}
	return nil
}

// Scheduled returns what a slice that fits makes of each figure of the report's base.
func (r *Report) Scheduled(s *Slice) []float64 {
	return r.addIntakes(r.At(Offered(nil, s.Prices, s.LineShadows), s.TakenMW, nil), s.Losses, PieceLosses.TakenMW)
}

// TakenBack returns what the slice's take-back adds to those.
func (r *Report) TakenBack(s *Slice) []float64 {
	return r.addIntakes(r.Moves(s.BackMW), s.Losses, PieceLosses.TakenBackMW)
}

func (r *Report) addIntakes(mw []float64, told *Losses, amountMW func(PieceLosses) float64) []float64 {
	for k := range r.Intakes {
		dense.AddScaled(mw, amountMW(told.At(r.Ratings.Tangents.Pieces[k].Bus)), r.WholeIntake(k, told.OpenTies()).ShiftFactors)
	}
	return mw
}

// WholeIntake is that of the k-th tangent's lines and closed ties together.
// A tie's share leaves at a boundary bus, so it adds nothing to any line or entry.
func (r *Report) WholeIntake(k int, open OpenTies) Intake {
	t, lines := &r.Ratings.Tangents.Pieces[k], &r.Intakes[k]
	whole, wholeMW := Intake{ShiftFactors: make([]float64, len(lines.ShiftFactors))}, t.WholeMW(open)
	if t.WeightMW > 0 {
		dense.AddScaled(whole.ShiftFactors, t.WeightMW/wholeMW, lines.ShiftFactors)
		whole.OnEntry = float64(t.WeightMW / wholeMW * lines.OnEntry)
	}
	for w := range t.Closed(open) {
		whole.ShiftFactors[w.Bus] -= w.MW / wholeMW
	}
	return whole
}

// keepsIntakes reports whether r has an earlier report's, on the lines which that monitored.
func (r *Report) keepsIntakes(earlier *Report) bool {
	return slices.EqualFunc(r.Intakes, earlier.Intakes, func(a, b Intake) bool {
		return a.OnEntry == b.OnEntry && startsWith(a.ShiftFactors, b.ShiftFactors, same)
	})
}

// Equal reports whether two are the same to the bit.
func (t *Tangents) Equal(other *Tangents) bool {
	return slices.Equal(t.TieSlopes, other.TieSlopes) && slices.EqualFunc(t.Pieces, other.Pieces, func(a, b Tangent) bool {
		return a.Bus == b.Bus && a.WeightMW == b.WeightMW && slices.Equal(a.Terms, b.Terms) && slices.Equal(a.Ties, b.Ties) &&
			slices.Equal(a.Fine, b.Fine)
	})
}

var errTangents = errors.New("each piece that has losses needs sane weights, and terms and ties of its own, and each tie a sane slope")

// validateRanges checks the tangents of a region with so many boundary buses and ties, from a sender who may be hostile.
func (t *Tangents) validateRanges(buses, ties int) error {
	if len(t.TieSlopes) != ties*min(len(t.Pieces), 1) || !dense.Within(grid.MaxLossSlope, t.TieSlopes...) {
		return errTangents
	}
	last := -1
	for _, p := range t.Pieces {
		if p.Bus <= last || p.Bus >= buses || !p.weighed() {
			return errTangents
		}
		if slices.ContainsFunc(p.Terms, func(x Term) bool { return uint(x.Bus) >= uint(buses) }) {
			return errTangents
		}
		isFine := func(x Term, fine float64) bool { return x.MWPerRad+fine == x.MWPerRad }
		if len(p.Fine) > 0 && !slices.EqualFunc(p.Terms, p.Fine, isFine) {
			return errTangents
		}
		last = p.Bus
	}
	return nil
}

// weighed reports whether the piece has some weight, and each is sane. None is so small that its share could round to nothing.
func (t *Tangent) weighed() bool {
	sane := func(mw float64) bool { return mw >= grid.LeastWeightMW && mw <= MaxMW }
	if slices.ContainsFunc(t.Ties, func(w TieWeight) bool { return !sane(w.MW) }) {
		return false
	}
	return sane(t.WholeMW(nil)) && (t.WeightMW == 0 || sane(t.WeightMW))
}

// validate also holds each tangent to one piece of the equivalent.
func (t *Tangents) validate(e *Equivalent) error {
	if err := t.validateRanges(len(e.Buses), len(e.Ties)); err != nil || len(t.Pieces) == 0 {
		return err
	}
	piece, first := e.Pieces()
	for _, p := range t.Pieces {
		astray := len(p.Terms) > 0 && piece[p.Terms[0].Bus] != piece[p.Bus]
		if first[piece[p.Bus]] != p.Bus || astray || !validTerms(p.Terms, e, piece) {
			return errTangents
		}
		last := -1
		for _, w := range p.Ties {
			if w.Tie <= last || w.Tie >= len(e.Ties) {
				return errTangents
			}
			if at, _ := OwnEnd(e.Buses, &e.Ties[w.Tie]); w.Bus != at || piece[at] != piece[p.Bus] {
				return errTangents
			}
			last = w.Tie
		}
	}
	return nil
}

// validateIntakes takes a report whose ratings and entries are valid. Each MW of losses must leave its own piece, and
// no other. So an island that has losses can always balance.
func (r *Report) validateIntakes(e *Equivalent) error {
	tangents := r.Ratings.Tangents.Pieces
	if len(r.Intakes) != len(tangents) || len(r.Entries) < len(tangents) {
		return errors.New("a report needs an intake and an entry for each piece that has losses")
	}
	for k, entry := range r.Entries {
		if (entry.Kind == LossSum || k < len(tangents)) && (k >= len(tangents) || entry.EntryName != LossEntry(k)) {
			return errors.New("a report's entries must begin with those of its losses")
		}
	}
	if len(tangents) == 0 {
		return nil
	}
	piece, _ := e.Pieces()
	for k, intake := range r.Intakes {
		if len(intake.ShiftFactors) != len(r.BaseMW) || !dense.Within(MaxSlope, intake.ShiftFactors...) || !dense.Within(maxLossEffect, intake.OnEntry) {
			return errors.New("an intake needs a sane shift factor for each boundary bus and monitored line")
		}
		sum, astray := 0.0, false
		for bus, factor := range intake.ShiftFactors[:len(piece)] {
			sum, astray = sum+factor, astray || factor != 0 && piece[bus] != piece[tangents[k].Bus]
		}
		if astray || tangents[k].WeightMW > 0 && !dense.Within(1e-6, sum+1) {
			return errors.New("each MW of a piece's losses must be taken from that piece")
		}
	}
	return nil
}

// Code implements wire.Value.
func (t *Tangents) Code(c *wire.Coder) {
	wire.Each(c, &t.Pieces, MaxBoundaryBuses, func(c *wire.Coder, p *Tangent) {
		wire.Uint(c, &p.Bus)
		c.Float(&p.WeightMW)
		codeIfAny(c, &p.Fine, MaxBoundaryBuses)
		wire.Each(c, &p.Terms, MaxBoundaryBuses, codeTerm)
		wire.Each(c, &p.Ties, MaxTies, func(c *wire.Coder, w *TieWeight) {
			wire.Uint(c, &w.Tie)
			wire.Uint(c, &w.Bus)
			c.Float(&w.MW)
		})
	})
	wire.Each(c, &t.TieSlopes, MaxTies, codeMostlyZero)
}

// Code implements wire.Value.
func (x *Intake) Code(c *wire.Coder) {
	wire.Each(c, &x.ShiftFactors, maxColumns, codeMostlyZero)
	codeMostlyZero(c, &x.OnEntry)
}
