package contingency

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// Beside a vast unit, a tiny one is lost in the rounding of the whole fleet. So a contingency that seems to leave an island nothing
// is worked out again with its remnant, which is the fleet of just the units that survive it. Nothing is then subtracted.

// needsRemnant takes a fault that may be nil.
func (f *fault) needsRemnant() bool {
	return f != nil && !f.survives() && f.fleet.without == 0
}

// scaleMW is what rounding is measured against, in an island of some capacity.
func (f *fleet) scaleMW(islandMW float64) float64 {
	const leastNormal = 0x1p-1022 // smaller numbers have fewer digits
	if f.without == 0 {
		return max(islandMW, 1)
	}
	return max(islandMW, leastNormal)
}

// capacitiesWithout returns the region's, but for those of the units of a named contingency, if its number is not 0.
func (x *exposure) capacitiesWithout(number int) Capacities {
	if number == 0 {
		return x.capacities
	}
	left := slices.Clone(x.capacities)
	for _, gen := range x.under.Named[number-1].Gens {
		for _, unit := range x.inside.sending(grid.Lead(gen)) {
			left = slices.DeleteFunc(left, func(c Capacity) bool { return c.Bus == unit.Bus })
		}
	}
	return left
}

// remnantMW is capacitiesWithout, as they come out at the boundary.
func (x *exposure) remnantMW(number int) (boundaryMW []float64) {
	if x.inside != nil {
		_, boundaryMW = x.inside.inject(x.capacitiesWithout(number), nil)
	}
	return boundaryMW
}

// openRemnants sees that each of a docket's is for another contingency, and shows only what it commits to.
func (a *Audit) openRemnants(remnants []Fleet) error {
	last := 0
	for _, r := range remnants {
		if r.Without <= last {
			return errors.New("the fleets that survive are out of order")
		}
		if r.Without > len(a.under.Named) {
			return errors.New("a fleet survives a contingency that the pool does not have")
		}
		if err := a.openFleet(&r); err != nil {
			return err
		}
		last = r.Without
	}
	return nil
}

// checkRemnant is for every region, since none is true unless all the buses of its islands balance.
func (n *namedAudit) checkRemnant(r *Fleet) error {
	*n.budget--
	return n.checkFleet(n.skeleton.fleetOf(r), n.exposure.remnantMW(r.Without))
}

// fleetFor returns the one that the docket gives a named contingency.
func (n *namedAudit) fleetFor(number int) *fleet {
	remnants := n.docket.Remnants
	at, found := slices.BinarySearchFunc(remnants, number, func(r Fleet, number int) int { return r.Without - number })
	if !found {
		return n.fleet
	}
	return n.skeleton.fleetOf(&remnants[at])
}

// codeRemnants codes what a dispatch commits to.
func codeRemnants(c *wire.Coder, remnants *[]Fleet) {
	wire.Each(c, remnants, grid.MaxNamed, func(c *wire.Coder, r *Fleet) {
		wire.Uint(c, &r.Without)
		r.codeCommitted(c)
	})
	if len(*remnants) == 0 {
		c.Fail("an empty list of fleets is not left out")
	}
}
