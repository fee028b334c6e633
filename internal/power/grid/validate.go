package grid

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// Bounds on what an operator may state. Each is far beyond any real grid, and
// together they keep every sum and product of the optimisation finite.
const (
	// MaxID bounds the numbers of regions, buses, generators and branches.
	MaxID = math.MaxInt32
	// MaxMW bounds limits and outputs. The world's load is about a third of it.
	MaxMW = 1e7
	// MaxLoadMW bounds a load. With penalty prices even an absurd one is dispatched, as far
	// as a dispatch has the digits for a region's total.
	MaxLoadMW   = 1e8
	maxRegionMW = 9e8

	maxC2, maxC1, maxC0      = 1e6, 1e6, 1e12
	minMWPerRad, maxMWPerRad = 1e-6, BreakerMWPerRad
	// A phase shifter acts as a transfer between its ends, which is added to their
	// loads. A larger one would round those by more than a dispatch may be off.
	maxShiftMW = 1e9
)

// Validate reports the first reason why r cannot be dispatched as stated. It
// says nothing about feasibility.
func (r *Region) Validate() error {
	if r.ID < 1 || r.ID > MaxID {
		return fmt.Errorf("region %d: regions are numbered from 1 to %d", r.ID, MaxID)
	}
	if len(r.Buses) == 0 {
		return fmt.Errorf("region %d has no bus", r.ID)
	}
	// Buses come first: the other checks search them.
	err := cmp.Or(
		checkList("bus", r.Buses, Bus.Validate),
		checkList("generator", r.Gens, r.checkGen),
		checkList("branch", r.Lines, r.checkLine),
		checkList("branch", r.Ties, r.checkTie),
		CheckLinks(r.Links, r.ID, r.hasBus),
		r.checkReserves(),
		checkInterfaces(r.Interfaces, r.checkInterface),
		checkList("outside network", r.Outside, r.checkOutside),
		checkList("link", r.OutsideLinks, r.checkOutsideLink),
		r.checkEquivalentUnits(),
		r.checkLeakages(),
		r.checkLeads(), r.checkTotal(), Market{Penalties: r.Penalties}.Validate())
	if err != nil {
		return fmt.Errorf("region %d: %w", r.ID, err)
	}
	return nil
}

func (r *Region) checkTotal() error {
	mw := 0.0
	for _, b := range r.Buses {
		mw += math.Abs(b.LoadMW + b.ShuntMW)
	}
	return Within("the sum of its loads", mw, maxRegionMW)
}

// numbered is anything that a region lists in order of ID.
type numbered interface{ number() int }

func (b Bus) number() int    { return b.ID }
func (g Gen) number() int    { return g.ID }
func (b Branch) number() int { return b.ID }

// find returns the element of list with that ID, or nil.
func find[T numbered](list []T, id int) *T {
	i, ok := slices.BinarySearchFunc(list, id, func(e T, id int) int { return cmp.Compare(e.number(), id) })
	if !ok {
		return nil
	}
	return &list[i]
}

func checkList[T numbered](kind string, list []T, check func(T) error) error {
	last := 0
	for _, e := range list {
		if e.number() <= last || e.number() > MaxID && !mayBeLead(e) {
			return fmt.Errorf("%s %d: numbers must rise, from 1 to at most %d", kind, e.number(), MaxID)
		}
		last = e.number()
		if err := check(e); err != nil {
			return err
		}
	}
	return nil
}

func mayBeLead[T numbered](e T) bool {
	switch any(e).(type) {
	case Bus, Branch:
		return IsLead(e.number())
	}
	return false
}

func (r *Region) hasBus(id int) bool { return find(r.Buses, id) != nil }

func (r *Region) checkGen(g Gen) error {
	if !r.hasBus(g.Bus) {
		return fmt.Errorf("generator %d is at bus %d, which is not in the region", g.ID, g.Bus)
	}
	return g.Validate()
}

func (r *Region) checkLine(b Branch) error {
	if !r.hasBus(b.From) || !r.hasBus(b.To) {
		return fmt.Errorf("branch %d is listed as a line, so buses %d and %d must both be in the region", b.ID, b.From, b.To)
	}
	return b.Validate()
}

