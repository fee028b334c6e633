package check

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// checkStatus sees that a claim marks just its dead buses, and counts just the branches that N-1 watched.
// All that stays the region's word is whether an idle generator in a dead piece made an offer.
func (c Claim) checkStatus(o *grid.Outline) error {
	out := &c.Result.Outputs
	if c.StandIn.Wiring == nil {
		return errors.New("its stand-in has no network")
	}
	status := interior.Status{StandIn: c.StandIn, Boundary: &c.Result.Boundary, Outputs: out, GenBuses: o.GenBuses}
	if want := status.Watched(); out.Watched != want {
		return fmt.Errorf("it says that N-1 watched %d of its branches, but its ratings give %d", out.Watched, want)
	}
	if status.HidesSupply() {
		return errors.New("it makes power where it has said that it has no source")
	}
	if status.HidesBusyBus() { // even if no contingency is named yet, since the stand-in outlasts that
		return errors.New("it makes or takes power at a bus that it has called idle")
	}
	withoutOffers := status.Dead(nil)
	if slices.Equal(out.Dead, withoutOffers) {
		return nil
	}
	if len(out.Dead) != len(withoutOffers) {
		return errDead
	}
	withOffers := status.Dead(o.GenBuses)
	for i, d := range out.Dead {
		if d != withoutOffers[i] && d != withOffers[i] {
			return errDead
		}
	}
	return nil
}

var errDead = errors.New("its dead buses, or the buses whose prices they have, do not follow from its network")

// Borrowed sees that nothing is settled at a price that a dead bus has borrowed. It needs only what a dispatch publishes.
func Borrowed(o *model.Outputs, genBus func(gen int) int) error {
	for _, g := range o.Gens {
		if g.MW != 0 && o.Borrows(genBus(g.Gen)) {
			return fmt.Errorf("generator %d runs at a dead bus", g.Gen)
		}
	}
	for _, v := range slices.Concat(o.Shortages, o.Surpluses) {
		if o.Borrows(v.Bus) {
			return fmt.Errorf("bus %d has a shortage or a surplus, and yet another bus's price", v.Bus)
		}
	}
	return nil
}
