package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node"
	"tieline.dev/tieline/internal/node/audit"
)

func auditCommand() *cobra.Command {
	var flags readingFlags
	var workers int
	cmd := &cobra.Command{
		Use:   "audit --pool pool.json [FOLDER]",
		Short: "Check every interval of a ledger, and the chain that links them",
		Long: `Verify the outcome of every interval from the first, and that each follows from
the one before. FOLDER is a replica's folder, its data folder or a backup; the
replica may be running. With no FOLDER the ledger is read over the API, from any
replica that has a good copy, or from just the one that --url names.

A folder's revisions, vaults and state are read too, and a backup must hold all that was put into it.
So this tests an agent's backup as well.`,
		Example: `  tieline audit --pool westmark westmark/replica-1
  tieline audit --pool pool.json --url https://replica-2.example.org --token-file token`,
		Args: rangeArgs(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if workers < 1 || workers > 256 {
				return errors.New("--workers must be from 1 to 256")
			}
			source, rest, err := openAudited(cmd.Context(), &flags, strings.Join(args, ""))
			if err != nil {
				return err
			}
			bar := auditBar{cmd.ErrOrStderr(), source.Last, time.Now()}
			report, err := audit.Run(cmd.Context(), source, workers, bar.draw)
			bar.clear()
			if err != nil {
				return err
			}
			for _, damage := range rest.damage {
				report.Problems = append(report.Problems, audit.Problem{Interval: source.Last, Error: damage.Error()})
			}
			if source.Stateless && rest.backupOf == "" {
				report.Problems = append(report.Problems, audit.Problem{Interval: source.Last,
					Error: "no state is stored beside the ledger, so this cannot be restored; run 'tieline backup' again"})
			}
			if flags.json {
				err = printIndented(cmd.OutOrStdout(), report)
			} else {
				printAudit(cmd.OutOrStdout(), report, source.Last, rest.backupOf)
			}
			if len(report.Problems) > 0 {
				return fmt.Errorf("the audit found %s", plural(len(report.Problems), "problem", "problems"))
			}
			return err
		},
	}
	flags.add(cmd.Flags())
	cmd.Flags().IntVar(&workers, "workers", min(runtime.GOMAXPROCS(0), 32), "how many intervals to check at once")
	return cmd
}

// besideLedger is what an audit finds in the rest of a folder.
type besideLedger struct {
	backupOf string
	damage   []error
}

// openAudited opens a ledger, and checks the rest of its folder if it has one. A backup need have no ledger.
func openAudited(ctx context.Context, flags *readingFlags, dir string) (_ *audit.Source, rest besideLedger, _ error) {
	source, noLedger := flags.source(ctx, dir)
	if dir == "" || noLedger != nil && !errors.Is(noLedger, errNoInterval) {
		return source, rest, noLedger
	}
	var err error
	rest.backupOf, rest.damage, err = node.CheckFolder(source.Pool(), dataFolder(dir))
	if err == nil && rest.backupOf == "" {
		err = noLedger
	}
	return source, rest, err
}

// An auditBar shows progress, on a terminal only.
type auditBar struct {
	out   io.Writer
	total uint64
	began time.Time
}

func (b auditBar) draw(done uint64) {
	const width = 30
	if isTerminal(b.out) {
		share := float64(done) / float64(b.total)
		left := time.Duration(float64(time.Since(b.began)) * (1 - share) / share).Round(time.Second)
		fmt.Fprintf(b.out, "%s[%-*s] %d of %d intervals, %s left", clearLine, width, strings.Repeat("#", int(share*width)), done, b.total, left)
	}
}

func (b auditBar) clear() {
	if isTerminal(b.out) {
		fmt.Fprint(b.out, clearLine)
	}
}

func printAudit(out io.Writer, r *audit.Report, last uint64, backupOf string) {
	for _, p := range r.Problems {
		fmt.Fprintf(out, "interval %d: %s\n", p.Interval, p.Error)
	}
	if backupOf != "" && len(r.Problems) == 0 {
		fmt.Fprintf(out, "This is a whole backup of %s.\n", backupOf)
	}
	switch {
	case last == 0 && backupOf != "":
		return
	case last == 0:
		fmt.Fprintln(out, "No interval is committed yet.")
		return
	case r.Last < last:
		fmt.Fprintf(out, "Gave up at interval %d of %d.\n", r.Last, last)
	case len(r.Problems) == 0:
		fmt.Fprintf(out, "Intervals 1 to %d are genuine, and form one chain.\n", r.Last)
	}
	fmt.Fprintf(out, "  saved     %d, of which %d with regions absent\n  refused   %d\n", r.Saved, r.Partial, r.Refused)
	if r.Proofs > 0 {
		fmt.Fprintf(out, "  proofs    %d\n", r.Proofs)
	}
	if r.Revisions > 0 {
		fmt.Fprintf(out, "  revisions %d\n", r.Revisions)
	}
	if r.LostProofs > 0 {
		fmt.Fprintf(out, "  lost      %d proofs that the ledger names; another replica may hold them\n", r.LostProofs)
	}
	if r.InForce > 0 {
		fmt.Fprintf(out, "  ends on   the dispatch of interval %d, %s\n", r.InForce, r.Digest)
	}
	if !r.Confirmed {
		fmt.Fprintln(out, "Later intervals may exist: only a majority of replicas can rule that out.")
	}
}
