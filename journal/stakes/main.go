// Stakes plays the demo's lie against the bare optimiser, with no attestation,
// and prints who would have gained and lost. See ../stakes.md.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"slices"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/solve"
	"tieline.dev/tieline/internal/lab/synth"
	"tieline.dev/tieline/internal/lab/workload"
	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/power/grid"
)

var (
	victims = []int{3, 12}
	skew    = flag.Float64("skew", attack.SkewPerMWh, "the lie, in $/MWh")
)

func main() {
	flag.Parse()
	w, err := synth.Generate(synth.Options{Seed: 1})
	if err != nil {
		log.Fatal(err)
	}
	honest := play(w, nil)
	fmt.Printf("honest: %d rounds\n", honest.Rounds)
	compare("told once, in round 4", honest, play(w, func(round int, in []admm.Input, u *admm.Update) {
		if round == 4 {
			raise(in, u)
		}
	}))
	solver := admm.NewSolver(grid.Penalties{})
	compare("kept up from round 4", honest, play(w, func(round int, in []admm.Input, u *admm.Update) {
		if round >= 4 {
			keepUp(solver, in, u)
		}
	}))
}

// play runs the demo's first interval honestly, and its second with a lie.
func play(w *workload.Workload, lie func(int, []admm.Input, *admm.Update)) solve.Outcome {
	var p solve.Pool
	p.Interval(context.Background(), w.Regions(1), solve.Options{})
	return p.Interval(context.Background(), w.Regions(2), solve.Options{Alter: lie})
}

func raise(inputs []admm.Input, u *admm.Update) {
	for i, in := range inputs {
		if slices.Contains(victims, in.Region) {
			for k := range u.Slices[i].Prices {
				u.Slices[i].Prices[k] += *skew
			}
		}
	}
}

// keepUp clears the market on what the victims will do at their false prices, so
// that the rounds still converge and power still balances.
func keepUp(solver *admm.Solver, inputs []admm.Input, u *admm.Update) {
	inputs = slices.Clone(inputs)
	for i, in := range inputs {
		if !slices.Contains(victims, in.Region) {
			continue
		}
		report := *in.Report
		report.BaseMW = slices.Clone(report.BaseMW)
		for _, row := range report.Slopes {
			skip, response := len(report.BaseMW)-len(row), 0.0
			for _, v := range row[:max(0, len(in.Equivalent.Buses)-skip)] {
				response += v * *skew
			}
			for k, v := range row {
				report.BaseMW[skip+k] += response * v
			}
		}
		inputs[i].Report = &report
	}
	skewed, err := solver.Solve(inputs)
	if err != nil {
		log.Fatal(err)
	}
	*u = *skewed
	raise(inputs, u)
}

func compare(name string, honest, lied solve.Outcome) {
	fmt.Printf("\n%s: %d rounds; the regions' own final check says: %v\n", name, lied.Rounds, lied.Refusal)
	type change struct {
		region           int
		load, generators float64
	}
	var changes []change
	var cost, load, generators float64
	for i, r := range lied.Results {
		a, b := honest.Results[i].Outputs, r.Outputs
		c := change{r.Boundary.Region, b.LoadPaymentPerH - a.LoadPaymentPerH, b.GenRevenuePerH - b.CostPerH - a.GenRevenuePerH + a.CostPerH}
		changes, cost, load, generators = append(changes, c), cost+b.CostPerH-a.CostPerH, load+c.load, generators+c.generators
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(b.load*b.load, a.load*a.load) })
	fmt.Printf("  all regions: consumers pay %+.2f $/h, generators earn %+.2f $/h, production costs %+.2f $/h\n", load, generators, cost)
	for _, c := range changes[:min(4, len(changes))] {
		fmt.Printf("  region %2d:   consumers pay %+.2f $/h, generators earn %+.2f $/h\n", c.region, c.load, c.generators)
	}
}
