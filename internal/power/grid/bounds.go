package grid

import "fmt"

// InputBounds are what an operator thinks plausible for its own inputs. Its own agent turns
// away inputs beyond them. 0 means no bound.
type InputBounds struct {
	// These are for the load at any one bus.
	MaxLoadMW float64 `json:"max_load_mw,omitempty"` // either way
	MaxJumpMW float64 `json:"max_jump_mw,omitempty"` // from one interval to the next

	// MaxBeyondUnitMW is how far a generator's limits and telemetry, or a link's limits, may lie outside the range
	// that the region's file gives it, widened to take in 0.
	MaxBeyondUnitMW float64 `json:"max_beyond_unit_mw,omitempty"`
	// MaxCapacityJumpMW is how far the region's sum of pmax, or of pmin, may move in an interval.
	MaxCapacityJumpMW float64 `json:"max_capacity_jump_mw,omitempty"`
	// MaxOfferPrice bounds the price of any MW that is offered, either way, in $/MWh.
	MaxOfferPrice float64 `json:"max_offer_price,omitempty"`

	// These are how far a limit that the region's file gives may be moved. Lifting it is further.
	MaxReratingPercent   float64 `json:"max_rerating_percent,omitempty"`
	MaxInterfaceChangeMW float64 `json:"max_interface_change_mw,omitempty"`

	// These bound any one obligation for reserve, and the point of any one branch's losses either way.
	MaxObligationMW float64 `json:"max_obligation_mw,omitempty"`
	MaxFlowMW       float64 `json:"max_flow_mw,omitempty"`
}

// Validate rejects a bound that is negative, or not a number.
func (b InputBounds) Validate() error {
	for _, bound := range []struct {
		name  string
		value float64
	}{
		{"max_load_mw", b.MaxLoadMW}, {"max_jump_mw", b.MaxJumpMW}, {"max_beyond_unit_mw", b.MaxBeyondUnitMW},
		{"max_capacity_jump_mw", b.MaxCapacityJumpMW}, {"max_offer_price", b.MaxOfferPrice},
		{"max_rerating_percent", b.MaxReratingPercent}, {"max_interface_change_mw", b.MaxInterfaceChangeMW},
		{"max_obligation_mw", b.MaxObligationMW}, {"max_flow_mw", b.MaxFlowMW},
	} {
		if !(bound.value >= 0 && bound.value <= MaxLoadMW) {
			return fmt.Errorf("%s must be from 0, for no bound, to %g", bound.name, MaxLoadMW)
		}
	}
	return nil
}
