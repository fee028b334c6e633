package admm

import (
	"errors"
	"fmt"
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
		if mw := rounded(s.OverMW, stepsPerUnit); mw > 0 {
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
	return p.ShortagePrice*totalMW(o.Shortages) + p.SurplusPrice*totalMW(o.Surpluses) + p.LinePriceCap*overMW
}

func totalMW(list []Unbalance) (mw float64) {
	for _, v := range list {
		mw += v.MW
	}
	return mw
}

// CheckPenalties sees that load goes unserved only where its price has reached the shortage
// price, that output is dumped only where it has fallen to minus the surplus price, and that
// no shadow price is above the cap. It needs only what a dispatch publishes.
func (o *Outputs) CheckPenalties(p grid.Penalties) error { return o.checkPenalties(p, 2) }

func (o *Outputs) checkPenalties(p grid.Penalties, k leeway) error {
	tolerance := k * 2 * signedPrice
	for _, v := range o.Shortages {
		if lmp, ok := o.price(v.Bus); !ok || p.ShortagePrice == 0 || lmp < p.ShortagePrice-tolerance {
			return fmt.Errorf("it leaves load unserved at bus %d, which is not its own or is not priced at the pool's shortage price", v.Bus)
		}
	}
	for _, v := range o.Surpluses {
		if lmp, ok := o.price(v.Bus); !ok || p.SurplusPrice == 0 || lmp > -p.SurplusPrice+tolerance {
			return fmt.Errorf("it has a surplus at bus %d, which is not its own or is not priced at the pool's surplus price", v.Bus)
		}
	}
	for _, c := range o.Constraints {
		if p.LinePriceCap > 0 && !within(p.LinePriceCap+step, c.Shadow) {
			return fmt.Errorf("it prices branch %d above the pool's cap", c.Branch)
		}
	}
	return nil
}

// wake gives a sleeping shortage or surplus a supply line once its bus's price is half way to
// its own. Until then it has no slope, so that plain reports do not hold every bus's load.
func (u *unit) wake(s supply, price float64) supply {
	if price/u.C1 < 0.5 && u.resting(s.mw) {
		return supply{mw: s.mw}
	}
	s.slope, s.price, s.blur, s.held = u.neutral, u.C1, 0, !u.marginal(s.mw)
	if bid := u.bid(s.mw); bid.regret(price, 0) == 0 {
		s.slope, s.price = u.neutral/warmSpread, price
	}
	return s
}
