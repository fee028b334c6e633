package main

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func poolAssembleCommand() *cobra.Command {
	var settings settingsFlags
	var report poolReport
	var out string
	var checks admin.Checks
	cmd := &cobra.Command{
		Use:   "assemble ENROLMENT... --out FILE",
		Short: "Put enrolments together into a new pool.json",
		Long: `Check every enrolment, and that they fit together, and write a new pool.json.
Anyone may do this, and need not be trusted: each party checks the result for
itself with 'tieline pool confirm'. The start and the period can never be changed.

The pool has penalty prices, so that every interval gets a dispatch, unless you ask
for --hard-limits.`,
		Example: `  tieline pool assemble enrolments/*.json --out pool.json`,
		Args:    atLeastArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := needFlags(cmd, "out"); err != nil {
				return err
			}
			start := time.Now().Truncate(settings.period).Add(settings.period)
			p, err := admin.Assemble(&report.Report, args, out, checks, func(names *grid.Directory) (pool.Settings, error) {
				return settings.founding(start, grid.DefaultMarket(), names)
			})
			if err != nil {
				return err
			}
			return report.print(cmd, admin.FactsOf(p))
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&out, "out", "", "the `file` to write, such as pool.json")
	settings.addAll(f, "the next whole period")
	addSmallFlag(f, &checks.AllowSmall)
	addCompensationFlag(f, &checks.AllowCompensation)
	report.addFlag(f)
	return cmd
}

func poolConfirmCommand() *cobra.Command {
	var file, fingerprint string
	var found, rejoin bool
	var report poolReport
	cmd := &cobra.Command{
		Use:   "confirm DIR --pool FILE --fingerprint HEX",
		Short: "Check a pool.json, and join that pool",
		Long: `Check every key and signature in a pool.json, that it has the fingerprint that the
other members have, and that it holds DIR's own enrolment. Then copy it into DIR.
From then on DIR takes no other pool. Run it again, with no fingerprint, to bring
DIR's copy up to a newer version.

Each replica of a new pool adds --found, once, to start the pool's history. A replica
that replaces another never does: it learns the history from the others.`,
		Example: `  tieline pool confirm north --pool pool.json --fingerprint 9f2c...
  tieline pool confirm site-1 --pool pool.json --fingerprint 9f2c... --found`,
		Args: exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			party, err := folder.Open(args[0])
			if err := cmp.Or(err, needFlags(cmd, "pool")); err != nil {
				return err
			}
			p, err := admin.ReadAgreed(party, file, fingerprint)
			if err != nil {
				return err
			}
			history := folder.Unstated
			switch {
			case found && rejoin:
				return errors.New("give --found or --rejoin, not both")
			case found:
				history = folder.Found
			case rejoin:
				history = folder.Rejoin
			}
			if err := party.Confirm(p, history); err != nil {
				return err
			}
			report.Pool(p)
			command := "agent"
			if party.Config.Party.IsReplica() {
				command = "coordinator"
			}
			report.Say("\nIt holds your enrolment as %s. Run it with: tieline %s %s", party.Config.Party, command, args[0])
			if p.Founding.Format < pool.OldestLiveFormat {
				report.Say("If it last ran with an older program, first run: tieline upgrade %s", args[0])
			}
			return report.print(cmd, admin.FactsOf(p))
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&file, "pool", "", "the pool.json `file` that you were sent")
	f.StringVar(&fingerprint, "fingerprint", "", "the pool's fingerprint, as the other members tell it to you")
	// --found lets a new pool begin, and --rejoin lets a founder that has lost its folder return. There is no gain to
	// measure. Both are off because the program cannot tell the two cases apart, and a replica that founded twice
	// could start a second history. Give --found at a founding replica's first confirmation, and --rejoin at any later
	// one from a copy older than that. See journal/decisions/setting-up.md.
	f.BoolVar(&found, "found", false, "start the history: for a new pool's replica, which has never run")
	f.BoolVar(&rejoin, "rejoin", false, "for a founding replica that has run, restored from before it confirmed")
	report.addFlag(f)
	return cmd
}

// --allow-small gains a pool of under four regions, for a trial. It is off because one lost key then ends all
// amendments. There is no gain to measure. See journal/decisions/scheduled-amendments.md.
func addSmallFlag(f *pflag.FlagSet, allow *bool) {
	f.BoolVar(allow, "allow-small", false, "accept a pool of under four regions, which can never be amended once one has lost its keys")
}

// --allow-compensation gains a pool whose capacitors are beyond the bound. It is off because a region could then stop
// the pool. Give it for a real grid that needs it. See journal/decisions/compensation-bound.md.
func addCompensationFlag(f *pflag.FlagSet, allow *bool) {
	f.BoolVar(allow, "allow-compensation", false, "accept series capacitors that no region pledges to bound, with which one could stop the pool")
}
