package model

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// A Report is a region's model of its own supply. In an ADMM round, at prices x
// (those of its boundary buses, then minus the shadow price of each monitored line) it
// yields BaseMW + W x: its injection at each boundary bus, then the local part
// of each monitored line's flow. A report with Bids has no W, and yields BaseMW
// plus what is taken of those.
type Report struct {
	BaseMW []float64
	// Slopes is a triangular factor of W, which is the sum of v v' over its
	// rows v. A row leaves out its leading zeros. The factor says no more than
	// W does, and no factor can make W slope downwards.
	Slopes [][]float64
	Bids   *Bids // nil in an ADMM report
	// Entries are what the bids move besides BaseMW: see entry.go. Within an interval the list only grows.
	Entries []Entry
	Intakes []Intake // one for each of the tangents in Ratings, but none in a disclosure
	// Huge says that the region has a load or an output that is far beyond any grid's: see stiff.go.
	Huge      bool
	Monitored []Limit
	Ratings   Ratings // the same in all of an interval's reports
	Movable   int     // how many pieces of generators' offers can move
	// SlopeScale, LargestMultiplier and Closing echo the update answered, so that a leader needs no memory.
	SlopeScale, LargestMultiplier float64
	Closing                       bool
	Ruling                        grid.Terms // echoes the slice's: see outside.go
	// Steps echoes the update's Step, and never falls. In an opening report it says where the clock starts.
	Steps int
	// Residuals are those of the update answered; nil in an opening report.
	Residuals *Residuals
	// Exports has a span for each piece of the equivalent. It comes with a Support, and with every
	// report in a pool that prices shortages or surpluses: see curtail.go.
	Exports []Span
	// Support answers an update whose prices are running away.
	Support *Support
	// Note is in every report of a pool with contingencies, but for a disclosure.
	Note *contingency.Note
	// Disclosure answers an update that says Disclose. The model is then blank.
	Disclosure *Disclosure
}

// Residuals say how far an update was from the optimum.
type Residuals struct {
	MismatchMW float64 // between what was scheduled and what generators would produce; see interior.Size
	Price      float64 // the largest gap between a price and an offer, in $/MWh
	OverloadMW float64 // the largest excess over a limit, or distance from a priced one
	Weighted   float64 // the mismatch, squared and weighted; it sets the next SlopeScale
}

// A Support is a region's part of a proof of infeasibility: the most that it
// could earn at Prices if its generators cost nothing to run.
type Support struct {
	Prices []float64 // the report's x
	PerH   float64
	// SparePerH is how much of PerH its generators leave unearned. It only
	// tells how close the proven miss is to the real one.
	SparePerH float64
	// Requirements has the price of each hard requirement for reserve that counts in PerH, with its sum's group for a branch.
	Requirements []Constraint
}

// Offered appends to x the prices that a region's model is a function of.
func Offered(x, prices, lineShadows []float64) []float64 {
	x = append(slices.Grow(x, len(prices)+len(lineShadows)), prices...)
	for _, shadow := range lineShadows {
		x = append(x, -shadow)
	}
	return x
}

// At evaluates the model at those prices, with so much taken of each bid. It reuses the
// memory of mw.
func (r *Report) At(x, takenMW, mw []float64) []float64 {
	mw = append(mw[:0], r.BaseMW...)
	r.addTaken(mw, takenMW)
	for _, v := range r.Slopes {
		skip := len(x) - len(v)
		dense.AddScaled(mw[skip:], dense.Dot(v, x[skip:]), v)
	}
	return mw
}

// addTaken gives each core a strip of the figures, so that every sum has the same order on any number of them.
func (r *Report) addTaken(mw, takenMW []float64) {
	const strip, stripNs = 256, 20
	dense.InRuns((len(mw)+strip-1)/strip, stripNs*len(takenMW), func(from, to int) {
		from, to = from*strip, min(to*strip, len(mw))
		for k, taken := range takenMW {
			if taken != 0 && len(r.Bids.At(k).ShiftFactors) > 0 {
				dense.AddScaled(mw[from:], taken, r.Bids.At(k).ShiftFactors[from:to])
			}
		}
	})
}

// Converged reports whether the round that r answers may be the last, as far as
// its region is concerned.
func (r *Report) Converged() bool { return r.Residuals != nil && r.Residuals.Converged() }

// Converged is the stopping rule.
func (x *Residuals) Converged() bool {
	return x.MismatchMW <= ConvergedMismatchMW && x.Price <= ConvergedPrice && x.OverloadMW <= ConvergedOverloadMW
}

