package sim

import (
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The parties in this file lie about the loss of a unit.

// LostUnitCheats are agents that have a unit which may be lost, and which is their last.
var LostUnitCheats = []Harm{
	misnoting("has no capacity once it has seen prices", 1, func(h *contingency.Hidden) { h.Capacities = nil }),
	misnoting("tells the replicas of more capacity", 0, func(h *contingency.Hidden) { h.Capacities[0].MW++ }),
	altering("leaves a stand-in with no capacity", func(res *signed.Result) { res.StandIn.Capacities = nil }),
	altering("gives its unit no price of its own", func(res *signed.Result) { res.Outputs.OwnPrices = nil }),
	altering("gives another unit a price of its own", func(res *signed.Result) {
		out := &res.Outputs
		out.OwnPrices = append([]model.OwnPrice{{Gen: out.Gens[0].Gen, LMP: out.OwnPrices[0].LMP}}, out.OwnPrices...)
	}),
	altering("raises its unit's own price", func(res *signed.Result) {
		const raise = 0.001
		out := &res.Outputs
		out.OwnPrices = []model.OwnPrice{{Gen: out.OwnPrices[0].Gen, LMP: model.Rounded(out.OwnPrices[0].LMP+raise, model.StepsPerUnit)}}
		out.GenRevenuePerH = model.RoundedPerH(out.GenRevenuePerH + raise*out.Gens[len(out.Gens)-1].MW)
	}),
}

// LostUnitLies are those of all the replicas together, in a pool whose first named contingency loses a unit.
var LostUnitLies = []PairLie{
	hidingFirstNamed(" that says that nothing could pick it up", func(d *contingency.Docket) {
		d.Fleet.IslandsMW = make([]float64, len(d.Fleet.IslandsMW))
	}),
	hidingFirstNamed(" that gives the unit all the capacity", func(d *contingency.Docket) {
		for _, s := range d.Starts {
			for _, e := range s.Entries {
				if e.Number == 1 && len(e.Parts) > 0 {
					e.Parts[0].Pickups[0].MW = 1e6
				}
			}
		}
	}),
}
