package pooltest

import (
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/figures"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// NewSecure founds a pool of four Regions in which every branch is a contingency. Regions 1 and 3,
// which are not neighbours, share an interface over their first lines. Nothing has a limit yet.
func NewSecure() *Pool {
	p := New(4, 3)
	m := grid.Market{Interfaces: []grid.Interface{{ID: 1, Branches: []int{p.Regions[0].Lines[0].ID, p.Regions[2].Lines[0].ID}}}}
	m.Contingencies.All = true
	p.SetMarket(m)
	return p
}

// Skeleton is that of the newest reports, or nil if the pool has no contingencies.
func (r *Run) Skeleton() *message.Skeleton {
	if roster := r.p.Pool.Current(); roster.Settings.Market.Contingencies.On() {
		return message.SkeletonOf(roster, r.problem())
	}
	return nil
}

// grade commits a draft to the pool's outages, if it has contingencies.
func (r *Run) grade(d *dispatch.Draft) {
	roster := r.p.Pool.Current()
	solver := coordinator.NewSolver(roster.Settings.Market.Penalties)
	solver.Contingencies = roster.Settings.Market.Contingencies
	_, m := r.Inputs()
	r.briefs = must(figures.Grade(d, roster, solver, r.Skeleton().Digest(), m))
}

// Brief is that of the region at an index in the newest final round, or nil if the pool has no contingencies.
func (r *Run) Brief(index int) *contingency.Brief {
	if r.briefs == nil {
		return nil
	}
	return r.briefs[index]
}

// ProvePair proves that a round on the newest reports is wrong: a dispatch that ignores a pair, or
// an update that misstates its first.
func (r *Run) ProvePair(rd *signed.Round) *signed.Proof {
	roster := r.p.Pool.Current()
	solver := coordinator.NewSolver(roster.Settings.Market.Penalties)
	solver.Contingencies = roster.Settings.Market.Contingencies
	var evidence *contingency.Evidence
	if rd.Draft != nil {
		_ = solver.CheckSecure(r.problem())
		evidence = solver.Suspicions()[0]
	} else {
		evidence = r.solver.Evidence(rd.Update.Pairs[0].Name)
	}
	return signed.ProvePair(*rd, r.wholeObjects(), evidence)
}

// ProveOutages accuses a round on the newest reports of being wrong about an outage, whether it is or not.
func (r *Run) ProveOutages(rd *signed.Round) *signed.Proof {
	return signed.ProveOutages(*rd, r.wholeObjects())
}

func (r *Run) wholeObjects() signed.Objects {
	roster := r.p.Pool.Current()
	_, m := r.Inputs()
	for i, rep := range m.Reports {
		index, _ := roster.Index(rep.Region)
		m.Reports[i] = must(rep.Whole(roster, r.Topologies[index]))
	}
	return m
}
