package grid

import (
	"errors"
	"fmt"
	"math"
)

// When a unit is lost, those outside the pool pick up their part of it, and that rushes in over the ties. So each
// gateway has an equivalent unit, whose pmax is the part of the outside's capacity that appears there. It takes offers
// like any generator, but makes nothing: what the outside makes is in the gateways' loads.

// IsEquivalentUnit reports whether a generator's number is that of an equivalent unit.
func IsEquivalentUnit(gen int) bool { return gen >= FirstEquivalent }

// leastCapacityMW is what counts as no capacity, either way. Folding leaves less where there is none.
const leastCapacityMW = 1e-6

// capacities returns an offer for each gateway's equivalent unit, in order.
func (x *Reduction) capacities(networks []*Region) (offers []Offer) {
	capacityMW := map[int]float64{}
	for _, network := range networks {
		for _, g := range x.fleetOf(network).units {
			capacityMW[g.Bus] += max(g.MaxMW, 0)
		}
	}
	x.ward.fold(capacityMW)
	for i, bus := range x.gateways {
		mw := capacityMW[bus]
		offers = append(offers, Offer{Gen: FirstEquivalent + i, Limits: &Limits{min(mw, 0), mw}, InService: new(math.Abs(mw) > leastCapacityMW)})
	}
	return offers
}

// addEquivalentUnits takes what capacities returns.
func (x *Reduction) addEquivalentUnits(offers []Offer) {
	for i, o := range offers {
		g := Gen{ID: o.Gen, Bus: x.gateways[i], Equivalent: true}
		o.apply(&g)
		x.Case.Gens = append(x.Case.Gens, g)
		x.Case.Names.Gens = append(x.Case.Names.Gens, Name{g.ID, fmt.Sprint("outside ", g.Bus)})
	}
}

// idleEquivalentUnits is a part of Under, and comes once the capacities have been noted.
func (r *Region) idleEquivalentUnits() {
	for i, g := range r.Gens {
		if g.Equivalent {
			r.Gens[i] = Gen{ID: g.ID, Bus: g.Bus, InService: g.InService, CapacityMW: g.CapacityMW}
		}
	}
}

func (r *Region) checkEquivalentUnits() error {
	for _, o := range r.Reserves {
		if g := find(r.Gens, o.Gen); g != nil && g.Equivalent && o.MW > 0 {
			return About("generator", g.ID, errors.New("it stands for the units of an outside network, which offer no reserve"))
		}
	}
	return nil
}

// CheckPickup fails if the outside's part in picking up a lost unit cannot be stated. Negative reactances
// can send it out through a gateway, and every screen for overloads takes capacities to be positive.
func (r *Region) CheckPickup(c Contingencies) error {
	for _, g := range r.Gens {
		if g.Equivalent && g.InService && g.MaxMW < 0 && c.LosesGens() {
			return fmt.Errorf("no contingency can lose a generator, because negative reactances give the outside's units a share of %.6g MW "+
				"at bus %d: move the buses of those branches into a member's region", g.MaxMW, g.Bus)
		}
	}
	return nil
}
