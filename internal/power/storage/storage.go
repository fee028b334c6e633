// Package storage turns a store's state of charge into an ordinary offer: limits, a curve and offers of reserve.
// So no solver and no check knows of stores. docs/stores.md has the equations, under the same names.
//
// It keeps nothing. A store's energy follows from its reading, or else from the last dispatch that covered it,
// so an agent that has lost its disk, a standby and a rerun all come to the same figure.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/grid"
)

// Rules are those of a pool's that stores need.
type Rules struct {
	Market grid.Market
	Offers grid.OfferLimits
	Period time.Duration // 0 for a workload, or a pool on demand
}

// Check says why the pool can have no store, if it cannot.
func (r Rules) Check() error {
	switch minutes := r.Market.RampMinutes; {
	case minutes == 0:
		return errors.New("a store needs the market's ramp_minutes, which says for how long a set point holds")
	case r.Period != 0 && math.Abs(minutes*60-r.Period.Seconds()) > periodSlack*r.Period.Seconds():
		return fmt.Errorf("a store needs the market's ramp_minutes to be the pool's period of %.6g minutes, but it is %g", r.Period.Minutes(), minutes)
	}
	return nil
}

// periodSlack lets a period such as 20 s be written as 0.3333 minutes.
const periodSlack = 1e-3

// Signed is a store's entry in the last saved dispatch that covered its region.
type Signed struct {
	Interval uint64
	MWh, MW  float64
}

// errUndeclared is the fault of a store that has another owner now, or whose rows have been trimmed from a file.
var errUndeclared = errors.New("it was last dispatched as a store, but no input says that it is one: " +
	"give it under stores, with a reading, or with four figures of 0 if it is a store no longer")

// Offer returns a region in which each store's limits, curve and offers of reserve are what its energy allows in an
// interval. last is by generator. Whatever is there stays a store until an input ends that, so that no lack of an input
// can run an empty battery.
//
// A store that has no energy is idle. So is one whose inputs are missing or do not go together, and the first such
// fault is returned: the rest of the region must not sit out for it. Offer never changes data.
func Offer(data *grid.Region, rules Rules, interval uint64, last map[int]Signed) (_ *grid.Region, fault error) {
	isStore := func(g grid.Gen) bool {
		if given := data.Store(g.ID); given != nil {
			return !given.Ends()
		}
		_, signed := last[g.ID]
		return signed
	}
	if !slices.ContainsFunc(data.Gens, isStore) {
		return data, nil
	}
	next := *data
	next.Gens, next.Reserves, next.Stored = slices.Clone(data.Gens), slices.Clone(data.Reserves), nil
	for i, own := range data.Gens {
		if !isStore(own) {
			continue
		}
		g := &next.Gens[i]
		s, err := open(data.Store(g.ID), g, rules, interval, last)
		if s != nil {
			err = s.offer(g, reservesOf(next.Reserves, g.ID), rules)
		}
		if s != nil && err == nil {
			next.Stored = append(next.Stored, grid.Stored{MWh: s.e, Own: own, Worth: s.worth})
			continue
		}
		g.MinMW, g.MaxMW, fault = 0, 0, cmp.Or(fault, err)
		if was, signed := last[g.ID]; signed {
			next.Stored = append(next.Stored, grid.Stored{MWh: idleMWh(was, rules, interval), Own: *g})
		}
	}
	if fault != nil {
		return &next, fmt.Errorf("a store is bid at 0 MW: %w", fault)
	}
	return &next, nil
}

// idleMWh is the energy of a store whose figures cannot be used. Since nobody knows when it was full, or what it has
// lost, it is debited with what it has given and credited with nothing.
func idleMWh(was Signed, rules Rules, interval uint64) float64 {
	unknown := store{discharge: 1, h: rules.Market.RampMinutes / 60}
	return rounded(unknown.carried(was, interval))
}

// A store is one that has an energy in some interval.
type store struct {
	minMWh, maxMWh    float64
	charge, discharge float64
	worth             []grid.WorthPoint
	h                 float64 // the length of an interval, in hours
	e                 float64 // its MWh as the interval opens
}

