package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// Ascending reports whether the list's IDs are positive and strictly rising.
func Ascending[T any](list []T, id func(T) int) bool {
	last := 0
	for _, entry := range list {
		if id(entry) <= last || id(entry) > MaxID {
			return false
		}
		last = id(entry)
	}
	return true
}

// OwnEnd returns the index among buses of the tie's end there, and whether
// that is its From end. The index is -1 unless exactly one end is there.
func OwnEnd(buses []int, t *grid.Tie) (at int, isFrom bool) {
	from, isFrom := slices.BinarySearch(buses, t.From)
	to, isTo := slices.BinarySearch(buses, t.To)
	switch {
	case isFrom == isTo:
		return -1, false
	case isFrom:
		return from, true
	}
	return to, false
}

func validRelaxation(mw float64) bool { return mw >= 0 && mw <= MaxRelaxationMW }

func validBranch(b *grid.Branch) bool {
	return dense.Within(maxStiffMWPerRad, b.MWPerRad, b.ShiftMW) && *b == Unrated(*b) &&
		(!b.InService || math.Abs(b.MWPerRad) >= 1/MaxMWPerRad && dense.Within(MaxMWPerRad, b.ShiftMW))
}

func validateBorder(region int, buses []int, ties []grid.Tie) error {
	if region < 1 || len(buses) > MaxBoundaryBuses || !Ascending(buses, func(id int) int { return id }) {
		return fmt.Errorf("a region needs a number, and at most %d boundary buses in ascending order", MaxBoundaryBuses)
	}
	if len(ties) > MaxTies || !Ascending(ties, func(t grid.Tie) int { return t.ID }) {
		return fmt.Errorf("a region may list at most %d ties, in ascending order", MaxTies)
	}
	for i := range ties {
		t := &ties[i]
		if at, _ := OwnEnd(buses, t); at < 0 || t.Neighbour == region || !validBranch(&t.Branch) {
			return fmt.Errorf("tie %d must join a boundary bus to another region, with a sane reactance, and its ratings apart", t.ID)
		}
	}
	return nil
}

// Validate checks an equivalent from a sender who may be hostile.
func (e *Equivalent) Validate() error {
	if err := validateBorder(e.Region, e.Buses, e.Ties); err != nil {
		return err
	}
	if len(e.Links) > MaxLinks {
		return fmt.Errorf("an equivalent may have at most %d links", MaxLinks)
	}
	var last sparse.Edge
	for _, l := range e.Links {
		inOrder := l.From > last.From || l.From == last.From && l.To > last.To
		if !inOrder || l.From >= l.To || l.To >= len(e.Buses) || l.Weight == 0 || !dense.Within(maxStiffMWPerRad, l.Weight) {
			return errors.New("links must join boundary buses, in ascending order, with sane weights")
		}
		last = l
	}
	if e.linkedWithoutTies() > MaxKeptInside {
		return fmt.Errorf("links may join at most %d buses that have no tie", MaxKeptInside)
	}
	return nil
}

// linkedWithoutTies counts such buses. An honest region has them only where reactances cancel. Links grow with
// the square of their number, and in a pool with contingencies every agent must take them all in.
func (e *Equivalent) linkedWithoutTies() int {
	linked := map[int]bool{}
	for _, l := range e.Links {
		linked[l.From], linked[l.To] = true, true
	}
	for i := range e.Ties {
		at, _ := OwnEnd(e.Buses, &e.Ties[i])
		delete(linked, at)
	}
	return len(linked)
}

// ValidateLimits also demands that a line's terms lie in one piece and cancel,
// for otherwise its flow would depend on where angles are measured from.
func ValidateLimits(limits []Limit, e *Equivalent) error {
	if len(limits) == 0 {
		return nil
	}
	piece, _ := sparse.Pieces(e.Links, len(e.Buses))
	for _, l := range limits {
		_, isTie := FindTie(e.Ties, l.Branch)
		ok := !isTie && l.Branch > 0 && l.Branch <= MaxID && l.LowMW < l.HighMW && dense.Within(2*MaxMWPerRad, l.LowMW, l.HighMW)
		last, sum, size := -1, 0.0, 0.0
		for _, t := range l.Terms {
			ok = ok && t.Bus > last && t.Bus < len(piece) && piece[t.Bus] == piece[l.Terms[0].Bus]
			last, sum, size = t.Bus, sum+t.MWPerRad, size+math.Abs(t.MWPerRad)
		}
		sane := dense.Within(MaxMWPerRad, size) || dense.Within(maxStiffMWPerRad, size) && e.Stiff()
		if !ok || !sane || !dense.Within(1e-13*size, sum) {
			return fmt.Errorf("line %d must be no tie, and needs sane bounds, and ascending terms that cancel within one piece", l.Branch)
		}
	}
	return nil
}

