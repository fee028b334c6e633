package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Shortages and surpluses are among a region's outputs, and are held with them while it is
// absent. Overloads are not: its neighbours' power still flows through an absent region, so
// every part lists them as they are in this dispatch. They are a copy of those in the
// region's boundary values, which are checked against the flows but are not published.
// The same goes for the curtailments of a held exchange, which are listed as shortages and
// surpluses at the absent region's boundary buses, and marked as held.

// The kinds of Violation.
const (
	Shortage = "shortage" // load at a bus that is not served
	Surplus  = "surplus"  // output at a bus that has nowhere to go
	Overload = "overload" // flow on a branch beyond its limit
)

// A Violation is a limit that gave way at its penalty price, in the form that is published.
type Violation struct {
	Kind   string `json:"kind"`
	Bus    int    `json:"bus,omitempty"`    // of a shortage or a surplus
	Branch int    `json:"branch,omitempty"` // of an overload
	// Contingency is the branch's worst, if the overload is of its emergency rating.
	Contingency int `json:"contingency,omitempty"`
	Named       int `json:"named_contingency,omitempty"` // in its place, if a named one is the worst
	Interface   int `json:"interface,omitempty"`         // of an overload, in place of a branch
	// Zone and Product are those of a shortfall, which is no region's.
	Zone    *int `json:"zone,omitempty"`
	Product int  `json:"product,omitempty"`

	MW     float64 `json:"mw"`
	Price  float64 `json:"price"` // the pool's for this kind, in $/MWh, or 0 if the branch pays for a worse contingency
	Region int     `json:"region,omitempty"`
	// Held marks the part of an absent region's held exchange that its island could not balance, or what was cut from its stand-in.
	Held bool `json:"held,omitempty"`
	// ApartFromLinksMW is the rest of a shortage or a surplus, if a part of it is an HVDC link's relief.
	ApartFromLinksMW *float64 `json:"apart_from_links_mw,omitempty"`
}

// Violations lists those of some parts by kind, then by bus or branch with the interfaces last, and then in the
// parts' order. prices are those of the dispatch's roster. The list is never nil.
func Violations(prices grid.Penalties, parts ...Part) []Violation {
	var shortages, surpluses, overloads, gaps []Violation
	for i := range parts {
		p := &parts[i]
		for _, v := range p.Outputs.Shortages {
			shortages = append(shortages, Violation{Kind: Shortage, Bus: v.Bus, MW: v.MW, Price: prices.ShortagePrice, Region: p.Region})
		}
		for _, v := range p.Outputs.Surpluses {
			surpluses = append(surpluses, Violation{Kind: Surplus, Bus: v.Bus, MW: v.MW, Price: prices.SurplusPrice, Region: p.Region})
		}
		shortages = p.withReliefs(shortages, Shortage, prices.ShortagePrice)
		surpluses = p.withReliefs(surpluses, Surplus, prices.SurplusPrice)
		held := prices
		if p.Covered == 0 { // nobody pays for a guess that gives way
			held = grid.Penalties{}
		}
		for _, v := range p.Curtailed {
			if v.MW > 0 {
				shortages = append(shortages, Violation{Kind: Shortage, Bus: v.Bus, MW: v.MW, Price: held.ShortagePrice, Region: p.Region, Held: true})
			} else {
				surpluses = append(surpluses, Violation{Kind: Surplus, Bus: v.Bus, MW: -v.MW, Price: held.SurplusPrice, Region: p.Region, Held: true})
			}
		}
		for _, v := range p.Overloads {
			overloads = append(overloads, Violation{Kind: Overload, Branch: v.Branch, MW: v.MW, Price: prices.LinePriceCap, Region: p.Region})
		}
		for _, x := range p.Listing.Lost {
			if x.GapMW > 0 {
				gaps = append(gaps, Violation{Kind: Losses, Bus: x.Bus, MW: x.GapMW, Price: prices.LossPriceCap, Region: p.Region})
			}
		}
		for _, s := range p.Listing.Sums {
			if s.OverMW > 0 {
				lost, named := grid.SplitOutage(s.Contingency)
				overloads = append(overloads, Violation{Kind: Overload, Branch: s.Branch, Contingency: lost, Named: named, Interface: s.Interface,
					MW: s.OverMW, Price: s.Cap(prices), Region: p.Region})
			}
		}
	}
	all := []Violation{}
	for _, list := range [][]Violation{shortages, surpluses, overloads, gaps} {
		slices.SortStableFunc(list, func(a, b Violation) int { return cmp.Or(a.Bus-b.Bus, a.Interface-b.Interface, a.Branch-b.Branch) })
		all = append(all, list...)
	}
	chargeOnlyTheWorst(all)
	return all
}

