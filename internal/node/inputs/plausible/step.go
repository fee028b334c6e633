// Package plausible judges a region's data before and after some inputs. It is pure, and keeps nothing.
//
//	step.go      the bounds that an operator has set for its own inputs, and jumps.go: those on their changes
//	telemetry.go readings that a unit could not have reached
//	offers.go    the pool's offer cap and floor
package plausible

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A Step is what proposed inputs would do to a region in one interval.
type Step struct {
	grid.InputBounds
	Base          *grid.Region // as its file has it
	Before, After *grid.Region
	Held          Held
	Interval      int
	Spoken        int // the interval that Before dates from, or 0 if that is nothing to jump from
	Dated         int // jumps are counted from here, for a figure that has had no input since
}

// Held is what a step needs to know of the inputs that came before it.
type Held interface {
	// LastInputFor returns the last of the intervals from first to last in which a list has an entry for an ID, or 0.
	// An ID of 0 stands for any.
	LastInputFor(list string, id, first, last int) int
	// Refusals are those of earlier JumpErrors.
	Refusals() map[string]Refusal
}

// Check holds the step to the bounds, but only for the kinds of input that are stated.
// So a derating that was planned long ago cannot keep out that interval's loads.
func (s *Step) Check(stated grid.Inputs) (err error) {
	checkIf := func(entries int, check func() error) {
		if entries > 0 && err == nil {
			err = check()
		}
	}
	checkIf(len(stated.Loads), s.checkLoads)
	checkIf(len(stated.Offers), s.checkLimits)
	checkIf(len(stated.Offers)+s.countRerating(stated.Curves), s.checkCapacity)
	checkIf(len(stated.Offers)+len(stated.Curves), s.checkPrices)
	checkIf(len(stated.Telemetry), s.checkTelemetry)
	checkIf(len(stated.Ratings), s.checkRatings)
	checkIf(len(stated.Interfaces), s.checkInterfaces)
	checkIf(len(stated.Interchange), s.checkInterchange)
	checkIf(len(stated.Links), s.checkLinks)
	checkIf(len(stated.Reserves), s.checkReserves)
	checkIf(len(stated.Obligations), s.checkObligations)
	checkIf(len(stated.Flows), s.checkFlows)
	return err
}

// isFirstFor reports whether a step has the first input for equipment that a later model has brought.
// That is no jump from the figure in the region's file.
func (s *Step) isFirstFor(list string, k grid.Kind, id int) bool {
	e := s.Base.Register.Entry(k, id)
	if !e.Added && !e.Transferred {
		return false
	}
	return s.Held.LastInputFor(list, id, int(max(e.InputsFrom, 1)), s.Interval-1) == 0
}

// exceeds reports whether a value is beyond a bound either way. A bound of 0 is none.
func exceeds(value, bound float64) bool { return bound > 0 && math.Abs(value) > bound }

func (s *Step) checkLoads() error {
	var jumps []jump
	for i, bus := range s.After.Buses {
		switch wasMW := s.Before.Buses[i].LoadMW; {
		case bus.LoadMW == wasMW:
		case exceeds(bus.LoadMW, s.MaxLoadMW):
			return fmt.Errorf("the load at bus %d is %.10g MW, but max_load_mw is %.10g", bus.ID, bus.LoadMW, s.MaxLoadMW)
		case wasMW != 0 && wasMW != s.Base.Buses[i].LoadMW || !s.isFirstFor("loads", grid.BusKind, bus.ID):
			jumps = append(jumps, jump{figure{"loads", bus.ID, "the load at bus"}, wasMW, bus.LoadMW})
		}
	}
	return s.checkJumps(jumps, "max_jump_mw", s.MaxJumpMW)
}

// checkInterchange holds an outside network's export to the bounds of a load, which is what it becomes.
func (s *Step) checkInterchange() error {
	var jumps []jump
	for i, o := range s.After.Outside {
		wasMW := s.Before.Outside[i].ExportMW
		if o.ExportMW != wasMW && exceeds(o.ExportMW, s.MaxLoadMW) {
			return fmt.Errorf("the export of outside network %d is %.10g MW, but "+
				"max_load_mw is %.10g", o.ID, o.ExportMW, s.MaxLoadMW)
		}
		jumps = append(jumps, jump{figure{"interchange", o.ID, "the export of outside network"}, wasMW, o.ExportMW})
	}
	return s.checkJumps(jumps, "max_jump_mw", s.MaxJumpMW)
}

