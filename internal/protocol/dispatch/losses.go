package dispatch

import (
	"fmt"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Losses is the kind of Violation that an island has if its losses are not the sum of their tangents.
const Losses = "losses"

// checkLosses is the check of a dispatch's losses that needs only its parts.
func (h *Head) checkLosses(r *pool.Roster, parts []Part) error {
	var account check.LossAccount
	for i := range parts {
		p := &parts[i]
		for _, x := range p.Listing.Lost {
			if !Subset([]int{x.Bus}, r.Agents[i].Territory.Buses) {
				return fmt.Errorf("region %d lists the losses of bus %d, which is not its own", p.Region, x.Bus)
			}
		}
		account.Add(&p.Outputs, p.Listing.Lost, !h.Covers(p.Region))
	}
	return account.Check(r.Settings.Market.Penalties)
}
