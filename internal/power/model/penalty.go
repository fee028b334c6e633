package model

import (
	"errors"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// Shortages and surpluses are units like any other (interior/units.go). An overload belongs to a sum (sum.go).

// An Overload is how far a branch's flow is beyond its limit. It is always above 0.
type Overload struct {
	Branch int
	MW     float64
}

func (v *Overload) fields() (*int, *float64) { return &v.Branch, &v.MW }

// Overloads are ascending by branch.
type Overloads []Overload

// Code implements wire.Value.
func (list *Overloads) Code(c *wire.Coder) {
	codeSeries(c, (*[]Overload)(list), (*Overload).fields)
}

// Validate rejects overloads that the encoding would not carry exactly.
func (list Overloads) Validate() error {
	if !validAmounts(list, (*Overload).fields) {
		return errors.New("overloads must be ascending by branch and above 0, with at most six decimals")
	}
	return nil
}

// PenaltyPerH is what a region's violations cost at a pool's prices.
func PenaltyPerH(p grid.Penalties, o *Outputs, overloads Overloads) float64 {
	overMW := 0.0
	for _, v := range overloads {
		overMW += v.MW
	}
	return p.ShortagePrice*TotalMW(o.Shortages) + p.SurplusPrice*TotalMW(o.Surpluses) + p.LinePriceCap*overMW
}