// checkInUnit checks one figure of a generator against the range that the region's file gives it.
func (s *Step) checkInUnit(unit *grid.Gen, what string, mw float64) error {
	lowMW, highMW := min(unit.MinMW, 0), max(unit.MaxMW, 0)
	if unit.Unrated {
		highMW = grid.MaxMW
	}
	if exceeds(max(lowMW-mw, mw-highMW, 0), s.MaxBeyondUnitMW) {
		return fmt.Errorf("the %s of generator %d is %.10g MW, but it ranges from %.10g to %.10g MW and "+
			"max_beyond_unit_mw is %.10g",
			what, unit.ID, mw, lowMW, highMW, s.MaxBeyondUnitMW)
	}
	return nil
}

func (s *Step) checkLimits() (err error) {
	for i, g := range s.After.Gens {
		if was, unit := &s.Before.Gens[i], &s.Base.Gens[i]; g.MinMW != was.MinMW || g.MaxMW != was.MaxMW {
			err = cmp.Or(err, s.checkInUnit(unit, "pmin", g.MinMW), s.checkInUnit(unit, "pmax", g.MaxMW))
		}
	}
	return err
}

func (s *Step) checkTelemetry() (err error) {
	for i, g := range s.After.Gens {
		if g.TelemetryMW != nil {
			err = cmp.Or(err, s.checkInUnit(&s.Base.Gens[i], "telemetry", *g.TelemetryMW))
		}
	}
	return err
}

// countRerating counts the curves that change a unit's pmax, which they do only where nothing else has given one.
func (s *Step) countRerating(curves []grid.OfferCurve) (count int) {
	for _, c := range curves {
		if g := s.After.Gen(c.Gen); g != nil && g.Unrated && g.MaxMW != s.Before.Gen(c.Gen).MaxMW {
			count++
		}
	}
	return count
}

// checkCapacity looks at sums, since any one unit may truly trip, but hardly all at once.
func (s *Step) checkCapacity() error {
	before := slices.Clone(s.Before.Gens)
	for i, g := range before {
		unit := &s.Base.Gens[i]
		asFiled := g.InService == unit.InService && g.MinMW == unit.MinMW && g.MaxMW == unit.MaxMW
		firstCurve := g.Unrated && s.After.Gens[i].Unrated && len(g.Curve) == 0 // it had no pmax to jump from
		if firstCurve || asFiled && s.isFirstFor("offers", grid.GenKind, g.ID) {
			before[i] = s.After.Gens[i]
		}
	}
	wasMinMW, wasMaxMW := capacity(before)
	minMW, maxMW := capacity(s.After.Gens)
	return s.checkJumps([]jump{
		{figure{List: "offers", name: "the sum of pmax"}, wasMaxMW, maxMW},
		{figure{List: "offers", name: "the sum of pmin"}, wasMinMW, minMW},
	}, "max_capacity_jump_mw", s.MaxCapacityJumpMW)
}

func capacity(gens []grid.Gen) (minMW, maxMW float64) {
	for _, g := range gens {
		if g.InService {
			minMW, maxMW = minMW+g.MinMW, maxMW+g.MaxMW
		}
	}
	return minMW, maxMW
}

// checkPrices lets a unit keep the cost that it had, so that a trip is never turned away for its price.
func (s *Step) checkPrices() error {
	for i, g := range s.After.Gens {
		if was := &s.Before.Gens[i]; g.C2 == was.C2 && g.C1 == was.C1 && slices.Equal(g.Curve, was.Curve) {
			continue
		}
		prices := []float64{g.C1 + 2*g.C2*g.MinMW, g.C1 + 2*g.C2*g.MaxMW}
		for _, p := range g.Curve {
			prices = append(prices, p.Price)
		}
		for _, price := range prices {
			if exceeds(price, s.MaxOfferPrice) {
				return fmt.Errorf("generator %d asks %.10g $/MWh, but max_offer_price is %.10g", g.ID, price, s.MaxOfferPrice)
			}
		}
	}
	return nil
}

