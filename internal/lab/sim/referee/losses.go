package referee

import (
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// lossesOf gathers what a dispatch says of its losses.
func lossesOf(priceCap float64, head *dispatch.Head, parts []dispatch.Part) gridtest.Losses {
	x := gridtest.Losses{Cap: priceCap, Parts: map[int]float64{}, HeldMW: map[int]float64{}}
	for _, p := range parts {
		for _, l := range p.Listing.Lost {
			x.Islands = append(x.Islands, gridtest.IslandLoss(l))
		}
		for _, bus := range p.Outputs.Parts {
			x.Parts[bus.Bus] = bus.Loss
		}
		if !head.Covers(p.Region) {
			x.HeldMW[p.Region] = p.Outputs.LossMW
		}
	}
	return x
}