// Unmeasured stands for residuals that were not measured, and so are not converged.
func Unmeasured() *Residuals { return &Residuals{MismatchMW: 1} }

// HasBids reports whether a report has bids in the place of slopes.
func HasBids(r *Report) bool { return r.Bids != nil }

// Discloses reports whether a report has its region's data in the place of a model.
func Discloses(r *Report) bool { return r.Disclosure != nil }

// Extends reports whether r says all that an earlier report with bids did, apart from
// its aggregates. It may have more offers and monitor more lines.
func (r *Report) Extends(earlier *Report) bool {
	samePlaces := earlier.Placing() != nil && r.Placing().extends(earlier.Placing()) // and so the same shift factors
	return startsWith(r.Monitored, earlier.Monitored, SameLimit) && startsWith(r.BaseMW, earlier.BaseMW, same) &&
		startsWith(r.Entries, earlier.Entries, same) && r.keepsIntakes(earlier) &&
		startsWith(r.Bids.Offers, earlier.Bids.Offers, func(a, b Bid) bool {
			return a.LowMW == b.LowMW && a.HighMW == b.HighMW && a.Price == b.Price && a.Rise == b.Rise &&
				a.Tilt == b.Tilt && a.Twin == b.Twin && slices.Equal(a.Effects, b.Effects) &&
				(len(a.ShiftFactors) == 0) == (len(b.ShiftFactors) == 0) &&
				(samePlaces || startsWith(a.ShiftFactors, b.ShiftFactors, same))
		})
}

func startsWith[T any](list, start []T, equal func(T, T) bool) bool {
	return len(list) >= len(start) && slices.EqualFunc(list[:len(start)], start, equal)
}

func same[T comparable](a, b T) bool { return a == b }

// ValidateShape checks a report from a sender who may be hostile, against that sender's equivalent,
// which must be valid. It does not look inside a disclosure: that takes a copy of the region. So a report
// from another party goes through region.ValidateReport, which does both.
func (r *Report) ValidateShape(e *Equivalent) error {
	size := len(e.Buses) + len(r.Monitored)
	if len(r.Monitored) > r.Placing().mostLines() || len(r.BaseMW) != size || !dense.Within(MaxBaseMW, r.BaseMW...) {
		return errors.New("a report needs one sane base value for each boundary bus and monitored line")
	}
	longest := size
	for _, row := range r.Slopes {
		if len(row) == 0 || len(row) > longest || !dense.Within(MaxSlope, row...) {
			return errors.New("a report's slopes must be sane, and each row shorter than the last")
		}
		longest = len(row) - 1
	}
	if r.Steps < 0 || r.Steps > CentralStep || r.Movable < 0 || r.Movable > MaxEntries || !(r.SlopeScale > 0) || !dense.Within(MaxMoney, r.SlopeScale, r.LargestMultiplier) {
		return errors.New("a report's count of steps or generators, or its scale, is out of range")
	}
	if x := r.Residuals; x != nil && !(dense.Within(MaxMoney, x.MismatchMW, x.Price, x.OverloadMW, x.Weighted) &&
		min(x.MismatchMW, x.Price, x.OverloadMW, x.Weighted) >= 0) {
		return errors.New("a report's residuals are out of range")
	}
	if !r.validExports(e) {
		return errors.New("a report's exports are out of range, or do not fit its equivalent")
	}
	if r.Support != nil && !r.Support.valid(e, size) {
		return errors.New("a report's support is out of range, or does not fit its equivalent")
	}
	if err := r.validateEntries(); err != nil {
		return err
	}
	if r.Bids != nil {
		if err := r.ValidateBids(); err != nil {
			return err
		}
	}
	if r.Disclosure != nil {
		return r.validateBlank()
	}
	if err := r.validateNote(); err != nil {
		return err
	}
	branches := make([]int, len(r.Monitored))
	for i, l := range r.Monitored {
		branches[i] = l.Branch
	}
	slices.Sort(branches)
	if len(slices.Compact(branches)) < len(r.Monitored) {
		return errors.New("a report may monitor each line only once")
	}
	if err := errors.Join(ValidateLimits(r.Monitored, e), r.Ratings.validateWith(e, r.Monitored)); err != nil {
		return err
	}
	return r.validateIntakes(e)
}

