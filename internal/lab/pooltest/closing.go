package pooltest

import (
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A Closing is the last round of an honest solve of the pool's next interval.
type Closing struct {
	BasedOn    []*signed.Report
	Update     *model.Update
	Answers    signed.Objects // each with its result
	Topologies []signed.Topology
}

// Close solves the next interval with real regions, and signs their reports.
func (p *Pool) Close() *Closing {
	c, solver, h := &Closing{}, coordinator.NewSolver(p.Pool.Current().Settings.Market.Penalties), p.header()
	sign := func(i int, round uint64, values *model.Report, result *signed.Result) *signed.Report {
		rep := &signed.Report{
			Roster: h.Roster, Interval: h.Interval, Region: p.Regions[i].ID, Incarnation: 1, Round: round,
			Equivalent: c.Answers.Equivalents[i].Digest(), Values: *values, Result: result,
		}
		rep.Sign(p.Secret(pool.Agent(rep.Region)))
		return rep
	}
	regions, inputs := make([]*region.Region, len(p.Regions)), make([]model.Input, len(p.Regions))
	for i, data := range p.Regions {
		regions[i] = region.New()
		regions[i].Use(p.Pool.Current().Settings.Optimiser())
		network, values, err := regions[i].Open(p.Data(i))
		c.Topologies = append(c.Topologies, signed.NewTopology(must(network, err), regions[i]))
		c.Answers.Equivalents = append(c.Answers.Equivalents, c.Topologies[i].Equivalent)
		c.Answers.Reports = append(c.Answers.Reports, sign(i, 0, values, nil))
		inputs[i] = model.Input{Region: data.ID, Interval: h.Interval, Equivalent: network, Report: values, Reserves: p.Pool.Current().Settings.Market.ReserveRules}
	}
	for round := uint64(1); slices.ContainsFunc(c.Answers.Reports, func(rep *signed.Report) bool { return rep.Result == nil }); round++ {
		c.BasedOn, c.Update = slices.Clone(c.Answers.Reports), must(solver.Solve(inputs))
		for i, region := range regions {
			inputs[i].Report = must(region.Step(round, round-1, &c.Update.Slices[i]))
			var result *signed.Result
			if res, standIn, ok := region.Result(round); ok {
				result = &signed.Result{Result: *res, StandIn: *standIn}
			}
			c.Answers.Reports[i] = sign(i, round, inputs[i].Report, result)
		}
	}
	return c
}

// Draft puts the answers together as a leader would.
func (c *Closing) Draft(r *pool.Roster) *dispatch.Draft {
	interval := c.Answers.Reports[0].Interval
	d := &dispatch.Draft{Head: dispatch.Head{Roster: r.Hash, Interval: interval, OpenedMs: r.Settings.Opening(interval).UnixMilli()}}
	for _, rep := range c.Answers.Reports {
		d.Parts, d.Boundaries = append(d.Parts, rep.Part()), append(d.Boundaries, rep.Result.Boundary)
		d.Endorsements = append(d.Endorsements, rep.Result.Endorsement)
	}
	d.Bind(r)
	return d
}
