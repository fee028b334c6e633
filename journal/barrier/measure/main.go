// Measure plays a workload in one process, with whichever optimiser is in the
// place of internal/power/admm, and prints its rounds and the time of each side's
// step. With -late, one region's answers come that many rounds behind.
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"tieline.dev/tieline/internal/lab/workload"
	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

const maxTicks = 300

var (
	late = flag.Int("late", 0, "the region that straggles")
	lag  = flag.Int("lag", 5, "by how many rounds")
)

// A pool holds every side's warm state, and what has been measured.
type pool struct {
	regions         []*admm.Region
	leader, witness *admm.Solver

	solveMs, checkMs, stepMs []float64 // for each round
	reportBytes              []float64
	finishMs, resultBytes    []float64 // for each interval
}

type answer struct {
	input  int
	round  uint64
	report *admm.Report
}

func main() {
	flag.Parse()
	w := must(workload.Load(flag.Arg(0), workload.Options{}))
	p := &pool{leader: admm.NewSolver(grid.Penalties{}), witness: admm.NewSolver(grid.Penalties{})}
	for range w.Base() {
		p.regions = append(p.regions, admm.NewRegion())
	}
	var ticks []int
	for n := 1; n <= w.Scenario.Intervals; n++ {
		ticks = append(ticks, p.interval(w.Regions(n)))
	}
	fmt.Printf("solve %s ms, check %s ms, all regions %s ms, reports %.0f kB, final checks %s ms, results %.0f kB, rounds %v\n",
		spread(p.solveMs), spread(p.checkMs), spread(p.stepMs), mean(p.reportBytes)/1e3,
		spread(p.finishMs), mean(p.resultBytes)/1e3, ticks)
}

// interval returns how many rounds' time it took, waits for a straggler included.
func (p *pool) interval(data []*grid.Region) int {
	inputs, ids, basedOn := make([]admm.Input, len(data)), make([]int, len(data)), map[int]uint64{}
	due := map[int][]answer{}
	for i, d := range data {
		e, report, err := p.regions[i].Open(d)
		ids[i], inputs[i] = d.ID, admm.Input{Region: d.ID, Equivalent: must(e, err)}
		due[0] = append(due[0], answer{i, 0, report})
	}
	progress, round := admm.NewProgress(ids), uint64(0)
	for tick := range maxTicks {
		for _, a := range due[tick] {
			inputs[a.input].Report, basedOn[ids[a.input]] = a.report, a.round
			progress.Heard(ids[a.input], a.round, a.report)
		}
		if final, ok := progress.Converged(p.allHaveResults); ok {
			p.finish(final, data)
			return tick
		}
		if !progress.Worthwhile() {
			continue
		}
		round++
		progress.Issued(round, basedOn)
		for _, a := range p.round(round, inputs, basedOn) {
			at := tick + 1
			if ids[a.input] == *late {
				at += *lag
			}
			due[at] = append(due[at], a)
		}
	}
	return maxTicks
}

// finish has each region show its result and stand-in, and check its own part.
func (p *pool) finish(round uint64, data []*grid.Region) {
	results, boundaries, size := make([]*admm.Result, len(data)), map[int]*admm.Boundary{}, 0
	for i, r := range p.regions {
		result, standIn, _ := r.Result(round)
		results[i], boundaries[data[i].ID] = result, &result.Boundary
		size += len(wire.Encode(result)) + len(wire.Encode(standIn))
		r.Keep(round)
	}
	p.resultBytes = append(p.resultBytes, float64(size))
	timed(&p.finishMs, func() {
		for i, d := range data {
			must(d, admm.CheckResult(d, results[i], boundaries))
		}
	})
}

func (p *pool) allHaveResults(round uint64) bool {
	return !slices.ContainsFunc(p.regions, func(r *admm.Region) bool { _, _, ok := r.Result(round); return !ok })
}

func (p *pool) round(round uint64, inputs []admm.Input, basedOn map[int]uint64) (answers []answer) {
	var update *admm.Update
	timed(&p.solveMs, func() { update = must(p.leader.Solve(inputs)) })
	timed(&p.checkMs, func() { p.witness.Check(inputs, update) })
	timed(&p.stepMs, func() {
		for i, r := range p.regions {
			answers = append(answers, answer{i, round, must(r.Step(round, basedOn[inputs[i].Region], &update.Slices[i]))})
		}
	})
	size := 0
	for _, a := range answers {
		size += len(wire.Encode(a.report))
	}
	p.reportBytes = append(p.reportBytes, float64(size))
	return answers
}

func timed(ms *[]float64, f func()) {
	start := time.Now()
	f()
	*ms = append(*ms, time.Since(start).Seconds()*1e3)
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}

// spread gives the mean and the maximum.
func spread(ms []float64) string { return fmt.Sprintf("%.1f/%.0f", mean(ms), slices.Max(ms)) }

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
