package grid

import "fmt"

// LoadBounds are what an operator thinks plausible for the load at any one of its buses.
// Its own agent turns away inputs beyond them. 0 means no bound.
type LoadBounds struct {
	MaxLoadMW float64 `json:"max_load_mw,omitempty"` // either way
	MaxJumpMW float64 `json:"max_jump_mw,omitempty"` // from one interval to the next
}

// Validate rejects a bound that is negative, or not a number.
func (b LoadBounds) Validate() error {
	if !(min(b.MaxLoadMW, b.MaxJumpMW) >= 0 && max(b.MaxLoadMW, b.MaxJumpMW) <= MaxLoadMW) {
		return fmt.Errorf("max_load_mw and max_jump_mw must be from 0, for no bound, to %g", MaxLoadMW)
	}
	return nil
}
