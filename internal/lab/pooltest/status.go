package pooltest

import (
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
)

// SaveWithStatuses saves a dispatch with each status of a price. It must follow SaveSecure. The last
// region is held, and the last bus of each of the first two is dead. alter may then change the parts.
func (p *Pool) SaveWithStatuses(alter ...func([]dispatch.Part)) *signed.Outcome {
	before := p.Latest().Parts
	last := len(before) - 1
	return p.SaveAltered(func(parts []dispatch.Part) {
		parts[last].Outputs = before[last].Outputs
		for i := range parts {
			parts[i].Listing.Checked, parts[i].Outputs.Watched = 2, 1
		}
		for i := range 2 {
			out := &parts[i].Outputs
			out.Dead = []model.DeadBus{{Bus: out.Prices[len(out.Prices)-1].Bus}}
		}
		out := &parts[0].Outputs
		out.Dead[0].PricedAs, out.Prices[len(out.Prices)-1].LMP = out.Prices[0].Bus, out.Prices[0].LMP
		for _, change := range alter {
			change(parts)
		}
	}, before[last].Region)
}
