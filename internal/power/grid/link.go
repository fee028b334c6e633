package grid

import (
	"cmp"
	"fmt"
	"slices"
)

// A CaseLink is an HVDC link: a row of mpc.dcline, numbered from 1, or a two-terminal or VSC line of a
// PSS/E file. While it carries mw, its From bus gives mw, and its To bus gets mw - Loss0MW - Loss1*mw.
type CaseLink struct {
	ID, From, To int
	Name         string
	InService    bool // as the case states it; a link at an isolated bus takes no part either
	// MinMW and MaxMW bound mw. A PSS/E file gives no range, so both are then ScheduledMW.
	MinMW, MaxMW float64
	// ScheduledMW is the mw in the case's own power flow, kept within the limits.
	ScheduledMW    float64
	Loss0MW, Loss1 float64
	// The cost of mw is stated like a Gen's.
	C2, C1, C0 float64
	Curve      Curve
}

// DeliveredMW is what the To bus gets while the From bus gives mw.
func (l CaseLink) DeliveredMW(mw float64) float64 { return mw - l.Loss0MW - l.Loss1*mw }

// AsGen returns a generator with the link's limits and cost.
func (l CaseLink) AsGen() Gen {
	return Gen{ID: l.ID, MinMW: l.MinMW, MaxMW: l.MaxMW, C2: l.C2, C1: l.C1, C0: l.C0, Curve: l.Curve}
}

// Validate checks the figures of l by themselves.
func (l CaseLink) Validate() error {
	err := cmp.Or(Within("min_mw", l.MinMW, MaxMW), Within("max_mw", l.MaxMW, MaxMW), Within("the schedule", l.ScheduledMW, MaxMW),
		Within("LOSS0", l.Loss0MW, MaxMW), Within("c2", l.C2, maxC2), Within("c1", l.C1, maxC1), Within("c0", l.C0, maxC0), l.Curve.Validate())
	switch {
	case err != nil:
	case l.From == l.To:
		err = fmt.Errorf("both its ends are at bus %d", l.From)
	case l.MinMW > l.MaxMW:
		err = fmt.Errorf("min_mw %g is above max_mw %g", l.MinMW, l.MaxMW)
	case l.Loss0MW < 0:
		err = fmt.Errorf("LOSS0 is %g MW, but must be 0 or more", l.Loss0MW)
	case !(l.Loss1 >= 0 && l.Loss1 < 1):
		err = fmt.Errorf("LOSS1 is %g, but must be 0 or more, and below 1", l.Loss1)
	case l.Loss1 > 0 && l.MinMW < 0:
		err = fmt.Errorf("min_mw is %g, but a link with a LOSS1 would make power if it ran backwards: enter two opposed links", l.MinMW)
	case l.C2 < 0:
		err = fmt.Errorf("the cost is concave (c2 is %g), but c2 must be 0 or more", l.C2)
	}
	return About("link", l.ID, err)
}

// LiveLinks are the links that are in service, between buses that take part.
func (c *Case) LiveLinks() []CaseLink {
	if len(c.Links) == 0 {
		return nil
	}
	isolated := map[int]bool{}
	for _, b := range c.Buses {
		if b.Isolated {
			isolated[b.ID] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(c.Links), func(l CaseLink) bool { return !l.InService || isolated[l.From] || isolated[l.To] })
}

// busesWithLinksHeld returns the buses with each link's schedule as a fixed injection at its two ends.
// That is part of ShuntMW, which no input replaces.
func (c *Case) busesWithLinksHeld() []CaseBus {
	takenMW := map[int]float64{}
	for _, l := range c.LiveLinks() {
		takenMW[l.From] += l.ScheduledMW
		takenMW[l.To] -= l.DeliveredMW(l.ScheduledMW)
	}
	buses := slices.Clone(c.Buses)
	for i := range buses {
		if mw, isEnd := takenMW[buses[i].ID]; isEnd {
			buses[i].ShuntMW += mw
		}
	}
	return buses
}

// CheckHeldLinks sees that no bus is taken beyond its bounds by the links that end at it.
func (c *Case) CheckHeldLinks() error {
	for _, b := range c.busesWithLinksHeld() {
		if err := b.Validate(); err != nil {
			return fmt.Errorf("with its DC links, %w", err)
		}
	}
	return nil
}
