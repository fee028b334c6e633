package rerun

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// standInOf makes an absent region's stand-in from its last bid and its held outputs, since no ledger keeps the
// one that it signed. That also had its boundary's angles, which only say whether it may be left unguarded.
func standInOf(roster *pool.Roster, data *grid.Region, part *dispatch.Part) (*model.StandIn, error) {
	if part.Covered == 0 {
		return roster.UndispatchedStandIn(part.Region), nil
	}
	r := region.New()
	if _, _, err := r.Open(data); err != nil {
		return nil, err
	}
	n := r.Network
	f := &model.Frozen{
		Equivalent: *n.Equivalent, Ratings: interior.Ratings(data, n), BusMW: n.Withdrawals(data),
		Angles: make([]float64, len(n.Equivalent.Buses)), Wiring: r.Wiring(), HVDC: part.Listing.HVDC, Awards: part.Outputs.Awards,
	}
	f.Idle, f.Capacities = interior.Idle(data, n), interior.Capacities(data, n)
	setMW := part.Outputs.SetPointsMW()
	for _, g := range data.Gens {
		f.BusMW[n.Index(g.Bus)] += setMW[g.ID]
	}
	for _, v := range part.Outputs.Shortages {
		f.BusMW[n.Index(v.Bus)] += v.MW
	}
	for _, v := range part.Outputs.Surpluses {
		f.BusMW[n.Index(v.Bus)] -= v.MW
	}
	n.Losses().TakeInAll(f.BusMW, part.Outputs.LossMW)
	f.InjectionsMW = n.Spread(n.Vector(slices.Clone(f.BusMW)), sparse.Vector{})
	for _, l := range f.Wiring.Lines {
		f.LineRatings = append(f.LineRatings, model.RatingOf(data.Branch(l.ID)))
	}
	return interior.Open(f)
}