func (r *Region) checkTie(t Tie) error {
	switch {
	case r.hasBus(t.From) == r.hasBus(t.To) || min(t.From, t.To) < 1 || max(t.From, t.To) > MaxID:
		return fmt.Errorf("branch %d is listed as a tie, so one of buses %d and %d must be in the region and one in another", t.ID, t.From, t.To)
	case t.Neighbour == r.ID || t.Neighbour < 1 || t.Neighbour > MaxID:
		return fmt.Errorf("branch %d is a tie, so its neighbour must be another region, not %d", t.ID, t.Neighbour)
	case find(r.Lines, t.ID) != nil:
		return fmt.Errorf("branch %d is listed as both a line and a tie", t.ID)
	}
	return t.Validate()
}

// Validate checks the figures of b by themselves.
func (b Bus) Validate() error {
	return About("bus", b.ID, cmp.Or(Within("the load", b.LoadMW, MaxLoadMW), Within("the shunt", b.ShuntMW, MaxMW)))
}

// Validate checks the figures of g by themselves.
func (g Gen) Validate() error {
	err := cmp.Or(Within("pmin", g.MinMW, MaxMW), Within("pmax", g.MaxMW, MaxMW), checkRating("the capacity", g.CapacityMW),
		Within("c2", g.C2, maxC2), Within("c1", g.C1, maxC1), Within("c0", g.C0, maxC0),
		Within("the ramp rate up", g.RampUp, MaxMW), Within("the ramp rate down", g.RampDown, MaxMW), g.Curve.Validate())
	if err == nil && g.TelemetryMW != nil {
		err = Within("the telemetry", *g.TelemetryMW, MaxMW)
	}
	switch {
	case err != nil:
	case g.MinMW > g.MaxMW:
		err = fmt.Errorf("pmin %g is above pmax %g", g.MinMW, g.MaxMW)
	case g.RampUp < 0 || g.RampDown < 0:
		err = fmt.Errorf("a ramp rate is %g MW a minute, but must be positive, or 0 for no limit", min(g.RampUp, g.RampDown))
	case len(g.Curve) > 0 && (g.C2 != 0 || g.C1 != 0):
		err = errors.New("it has both a curve and c2 or c1")
	case g.C2 < 0:
		err = fmt.Errorf("the cost is concave (c2 is %g), but c2 must be 0 or more", g.C2)
	}
	return About("generator", g.ID, err)
}

// Validate checks the figures of b by themselves.
func (b Branch) Validate() error {
	err := cmp.Or(Within("the susceptance in MW/rad", b.MWPerRad, maxMWPerRad),
		Within("the phase shift in MW", b.ShiftMW, 2*math.Pi*maxMWPerRad),
		checkRating("the limit", b.LimitMW), checkRating("the emergency rating", b.EmergencyMW),
		checkRating("the angle limit", b.AngleLimitMW), b.CheckLosses())
	switch {
	case err != nil:
	case IsEquivalent(b.ID) && (!b.InService || b.KeptLimitMW() != 0 || b.EmergencyMW != 0):
		err = ErrEquivalent
	case b.From == b.To:
		err = fmt.Errorf("both its ends are at bus %d", b.From)
	case b.InService && math.Abs(b.ShiftMW) > maxShiftMW:
		err = errors.New("it shifts the phase but has next to no reactance: give it the transformer's own")
	case b.InService && math.Abs(b.MWPerRad) < minMWPerRad:
		err = errors.New("its reactance is too large to carry power: take it out of service")
	}
	return About("branch", b.ID, err)
}

func checkRating(name string, mw float64) error {
	if mw < 0 {
		return fmt.Errorf("%s is %g MW, but must be positive, or 0 for none", name, mw)
	}
	return Within(name, mw, MaxMW)
}

// Within checks that a figure is within a bound either way. It also rejects NaN, for which every comparison is false.
func Within(name string, v, bound float64) error {
	if math.Abs(v) <= bound {
		return nil
	}
	return fmt.Errorf("%s is %g, but must be a number within ±%g", name, v, bound)
}

// About says which equipment an error, if there is one, is about.
func About(kind string, id int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %d: %w", kind, id, err)
}
