package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// Ratings are the limits that a region gives for what it shares with others. They are inputs, like
// its offers, and no part of its Equivalent: a new rating makes nobody factor a network again.
//
// The opening report states them for the whole interval. Each later report, the boundary values
// and the stand-in repeat them, so that a round or a dispatch can be checked by itself.
type Ratings struct {
	Ties []Rating // one for each of the equivalent's ties
	// Interfaces are ascending. Each lists those of the region's ties, and of its lines in service,
	// that count in it. A report monitors all those lines, and a stand-in limits them.
	Interfaces []grid.LimitedInterface
}

// A Rating is a branch's limit as the network is, and after the loss of another. 0 means none.
type Rating struct{ LimitMW, EmergencyMW float64 }

// Lower returns what holds of two ends' ratings of a tie.
func (r Rating) Lower(other Rating) Rating {
	least := func(a, b float64) float64 {
		if a == 0 || b == 0 {
			return max(a, b)
		}
		return min(a, b)
	}
	return Rating{least(r.LimitMW, other.LimitMW), least(r.EmergencyMW, other.EmergencyMW)}
}

func RatingOf(b *grid.Branch) Rating { return Rating{b.LimitMW, b.EmergencyMW} }

func Unrated(b grid.Branch) grid.Branch {
	b.LimitMW, b.EmergencyMW = 0, 0
	return b
}

func UnratedTies(ties []grid.Tie) []grid.Tie {
	ties = slices.Clone(ties)
	for i := range ties {
		ties[i].Branch = Unrated(ties[i].Branch)
	}
	return ties
}

// Equal reports whether two regions' ratings are the same.
func (r *Ratings) Equal(other *Ratings) bool {
	return slices.Equal(r.Ties, other.Ties) && slices.EqualFunc(r.Interfaces, other.Interfaces, grid.LimitedInterface.Equal)
}

// Lines returns the IDs of the lines that count in any of the interfaces, ascending.
func (r *Ratings) Lines(ties []grid.Tie) (ids []int) {
	for _, f := range r.Interfaces {
		for _, signed := range f.Branches {
			if _, isTie := FindTie(ties, max(signed, -signed)); !isTie {
				ids = append(ids, max(signed, -signed))
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Validate checks the ratings of a region that has these ties.
func (r *Ratings) Validate(ties []grid.Tie) error {
	if len(r.Ties) != len(ties) || slices.ContainsFunc(r.Ties, func(t Rating) bool {
		return !dense.Within(grid.MaxMW, t.LimitMW, t.EmergencyMW) || min(t.LimitMW, t.EmergencyMW) < 0
	}) {
		return errors.New("each tie needs its two ratings, which must be sane and not negative")
	}
	for i, t := range ties {
		if grid.IsEquivalent(t.ID) && (!t.InService || r.Ties[i] != Rating{}) {
			return fmt.Errorf("tie %d: %w", t.ID, grid.ErrEquivalent)
		}
	}
	if len(r.Interfaces) > grid.MaxInterfaces || !Ascending(r.Interfaces, func(f grid.LimitedInterface) int { return f.ID }) {
		return fmt.Errorf("a region may list at most %d interfaces, in ascending order", grid.MaxInterfaces)
	}
	for _, f := range r.Interfaces {
		if err := f.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// validateWith also sees that the flow of every line in an interface follows from one of the limits.
func (r *Ratings) validateWith(ties []grid.Tie, limits []Limit) error {
	if err := r.Validate(ties); err != nil || len(r.Interfaces) == 0 {
		return err
	}
	described := make(map[int]bool, len(limits))
	for _, l := range limits {
		described[l.Branch] = true
	}
	for _, id := range r.Lines(ties) {
		if !described[id] {
			return fmt.Errorf("line %d counts in an interface, so it must be monitored, or limited by its stand-in", id)
		}
	}
	return nil
}

// RatedTie returns a valid boundary's i-th tie, with the ratings that its own region gives it.
func (b *Boundary) RatedTie(i int) grid.Tie {
	t, rating := b.Ties[i], b.Ratings.Ties[i]
	t.LimitMW, t.EmergencyMW = rating.LimitMW, rating.EmergencyMW
	return t
}

// Code implements wire.Value.
func (r *Ratings) Code(c *wire.Coder) {
	wire.Each(c, &r.Ties, MaxTies, func(c *wire.Coder, t *Rating) {
		codeRating(c, &t.LimitMW)
		codeRating(c, &t.EmergencyMW)
	})
	wire.Each(c, &r.Interfaces, grid.MaxInterfaces, codeLimitedInterface)
}

// codeRating codes a whole number of hundredths of a MW, as nearly every rating is, as one more
// than that number. Any other is a 0 and then a float.
func codeRating(c *wire.Coder, mw *float64) {
	const stepsPerMW = 100
	isRound := func() bool { return *mw >= 0 && onStep(*mw, stepsPerMW) }
	var short uint64
	if !c.Decoding() && isRound() {
		short = uint64(math.Round(*mw*stepsPerMW)) + 1
	}
	wire.Uint(c, &short)
	if short == 0 {
		c.Float(mw)
	} else if c.Decoding() {
		*mw = float64(short-1) / stepsPerMW
	}
	if isRound() != (short > 0) {
		c.Fail("a rating is not written in its shortest form")
	}
}

// CodeInterface codes an interface's number and its branches.
func CodeInterface(c *wire.Coder, f *grid.Interface) {
	wire.Uint(c, &f.ID)
	wire.Each(c, &f.Branches, grid.MaxInterfaceBranches, wire.Int[int])
}

func codeLimitedInterface(c *wire.Coder, f *grid.LimitedInterface) {
	CodeInterface(c, &f.Interface)
	codeBound(c, &f.MinMW, -grid.NoBound())
	codeBound(c, &f.MaxMW, grid.NoBound())
}

func codeBound(c *wire.Coder, b *grid.Bound, none grid.Bound) {
	limited := *b != none
	c.Bool(&limited)
	if limited {
		c.Float((*float64)(b))
	} else if c.Decoding() {
		*b = none
	}
}

// LinesMW returns what the region's lines add to each of its interfaces. flowsMW has no tie.
func (r *Ratings) LinesMW(flowsMW map[int]float64) (sums []float64) {
	for _, f := range r.Interfaces {
		mw := 0.0
		for _, signed := range f.Branches {
			if signed > 0 {
				mw += flowsMW[signed]
			} else {
				mw -= flowsMW[-signed]
			}
		}
		sums = append(sums, mw)
	}
	return sums
}

// InterfaceAt returns an interface's index in the region's list, or -1.
func (b *Boundary) InterfaceAt(id int) int {
	if at, ok := slices.BinarySearchFunc(b.Ratings.Interfaces, id, func(f grid.LimitedInterface, id int) int { return f.ID - id }); ok {
		return at
	}
	return -1
}