func (s *Step) checkRatings() (err error) {
	checkBranch := func(base grid.Branch) {
		was, b := s.Before.Branch(base.ID), s.After.Branch(base.ID)
		check := func(what string, baseMW, wasMW, mw float64) error {
			lifted := mw == 0 && s.MaxReratingPercent > 0
			if mw != wasMW && baseMW != 0 && (lifted || exceeds(100*(mw-baseMW)/baseMW, s.MaxReratingPercent)) {
				return fmt.Errorf("the %s of branch %d is %.10g MW, but it is rated %.10g MW and "+
					"max_rerating_percent is %.10g",
					what, base.ID, mw, baseMW, s.MaxReratingPercent)
			}
			return nil
		}
		err = cmp.Or(err, check("rate_a", base.LimitMW, was.LimitMW, b.LimitMW), check("rate_c", base.EmergencyMW, was.EmergencyMW, b.EmergencyMW))
	}
	for _, line := range s.Base.Lines {
		checkBranch(line)
	}
	for _, tie := range s.Base.Ties {
		checkBranch(tie.Branch)
	}
	return err
}

// checkReserves lets an offer keep the price that it had, as checkPrices does.
func (s *Step) checkReserves() error {
	for _, o := range s.After.Reserves {
		at, had := slices.BinarySearchFunc(s.Before.Reserves, o, grid.ReserveOffer.Compare)
		if exceeds(o.Price, s.MaxOfferPrice) && (!had || s.Before.Reserves[at].Price != o.Price) {
			return fmt.Errorf("generator %d asks %.10g $/MWh for reserve product %d, but max_offer_price is %.10g",
				o.Gen, o.Price, o.Product, s.MaxOfferPrice)
		}
	}
	return nil
}

func (s *Step) checkObligations() error {
	for _, o := range s.After.Obligations {
		if exceeds(o.MW, s.MaxObligationMW) && !slices.Contains(s.Before.Obligations, o) {
			return fmt.Errorf("the obligation for %v is %.10g MW, but max_obligation_mw is %.10g", o.Requirement, o.MW, s.MaxObligationMW)
		}
	}
	return nil
}

func (s *Step) checkFlows() (err error) {
	check := func(b, was *grid.Branch) {
		if b.PointMW != was.PointMW && exceeds(b.PointMW, s.MaxFlowMW) && err == nil {
			err = fmt.Errorf("the flow on branch %d is %.10g MW, but max_flow_mw is %.10g", b.ID, b.PointMW, s.MaxFlowMW)
		}
	}
	for i := range s.After.Lines {
		check(&s.After.Lines[i], &s.Before.Lines[i])
	}
	for i := range s.After.Ties {
		check(&s.After.Ties[i].Branch, &s.Before.Ties[i].Branch)
	}
	return err
}

// checkLinks holds a link's limits to the bound of a generator's.
func (s *Step) checkLinks() error {
	for _, l := range s.After.InputLinks() {
		base, was := s.Base.InputLink(l.ID), s.Before.InputLink(l.ID)
		beyondMW := max(min(base.MinMW, 0)-l.MinMW, l.MaxMW-max(base.MaxMW, 0), 0)
		if (l.MinMW != was.MinMW || l.MaxMW != was.MaxMW) && exceeds(beyondMW, s.MaxBeyondUnitMW) {
			return fmt.Errorf("link %d has limits of %.10g to %.10g MW, but the region's file has %.10g to %.10g MW and "+
				"max_beyond_unit_mw is %.10g", l.ID, l.MinMW, l.MaxMW, base.MinMW, base.MaxMW, s.MaxBeyondUnitMW)
		}
	}
	return nil
}

func (s *Step) checkInterfaces() (err error) {
	for i, f := range s.After.Interfaces {
		check := func(what string, baseMW, wasMW, mw grid.Bound) error {
			if mw != wasMW && baseMW.Finite() && exceeds(float64(mw-baseMW), s.MaxInterfaceChangeMW) {
				return fmt.Errorf("the %s of interface %d is %.10g MW, but the region's file has %.10g MW and "+
					"max_interface_change_mw is %.10g",
					what, f.ID, mw, baseMW, s.MaxInterfaceChangeMW)
			}
			return nil
		}
		base, was := s.Base.Interfaces[i], s.Before.Interfaces[i]
		err = cmp.Or(err, check("min_mw", base.MinMW, was.MinMW, f.MinMW), check("max_mw", base.MaxMW, was.MaxMW, f.MaxMW))
	}
	return err
}