// open returns nil for a store that has no energy. given is nil if no input speaks of it.
func open(given *grid.Store, g *grid.Gen, rules Rules, interval uint64, last map[int]Signed) (*store, error) {
	if given == nil {
		return nil, grid.About("generator", g.ID, errUndeclared)
	}
	if err := cmp.Or(rules.Check(), given.Check(g)); err != nil {
		return nil, err
	}
	s := &store{minMWh: *given.MinMWh, maxMWh: *given.MaxMWh, charge: *given.Charge, discharge: *given.Discharge,
		worth: given.Worth, h: rules.Market.RampMinutes / 60}
	switch was, signed := last[given.Gen]; {
	case given.ReadingMWh != nil:
		s.e = *given.ReadingMWh
	case signed:
		s.e = s.carried(was, interval)
	default:
		return nil, nil
	}
	s.e = rounded(s.e) // so that the published figure is all that a rerun needs
	return s, nil
}

// carried is the energy of a store that has held its last set point, until its own controls stopped it at a bound.
// A bound never moves an energy that was outside it.
func (s *store) carried(was Signed, interval uint64) float64 {
	drawnMWh := s.h * was.MW * s.charge
	if was.MW > 0 {
		drawnMWh = s.h * was.MW / s.discharge
	}
	leftMWh := was.MWh - float64(float64(interval-was.Interval)*drawnMWh)
	return min(max(leftMWh, min(s.minMWh, was.MWh)), max(s.maxMWh, was.MWh))
}

// offer changes a store's generator and its offers of reserve, unless it fails.
func (s *store) offer(g *grid.Gen, reserves []grid.ReserveOffer, rules Rules) error {
	giveMWh, takeMWh := max(s.e-s.minMWh, 0)*s.discharge, max(s.maxMWh-s.e, 0)/s.charge
	minMW, maxMW := max(g.MinMW, rounded(-takeMWh/s.h)), min(g.MaxMW, rounded(giveMWh/s.h))
	curve := sum(ownCurve(g), s.adder(), minMW, maxMW)
	if len(curve) > grid.MaxCurvePoints {
		return fmt.Errorf("generator %d: its curve and its worth have too many points", g.ID)
	}
	g.MinMW, g.MaxMW, g.Unrated = minMW, maxMW, false
	g.C2, g.C1, g.Curve = 0, 0, rules.Offers.Clamp(&grid.Gen{Curve: curve})

	spareMWh := map[string]float64{grid.Up: giveMWh - float64(s.h*maxMW), grid.Down: takeMWh + float64(s.h*minMW)}
	for i := range reserves {
		o := &reserves[i]
		if !rules.Market.HasProduct(o.Product) {
			continue
		}
		if p := rules.Market.Products[o.Product-1]; p.HoldMinutes > 0 {
			o.MW = min(o.MW, withoutCrumb(max(spareMWh[p.Direction], 0)*60/p.HoldMinutes))
			spareMWh[p.Direction] -= o.MW * p.HoldMinutes / 60
		}
	}
	return nil
}

// reservesOf returns the stretch of a region's offers that are one generator's, in the products' order.
func reservesOf(all []grid.ReserveOffer, gen int) []grid.ReserveOffer {
	from, _ := slices.BinarySearchFunc(all, grid.ReserveOffer{Gen: gen}, grid.ReserveOffer.Compare)
	to, _ := slices.BinarySearchFunc(all, grid.ReserveOffer{Gen: gen + 1}, grid.ReserveOffer.Compare)
	return all[from:to]
}

// rounded has six decimals, and is never a negative zero.
func rounded(x float64) float64 { return math.Round(x*1e6)/1e6 + 0 }

// withoutCrumb is rounded, but takes a few watts for none. They are what is left of a limit's own rounding.
func withoutCrumb(mw float64) float64 {
	const crumbMW = 1e-5
	if mw < crumbMW {
		return 0
	}
	return rounded(mw)
}
