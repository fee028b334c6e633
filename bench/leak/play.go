package main

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/coordinator"
)

const maxRounds = 200

// A transcript is what a replica sees of one region in one interval, with the
// region's private data beside it.
type transcript struct {
	method     model.Method
	data       *grid.Region
	equivalent *model.Equivalent
	reports    []*model.Report // the opening one, and then an answer to each slice
	slices     []*model.Slice
	result     *model.Result
	standIn    *model.StandIn
}

func newRegion(method model.Method) *region.Region {
	r := region.New()
	r.Use(method)
	return r
}

// play runs a workload's first intervals from a cold start, and returns each
// region's transcripts.
func play(w *workload.Workload, intervals int, method model.Method) ([][]transcript, error) {
	solver, played := coordinator.NewSolver(grid.Penalties{}), make([][]transcript, len(w.Base()))
	regions := make([]*region.Region, len(played))
	for i := range regions {
		regions[i] = newRegion(method)
	}
	for n := 1; n <= intervals; n++ {
		transcripts, err := playInterval(solver, regions, w.Regions(n))
		if err != nil {
			return nil, fmt.Errorf("interval %d: %w", n, err)
		}
		for i, t := range transcripts {
			t.method = method
			played[i] = append(played[i], t)
		}
	}
	return played, nil
}

func playInterval(solver *coordinator.Solver, regions []*region.Region, data []*grid.Region) ([]transcript, error) {
	in, seen := make([]model.Input, len(data)), make([]transcript, len(data))
	for i, r := range regions {
		equivalent, report, err := r.Open(data[i])
		if err != nil {
			return nil, err
		}
		in[i] = model.Input{Region: data[i].ID, Equivalent: equivalent, Report: report}
		seen[i] = transcript{data: data[i], equivalent: equivalent, reports: []*model.Report{report}}
	}
	for round := uint64(1); round <= maxRounds; round++ {
		update, err := solver.Solve(in)
		if err != nil {
			return nil, err
		}
		for i, r := range regions {
			if in[i].Report, err = r.Step(round, round-1, &update.Slices[i]); err != nil {
				return nil, err
			}
			in[i].Round = round
			seen[i].slices, seen[i].reports = append(seen[i].slices, &update.Slices[i]), append(seen[i].reports, in[i].Report)
		}
		if update.Slices[0].Closing && !slices.ContainsFunc(in, func(in model.Input) bool { return !in.Report.Converged() }) {
			for i, r := range regions {
				var ok bool
				if seen[i].result, seen[i].standIn, ok = r.Result(round); !ok {
					return nil, fmt.Errorf("region %d has no result", data[i].ID)
				}
				r.Keep(round)
			}
			return seen, nil
		}
	}
	return nil, errors.New("it did not converge")
}
