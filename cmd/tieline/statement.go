package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/correcting"
	"tieline.dev/tieline/internal/publish/statement"
	"tieline.dev/tieline/internal/publish/tables"
)

func statementCommand() *cobra.Command {
	var flags readingFlags
	var span spanFlags
	var own agentFlags
	var revised revisedFlags
	var dir string
	var region int
	var spreadsheet bool
	cmd := &cobra.Command{
		Use:   "statement --from START --to END",
		Short: "Add verified dispatches up into MWh and dollars",
		Long: `Print a line of CSV for each unit, bus and tie, and the totals on standard
error. Every dispatch is verified first. A figure is positive for what brings power
and is paid. Each region's lines add up to zero, and so do all the regions' ties.

Only a region's own agent knows each bus's load. With --agent the statement has those.
Without it, a bus has only its mean price, and the region's load is one line.
docs/settlement.md has the rules for refused intervals and absent regions.

With --revised each line has its first figures, its final ones after any revisions,
and the difference. Without it, no revision changes a statement.`,
		Example: `  tieline statement --pool pool.json --from 2027-03-01T00:00:00Z --to 2027-04-01T00:00:00Z > march.csv
  tieline statement --agent north --from 1 --to 288 > north.csv`,
		Args: exactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := needFlags(cmd, "from", "to"); err != nil {
				return err
			}
			var bids statement.Bids
			if own.dir != "" {
				party, agent, err := own.open()
				if err != nil {
					return err
				}
				region, bids = agent.Region, correcting.WithTrueInputs(agent.Bids(), party.Dir)
				if !cmd.Flags().Changed("pool") {
					flags.pool = party.PoolPath()
				}
			}
			source, err := flags.source(cmd.Context(), dir)
			if err != nil {
				return err
			}
			from, to, err := span.read(source.Pool())
			if err != nil {
				return err
			}
			if to > source.Last {
				return fmt.Errorf("the range ends with interval %d, but only up to interval %d is committed here", to, source.Last)
			}
			src, bar := source.ForStatement(), auditBar{cmd.ErrOrStderr(), to - from + 1, time.Now()}
			src.Bids, src.Progress = bids, bar.draw
			src.Revision, err = revised.read(cmd, source)
			if err != nil {
				return err
			}
			s, summary, err := makeStatement(cmd.Context(), src, region, from, to)
			bar.clear()
			if err != nil {
				return own.explain(err)
			}
			fmt.Fprint(cmd.ErrOrStderr(), summary)
			switch {
			case flags.json:
				return printIndented(cmd.OutOrStdout(), s)
			case spreadsheet:
				return s.Write(cmd.OutOrStdout(), tables.Spreadsheet)
			}
			return s.Write(cmd.OutOrStdout(), tables.CSV)
		},
	}
	f := cmd.Flags()
	flags.add(f)
	span.add(f, "", "")
	own.add(f)
	revised.add(cmd)
	f.IntVar(&region, "region", 0, "only this `region`")
	f.StringVar(&dir, "folder", "", "read a replica's `folder` or a backup, not the API")
	// --spreadsheet is as for export, and is off for the same reason. See journal/reviews/outside-assumptions.md.
	f.BoolVar(&spreadsheet, "spreadsheet", false, "print CSV that Excel opens with every name intact")
	cmd.MarkFlagsMutuallyExclusive("json", "spreadsheet")
	cmd.MarkFlagsMutuallyExclusive("region", "agent")
	return cmd
}

// A writable is a statement, revised or not.
type writable interface {
	Write(io.Writer, tables.Format) error
}

// makeStatement makes a revised one if the source has revisions. It also sums it up for people.
func makeStatement(ctx context.Context, src statement.Source, region int, from, to uint64) (_ writable, summary string, _ error) {
	var words strings.Builder
	if src.Revision == nil {
		s, err := statement.Make(ctx, src, region, from, to)
		if err == nil {
			printStatement(&words, s)
		}
		return s, words.String(), err
	}
	s, err := statement.MakeRevised(ctx, src, region, from, to)
	if err == nil {
		printRevised(&words, s)
	}
	return s, words.String(), err
}

func printRevised(out io.Writer, s *statement.Revised) {
	printCounts(out, s.Statement)
	for _, v := range s.Revisions {
		fmt.Fprintf(out, "Interval %d is revised (%s), for region %d's inputs: %q\n", v.Interval, v.Digest.Short(), v.Region, v.Reason)
	}
	if len(s.Revisions) == 0 {
		fmt.Fprintln(out, "None is revised.")
	}
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tfirst dollars\tfinal dollars\tdifference\t")
	for _, t := range s.Totals {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t\n", t.Kind, t.First.Dollars, t.Final.Dollars, t.Difference.Dollars)
	}
	table.Flush()
}

func printCounts(out io.Writer, s *statement.Statement) {
	fmt.Fprintf(out, "The statement of %s: %d saved, %d carried over, and %d before any dispatch.\n",
		describeSpan(s.From, s.To), s.Saved, s.CarriedOver, s.Unsettled)
	for _, a := range s.Regions {
		if a.Held+a.Undispatched > 0 {
			fmt.Fprintf(out, "Region %d was held in %d of them, and undispatched in %d.\n", a.Region, a.Held, a.Undispatched)
		}
		if a.BidsLacking > 0 {
			fmt.Fprintf(out, "The agent has no bid for %d of them, whose load is therefore not shown by bus.\n", a.BidsLacking)
		}
	}
}

func printStatement(out io.Writer, s *statement.Statement) {
	printCounts(out, s)
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tMWh\tdollars\t")
	for _, t := range s.Totals {
		fmt.Fprintf(table, "%s\t%s\t%s\t\n", t.Kind, t.MWh, t.Dollars)
	}
	table.Flush()
}
