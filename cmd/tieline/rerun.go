package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/audit"
	"tieline.dev/tieline/internal/offline/rerun"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/statement"
)

// rerunFlags are those of 'solve --pool'.
type rerunFlags struct {
	readingFlags
	dir         string
	corrections []string
}

func (r *rerunFlags) add(cmd *cobra.Command) {
	f := cmd.Flags()
	f.StringVar(&r.pool, "pool", "", "rerun an interval of the pool in this `file` or folder, from the regions' exports")
	f.StringArrayVar(&r.corrections, "correct", nil, "change a region's bid by a body for its agent's API, as `REGION=FILE`; may be repeated")
	f.StringVar(&r.dir, "folder", "", "read the dispatches from a replica's `folder` or a backup")
	r.addRemote(f)
	for _, name := range []string{"method", "regions", "regions-file", "outside"} {
		cmd.MarkFlagsMutuallyExclusive("pool", name)
	}
}

func (r *rerunFlags) checkUnused() error {
	if r.dir != "" || len(r.corrections)+len(r.urls) > 0 {
		return errors.New("--correct, --folder and --url are for a rerun: add --pool")
	}
	return nil
}

func (r *rerunFlags) run(cmd *cobra.Command, files []string, out string, printer *solvePrinter) error {
	p, err := r.readPool()
	if err != nil {
		return err
	}
	open := sync.OnceValues(func() (*audit.Source, error) { return r.source(cmd.Context(), r.dir) })
	c, err := rerun.Load(cmd.Context(), p, files, func(ctx context.Context, n uint64) (*pool.Pool, *signed.Outcome, error) {
		source, err := open()
		if err != nil {
			return nil, nil, err
		}
		o, err := source.Outcome(ctx, n)
		return source.Pool(), o, err
	})
	if err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), "Every export is what its region committed to. Solving.")
	report, err := rerun.Run(cmd.Context(), c, r.corrections, func(corrected bool, round int, left model.Residuals) {
		what := "as bid"
		if corrected {
			what = "corrected"
		}
		printer.roundOf(what, round, left)
	})
	printer.clearRound()
	if err != nil {
		return err
	}
	if err := report.Write(out); err != nil {
		return err
	}
	printRerun(cmd.OutOrStdout(), report)
	fmt.Fprintf(cmd.OutOrStdout(), "\nThe result is in %s.\n", out)
	if !report.Difference.Same {
		return errors.New("the exports do not give the saved dispatch")
	}
	return nil
}

func printRerun(out io.Writer, r *rerun.Report) {
	d, verdict, differs := r.Difference, "has the saved figures", "DIFFERS from the saved dispatch"
	if r.Revised {
		verdict, differs = "has the revised figures", "DIFFERS from the revised figures"
	}
	if !d.Same {
		verdict = differs
	}
	fmt.Fprintf(out, "The rerun of interval %d %s. Its largest differences:\n", r.Interval, verdict)
	gap := func(label string, g rerun.Gap, unit, thing string) {
		fmt.Fprintf(out, "  %-11s %.6f %s", label, g.Size, unit)
		if g.At != 0 {
			fmt.Fprintf(out, ", at %s %d", thing, g.At)
		}
		fmt.Fprintln(out)
	}
	gap("output", d.OutputMW, "MW", "generator")
	gap("shortage", d.ShortageMW, "MW", "bus")
	gap("price", d.Price, "$/MWh", "bus")
	gap("import", d.ImportMW, "MW", "region")
	if d.LinkMW.Size > 0 {
		gap("link", d.LinkMW, "MW", "link")
	}
	if d.EnergyMWh.Size > 0 {
		gap("energy", d.EnergyMWh, "MWh", "generator")
	}
	if d.AwardMW.Size+d.UnitPrice.Size > 0 {
		gap("award", d.AwardMW, "MW", "generator")
		gap("unit price", d.UnitPrice, "$/MWh", "generator")
	}
	gap("settlement", d.SettlementPerH, "$/h", "region")
	if len(r.Absent) > 0 {
		fmt.Fprintf(out, "  absent      %s\n", listSome(r.Absent))
	}
	if r.Gains != nil {
		printGains(out, r)
	}
}

func printGains(out io.Writer, r *rerun.Report) {
	const mostUnits = 10
	fmt.Fprintln(out, "\nWho gains by the correction, in dollars for the interval:")
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "region\tunits\tloads\trent\ttotal\t")
	for _, g := range r.Gains {
		fmt.Fprintf(table, "%d\t%.2f\t%.2f\t%.2f\t%.2f\t\n", g.Region, g.Units, g.Loads, g.Rent, g.Total)
	}
	units := slices.DeleteFunc(slices.Clone(r.Changes), func(c rerun.Change) bool { return c.Kind != statement.Unit })
	slices.SortStableFunc(units, func(a, b rerun.Change) int { return cmp.Compare(math.Abs(b.Gain()), math.Abs(a.Gain())) })
	fmt.Fprintln(table, "\ngenerator\tregion\tMWh\tpaid\tcost\tgain\t")
	for _, c := range units[:min(len(units), mostUnits)] {
		fmt.Fprintf(table, "%d\t%d\t%.3f\t%.2f\t%.2f\t%.2f\t\n", c.Gen, c.Region, c.MWh, c.Dollars, c.Cost, c.Gain())
	}
	table.Flush()
}
