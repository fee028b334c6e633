package model

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// Shortages and surpluses are units like any other (units.go). An overload belongs to a sum (sum.go).

// An Unbalance is a bus's shortage or surplus. It is always above 0.
type Unbalance struct {
	Bus int
	MW  float64
}

// An Overload is how far a branch's flow is beyond its limit. It is always above 0.
type Overload struct {
	Branch int
	MW     float64
}

func (v *Unbalance) fields() (*int, *float64) { return &v.Bus, &v.MW }
func (v *Overload) fields() (*int, *float64)  { return &v.Branch, &v.MW }

// Overloads are ascending by branch.
type Overloads []Overload

// Code implements wire.Value.
func (list *Overloads) Code(c *wire.Coder) {
	codeSeries(c, (*[]Overload)(list), (*Overload).fields, false)
}

// Validate rejects overloads that the encoding would not carry exactly.
func (list Overloads) Validate() error {
	if !validAmounts(list, (*Overload).fields) {
		return errors.New("overloads must be ascending by branch and above 0, with at most six decimals")
	}
	return nil
}

func validAmounts[T any](list []T, fields func(*T) (*int, *float64)) bool {
	return validSeries(list, fields) && !slices.ContainsFunc(list, func(entry T) bool { _, mw := fields(&entry); return *mw <= 0 })
}

// Overloads returns those that a dispatch lists under this region: of its lines, and of its
// ties whose From end is here. b must be valid.
func (b *Boundary) Overloads() (list Overloads) {
	for _, s := range b.ownRatings() {
		if mw := Rounded(s.OverMW, StepsPerUnit); mw > 0 {
			list = append(list, Overload{s.Group, mw})
		}
	}
	return list
}

// ownRatings returns the priced ratings that a dispatch lists under this region.
func (b *Boundary) ownRatings() []PricedSum {
	return slices.DeleteFunc(slices.Clone(b.Sums), func(s PricedSum) bool { return s.Kind != RatingSum || s.Lister != b.Region })
}

func validCap(price float64) bool { return price >= 0 && price <= grid.MaxPenalty }

// PenaltyPerH is what a region's violations cost at a pool's prices.
func PenaltyPerH(p grid.Penalties, o *Outputs, overloads Overloads) float64 {
	overMW := 0.0
	for _, v := range overloads {
		overMW += v.MW
	}
	return p.ShortagePrice*TotalMW(o.Shortages) + p.SurplusPrice*TotalMW(o.Surpluses) + p.LinePriceCap*overMW
}

func TotalMW(list []Unbalance) (mw float64) {
	for _, v := range list {
		mw += v.MW
	}
	return mw
}
