package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/offline/solve"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/cgmes"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func solveCommand() *cobra.Command {
	var opts workload.Options
	var out, method string
	var verbose bool
	var again rerunFlags
	cmd := &cobra.Command{
		Use:   "solve WORKLOAD --out DIR",
		Short: "Dispatch a workload or a case in one process, unsigned",
		Long: `Run the pool's optimisation in one process, without signatures, and ignoring the
scenario's network and faults. WORKLOAD is a workload folder or a bare MATPOWER case.
A PSS/E RAW file has no costs, so it goes in a folder, as case.raw, beside offers.csv.
So do the files of a CGMES model, under any names. More of those may follow the folder.

The regions come from --regions or --regions-file, or else from the folder's
regions.csv, or else from the case's area column. An interval that has no
feasible dispatch is refused, with the cause; that is a result, not an error.
With the penalty prices of a market.json, limits give way instead, and the
interval's line says by how much.

With --pool, the arguments are instead each region's file of 'tieline export inputs',
and their interval is solved again. A held region gives that of the interval in which
it last bid. For one that rests on the stand-in that it enrolled, add that enrolment or
a replica's folder. The saved dispatch and the one before come from the API, from --folder,
or from further files. The exit status is 1 unless the rerun has the saved figures.
--correct then solves it with other inputs, and shows who gains.`,
		Example: `  tieline solve westmark --out result
  tieline solve case118.m --regions 4 --out result
  tieline solve --pool pool.json exports/*.json --correct 3=true-load.json --out result`,
		Args: atLeastArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if out == "" {
				return errors.New("say where to write the result, with --out DIR")
			}
			p := &solvePrinter{out: cmd.OutOrStdout(), verbose: verbose, live: isTerminal(cmd.OutOrStdout())}
			if cmd.Flags().Changed("pool") {
				return again.run(cmd, args, out, p)
			}
			if len(args) > 1 && !cgmes.IsModel(args[0]) {
				return exactArgs(1)(cmd, args)
			}
			if err := again.checkUnused(); err != nil {
				return err
			}
			opts.MoreFiles = args[1:]
			w, err := loadPricedWorkload(cmd, args[0], opts)
			if err != nil {
				return err
			}
			if err := grid.SizeOf(w.Base(), w.Market).Check(grid.Size{}); err != nil {
				return err
			}
			if method != "" {
				w.Scenario.Method = methodNamed(method)
				if err := w.Scenario.Validate(); err != nil {
					return fmt.Errorf("--method takes bids or admm, but not %q", method)
				}
			}
			describeWorkload(p.out, args[0], w)
			fmt.Fprintln(p.out, "\ninterval  status   rounds  seconds     load MW       cost $/h      prices $/MWh  binding")
			if err := solve.Run(cmd.Context(), w, out, p); err != nil {
				return err
			}
			p.summarise(out)
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&out, "out", "", "the result `folder` to write")
	f.StringVar(&method, "method", "", "bids or admm (default: the scenario's, or else bids)")
	addRegionFlags(cmd, &opts)
	addCaseFlags(cmd, &opts)
	f.BoolVarP(&verbose, "verbose", "v", false, "print every round's distance from the optimum")
	again.add(cmd)
	return cmd
}

// A solvePrinter prints a line for each interval. On a terminal, that line
// shows the rounds while they last.
type solvePrinter struct {
	out           io.Writer
	verbose, live bool

	saved, refused, mostRounds int
	seconds, slowest           float64
}

func (p *solvePrinter) Round(interval, round int, r model.Residuals) {
	p.roundOf(fmt.Sprint(interval), round, r)
}

func (p *solvePrinter) roundOf(what string, round int, r model.Residuals) {
	line := fmt.Sprintf("%8s  round %-3d mismatch %.1e MW, overload %.1e MW, price gap %.1e",
		what, round, r.MismatchMW, r.OverloadMW, r.Price)
	if p.verbose {
		fmt.Fprintln(p.out, line)
	} else if p.live {
		fmt.Fprint(p.out, clearLine, line)
	}
}

func (p *solvePrinter) clearRound() {
	if p.live {
		fmt.Fprint(p.out, clearLine)
	}
}

func (p *solvePrinter) Interval(r workload.IntervalReport, d *solve.Dispatch) {
	p.seconds, p.slowest, p.mostRounds = p.seconds+r.Seconds, max(p.slowest, r.Seconds), max(p.mostRounds, r.Rounds)
	p.clearRound()
	fmt.Fprintf(p.out, "%8d  %-7s  %6d  %7.3f  ", r.Interval, r.Status, r.Rounds, r.Seconds)
	if d == nil {
		p.refused++
		fmt.Fprintln(p.out, r.Reason)
		return
	}
	p.saved++
	low, high := d.PriceRange()
	fmt.Fprintf(p.out, "%10.1f  %13.2f  %16s  %7d%s\n", d.LoadMW, d.CostPerH, fmt.Sprintf("%.2f to %.2f", low, high), len(d.Constraints),
		describeViolations(d.Violations))
}

// describeViolations sums up each kind, of which the list has one after the other.
func describeViolations(list []solve.Violation) (text string) {
	mw := 0.0
	for i, v := range list {
		mw += v.MW
		if i+1 == len(list) || list[i+1].Kind != v.Kind {
			text, mw = text+fmt.Sprintf("  %s %.3f MW", v.Kind, mw), 0
		}
	}
	return text
}

func (p *solvePrinter) summarise(dir string) {
	fmt.Fprintf(p.out, "\n%d saved and %d refused in %.2f s. No interval took more than %s or %.2f s.\nThe result is in %s.\n",
		p.saved, p.refused, p.seconds, plural(p.mostRounds, "round", "rounds"), p.slowest, dir)
}