// chargeOnlyTheWorst leaves a price only on the largest of each branch's contingency overloads, or on the first of equal ones.
func chargeOnlyTheWorst(list []Violation) {
	worst := map[int]*Violation{}
	for i := range list {
		switch v, before := &list[i], worst[list[i].Branch]; {
		case v.Contingency == 0 && v.Named == 0:
		case before == nil:
			worst[v.Branch] = v
		case v.MW > before.MW:
			worst[v.Branch], before.Price = v, 0
		default:
			v.Price = 0
		}
	}
}

// PenaltyPerH is what some violations cost, to four decimals. Each operation is rounded by
// itself, so that the result is the same on every processor and in every language.
func PenaltyPerH(list []Violation) float64 {
	sum := 0.0
	for _, v := range list {
		sum += float64(v.MW * v.Price)
	}
	return math.Floor(float64(sum*1e4)+0.5) / 1e4
}

// CheckHeldViolations sees that a pool still has prices for the shortages and surpluses at which a region is held.
func (p *Part) CheckHeldViolations(r *pool.Roster) error {
	prices, o := r.Settings.Market.Penalties, &p.Outputs
	if len(o.Shortages) > 0 && prices.ShortagePrice == 0 || len(o.Surpluses) > 0 && prices.SurplusPrice == 0 {
		return errors.New("it last had a shortage or a surplus, and the pool has no price for one")
	}
	return nil
}

// checkViolations makes the checks of a part's violations that need only what is published.
// An absent region has no prices, so only a fresh part's are compared with its violations.
func (p *Part) checkViolations(r *pool.Roster, fresh bool) error {
	t, prices := &r.Member(pool.Agent(p.Region)).Territory, r.Settings.Market.Penalties
	for _, v := range Violations(prices, *p) {
		if v.Price == 0 && !v.Held { // a cut may have none
			return fmt.Errorf("it lists a %s, but the pool has no price for one", v.Kind)
		}
		if !t.HasBus(v.Bus) && !t.Prices(v.Branch) && v.Interface == 0 {
			return fmt.Errorf("it lists a %s that is not in its territory", v.Kind)
		}
	}
	if !fresh {
		return nil
	}
	for _, o := range p.Overloads {
		const lastDigit = 1e-6
		shadow, list := 0.0, p.Outputs.Constraints
		if i, ok := slices.BinarySearchFunc(list, o.Branch, func(c model.Constraint, branch int) int { return c.Branch - branch }); ok {
			shadow = list[i].Shadow
		}
		if math.Abs(shadow) < prices.LinePriceCap-lastDigit {
			return fmt.Errorf("it overloads branch %d, which is not priced at the pool's cap", o.Branch)
		}
	}
	return check.Penalties(&p.Outputs, prices)
}

// checkListing sees that a part lists only pairs on its own branches, and only limits that the pool has.
func (p *Part) checkListing(r *pool.Roster) error {
	t, m, l := &r.Member(pool.Agent(p.Region)).Territory, r.Settings.Market, &p.Listing
	for _, s := range l.Sums {
		isPair := t.Prices(s.Branch) && m.Contingencies.HasOutage(s.Contingency)
		if !isPair && !slices.ContainsFunc(m.Interfaces, func(f grid.Interface) bool { return f.ID == s.Interface }) {
			return errors.New("it lists a pair that is not on its own branch, or a contingency or an interface that the pool does not have")
		}
	}
	return check.Caps(l, m.Penalties)
}
