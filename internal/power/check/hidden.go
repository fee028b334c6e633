package check

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// checkHidden is CheckScreened for what a note adds in a pool with named contingencies.
func (c Claim) checkHidden(k ToleranceFactor) error {
	note := c.Report.Note
	if note == nil || len(c.Contingencies.Named) == 0 || c.StandIn.Screened == nil {
		return nil
	}
	v, signed := c.StandIn.View(false), contingency.Hidden{Idle: c.StandIn.Idle, Capacities: c.StandIn.Capacities}
	for i := range c.StandIn.LineLimits {
		g, at := &c.StandIn.LineLimits[i], len(signed.HiddenRatesMW)
		if len(g.Terms) > 0 {
			continue
		}
		if at >= len(note.HiddenMW) || !c.statesFlow(g, note.HiddenMW[at], k) {
			return fmt.Errorf("its stand-in does not give line %d the very flow of its note", g.Branch)
		}
		if !dense.Within(k*exactMW, entry(note.HiddenBackMW, at)-c.StandIn.Screened.BackMW(g.Branch)) {
			return fmt.Errorf("its stand-in does not give line %d the take-back of its note", g.Branch)
		}
		signed.HiddenRatesMW = append(signed.HiddenRatesMW, v.LineRateMW(g.Branch))
	}
	if !sameHiddenInputs(&note.Hidden, &signed) {
		return errors.New("its stand-in has other emergency ratings, capacities or idle buses than its note")
	}
	return nil
}

// checkLeads sees that each generator that may be lost is lost with the output that is published for it.
// It could otherwise be paid for an output that no pair allows for.
func (c Claim) checkLeads(o *grid.Outline, k ToleranceFactor) error {
	s := c.StandIn
	for i, g := range c.Result.Outputs.Gens {
		if !grid.IsLead(o.GenBuses[i]) || s.Wiring == nil {
			continue
		}
		at, found := slices.BinarySearch(s.Wiring.Buses, o.GenBuses[i])
		if !found || !dense.Within(k*model.LastDecimal, s.BusMW[at]-g.MW) {
			return fmt.Errorf("its stand-in does not give generator %d the output that it publishes", g.Gen)
		}
		if g.MW != 0 && s.Idle.Has(at) {
			return fmt.Errorf("generator %d runs, and yet its stand-in says that it is off", g.Gen)
		}
	}
	return c.checkCapacities(o, k)
}

// checkCapacities holds those to the rest of a claim, since they decide how much of any region's lost unit this one picks up.
func (c Claim) checkCapacities(o *grid.Outline, k ToleranceFactor) error {
	s, out := c.StandIn, &c.Result.Outputs
	if s.Wiring == nil || !c.Contingencies.LosesGens() {
		return nil
	}
	upMW := map[int]float64{} // by generator
	for _, a := range out.Awards {
		if c.Reserves.HasProduct(a.Product) && c.Reserves.Products[a.Product-1].Direction == grid.Up {
			upMW[a.Gen] += a.MW
		}
	}
	leastMW, mostMW := map[int]float64{}, map[int]float64{} // by the index of a bus
	for i, g := range out.Gens {
		if at, found := slices.BinarySearch(s.Wiring.Buses, o.GenBuses[i]); found {
			leastMW[at] += max(0, g.MW+upMW[g.Gen]-k*2*model.LastDecimal)
			mostMW[at] += grid.MaxMW
		}
	}
	for _, x := range s.Capacities {
		if x.MW > mostMW[x.Bus] || s.Idle.Has(x.Bus) {
			return errors.New("it states a capacity at an idle bus, or more than the enrolled units could have")
		}
	}
	for at, mw := range s.Capacities.ByBus(len(s.Wiring.Buses)) {
		if mw < min(leastMW[at], contingency.MaxCapacityMW) {
			return fmt.Errorf("bus %d has more output and upward reserve than its capacity", s.Wiring.Buses[at])
		}
	}
	return nil
}

// sameHiddenInputs compares what cannot change within an interval.
func sameHiddenInputs(a, b *contingency.Hidden) bool {
	return slices.Equal(a.Idle, b.Idle) && slices.Equal(a.Capacities, b.Capacities) && slices.Equal(a.HiddenRatesMW, b.HiddenRatesMW)
}