// ValidateBids also bounds the work that a report can cause. Consistent then holds a
// region to as many bids as it can have units.
func (r *Report) ValidateBids() error {
	if len(r.Slopes) > 0 || r.Disclosure != nil || r.Bids.Abridged != nil || r.Bids.TooMany() {
		return errors.New("a report with bids must be whole, and may have no other model and only so many bids")
	}
	sane := r.saneFactors()
	for k := range r.Bids.Count() {
		b := r.Bids.At(k)
		fits := len(b.ShiftFactors) == len(r.BaseMW) || len(b.ShiftFactors) == 0 && len(b.Effects) > 0
		if !fits || !validEffects(b.Effects, r.Entries) || !sane[k] || !dense.Within(MaxUnitMW, b.LowMW, b.HighMW) ||
			!dense.Within(MaxPrice, b.Price, b.Rise, b.Tilt) || b.LowMW > 0 || b.HighMW < 0 || b.Rise*min(b.HighMW-b.LowMW, NeutralMW) < TieRise/2 {
			return errors.New("a bid needs a sane size, shift factors and price, and the price must rise with the amount taken")
		}
	}
	return r.validatePlants()
}

// saneFactors reports that of each bid. A large region has millions, of which twins share most.
func (r *Report) saneFactors() []bool {
	sane := make([]bool, r.Bids.Count())
	dense.InRuns(len(sane), len(r.BaseMW)/4, func(from, to int) {
		for k := from; k < to; k++ {
			factors := r.Bids.At(k).ShiftFactors
			sane[k] = k > 0 && oneList(factors, r.Bids.At(k-1).ShiftFactors) || dense.AllWithin(MaxSlope, factors)
		}
	})
	return sane
}

func (r *Report) validateBlank() error {
	if !dense.Within(0, r.BaseMW...) || len(r.Slopes)+len(r.Monitored)+len(r.Intakes) > 0 || r.Support != nil || r.Note != nil {
		return errors.New("a report that discloses its data must leave its model blank")
	}
	return nil
}

func (r *Report) validateNote() error {
	if r.Note == nil {
		return nil
	}
	return r.Note.Validate()
}

func (r *Report) validExports(e *Equivalent) bool {
	if len(r.Exports) == 0 && r.Support == nil {
		return true
	}
	_, pieces := e.Pieces()
	return len(r.Exports) == len(pieces) && !slices.ContainsFunc(r.Exports, func(s Span) bool { return !dense.Within(MaxBaseMW, s.LeastMW, s.MostMW) })
}

func (r *Support) valid(e *Equivalent, size int) bool {
	if slices.ContainsFunc(r.Requirements, func(c Constraint) bool { return !dense.Within(MaxMultiplier, c.Shadow) }) {
		return false
	}
	return len(r.Prices) >= len(e.Buses) && len(r.Prices) <= size && dense.Within(MaxPrice, r.Prices...) && dense.Within(MaxMoney, r.PerH, r.SparePerH)
}

// Code implements wire.Value.
func (r *Report) Code(c *wire.Coder) {
	c.Floats(&r.BaseMW)
	wire.Each(c, &r.Slopes, maxColumns, codeSlopes)
	wire.Optional(c, &r.Bids)
	wire.List(c, &r.Entries, MaxReportEntries)
	wire.List(c, &r.Intakes, MaxBoundaryBuses)
	c.Bool(&r.Huge)
	r.codeMonitored(c)
	r.Ratings.Code(c)
	wire.Uint(c, &r.Movable)
	c.Float(&r.SlopeScale)
	c.Float(&r.LargestMultiplier)
	c.Bool(&r.Closing)
	wire.Uint(c, &r.Steps)
	wire.Optional(c, &r.Residuals)
	codeEchoedTerms(c, &r.Ruling)
	wire.List(c, &r.Exports, MaxBoundaryBuses)
	wire.Optional(c, &r.Support)
	CodeNote(c, &r.Note)
	wire.Optional(c, &r.Disclosure)
}

// Code implements wire.Value.
func (r *Residuals) Code(c *wire.Coder) {
	c.Float(&r.MismatchMW)
	c.Float(&r.Price)
	c.Float(&r.OverloadMW)
	c.Float(&r.Weighted)
}

// Code implements wire.Value.
func (r *Support) Code(c *wire.Coder) {
	c.Floats(&r.Prices)
	c.Float(&r.PerH)
	c.Float(&r.SparePerH)
	wire.Each(c, &r.Requirements, grid.MaxRequirements, codeConstraint)
}