// ValidateShape checks a report from a sender who may be hostile, against that sender's equivalent,
// which must be valid. It does not look inside a disclosure: that takes a copy of the region, and
// a report from another party is valid only once that has been opened too.
func (r *Report) ValidateShape(e *Equivalent) error {
	size := len(e.Buses) + len(r.Monitored)
	if len(r.Monitored) > MaxMonitored || len(r.BaseMW) != size || !dense.Within(MaxBaseMW, r.BaseMW...) {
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
	if slices.Sort(branches); len(slices.Compact(branches)) < len(r.Monitored) {
		return errors.New("a report may monitor each line only once")
	}
	return errors.Join(ValidateLimits(r.Monitored, e), r.Ratings.validateWith(e.Ties, r.Monitored))
}

func (r *Support) valid(e *Equivalent, size int) bool {
	return len(r.Prices) >= len(e.Buses) && len(r.Prices) <= size && dense.Within(MaxPrice, r.Prices...) && dense.Within(MaxMoney, r.PerH, r.SparePerH)
}

func (r *Report) validExports(e *Equivalent) bool {
	if len(r.Exports) == 0 && r.Support == nil {
		return true
	}
	_, pieces := e.Pieces()
	return len(r.Exports) == len(pieces) && !slices.ContainsFunc(r.Exports, func(s Span) bool { return !dense.Within(MaxBaseMW, s.LeastMW, s.MostMW) })
}

// Validate checks a stand-in from a sender who may be hostile.
func (s *StandIn) Validate() error {
	if err := s.Equivalent.Validate(); err != nil {
		return err
	}
	if len(s.InjectionsMW) != len(s.Equivalent.Buses) || !dense.Within(MaxMWPerRad, s.InjectionsMW...) || !validRelaxation(s.RelaxationMW) {
		return errors.New("a stand-in needs one sane injection for each boundary bus, and a relaxation of a few kW at most")
	}
	if len(s.LineLimits) > MaxLineLimits || !Ascending(s.LineLimits, func(l Limit) int { return l.Branch }) {
		return fmt.Errorf("a stand-in may have at most %d line limits, in ascending order", MaxLineLimits)
	}
	return errors.Join(ValidateLimits(s.LineLimits, &s.Equivalent), s.Ratings.validateWith(s.Equivalent.Ties, s.LineLimits), s.validateScreened())
}

// Validate checks a slice for a region with that equivalent and so many lines and bids.
func (s *Slice) Validate(e *Equivalent, lines, bids int) error {
	if len(s.Prices) != len(e.Buses) || len(s.Angles) != len(e.Buses) ||
		len(s.TieShadows) != len(e.Ties) || len(s.LineShadows) != lines || len(s.TakenMW) != bids || !validShares(s.Curtail, len(e.Buses)) ||
		!s.Islands.Valid(len(e.Ties)) {
		return errors.New("the slice does not fit the report that it answers")
	}
	if s.Schedule != nil && !(s.Disclose && s.Closing) {
		return errors.New("only a central solve has a schedule")
	}
	if s.Step < 0 || s.Step > CentralStep {
		return errors.New("the slice's step is out of range")
	}
	if !dense.Within(MaxPrice, s.Prices...) || !dense.Within(MaxUnitMW, s.TakenMW...) || !validCap(s.LineCap) || !dense.Within(maxAngle, s.Angles...) ||
		!validFine(s.FinePrices, s.Prices) || !validFine(s.FineAngles, s.Angles) ||
		!dense.Within(MaxMultiplier, s.TieShadows...) || !dense.Within(MaxMultiplier, s.LineShadows...) ||
		!dense.Within(MaxMoney, s.SlopeScale, s.ErrorMW) || !dense.Within(MaxMultiplier, s.LargestMultiplier) || s.SlopeScale <= 0 || s.ErrorMW < 0 || !validRelaxation(s.RelaxationMW) {
		return errors.New("a number in the slice is out of range")
	}
	return s.Pricing.ValidateRanges()
}
