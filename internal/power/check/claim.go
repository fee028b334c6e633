package check

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A Claim is what a region signs for a round that may be the last: its report,
// its result and its stand-in. These state many things twice, so others can
// check them without the region's data.
//
// Each of the three must be valid, and all must be for the same equivalent.
type Claim struct {
	Report  *model.Report
	Result  *model.Result
	StandIn *model.StandIn
	// These are the pool's, and no part of what the region signs.
	Penalties     grid.Penalties
	Contingencies grid.Contingencies
	Reserves      grid.ReserveRules
}
