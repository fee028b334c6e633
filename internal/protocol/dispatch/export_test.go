package dispatch

import "tieline.dev/tieline/internal/power/model"

var CheckOwnPrices = (*Part).checkOwnPrices

// RefitUnchecked is Refit for a leader that holds a region whether or not it can be held.
func (g *Holding) RefitUnchecked(kept Part, b *Basis) (Part, *model.Frozen, error) {
	return g.refit(kept, b, func(*model.Frozen) error { return nil })
}
