package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func poolAssembleCommand() *cobra.Command {
	var settings settingsFlags
	var report poolReport
	var out string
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
			if _, err := os.Stat(out); err == nil {
				return fmt.Errorf("%s exists, and assembling makes a different pool each time: name a new file", out)
			}
			name, members, err := readEnrolments("", args)
			if err != nil {
				return err
			}
			s, err := settings.founding(time.Now().Truncate(settings.period).Add(settings.period), grid.DefaultMarket(), branchNames(members...))
			if err != nil {
				return err
			}
			if s.OnDemand() {
				return errors.New("give a --period above 0: a pool that runs on demand is only for the laboratory, " +
					"and 'tieline pool init' makes one")
			}
			p, err := folder.Assemble(name, s, members)
			if err != nil {
				return err
			}
			if err := folder.SavePool(out, p); err != nil {
				return err
			}
			report.pool(p)
			report.looseTies(p.Current())
			report.say("\nSend %s to every party. Compare its fingerprint with all of them, by a way that you trust.", out)
			return report.print(cmd, poolFactsOf(p))
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&out, "out", "", "the `file` to write, such as pool.json")
	settings.addAll(f, "the next whole period")
	report.addFlag(f)
	return cmd
}

// readEnrolments reads enrolments for the named pool, or else the first one's.
func readEnrolments(poolName string, paths []string) (string, []*pool.Member, error) {
	var members []*pool.Member
	files := map[pool.Party]string{}
	for _, path := range paths {
		e, err := folder.ReadEnrolment(path)
		if err != nil {
			return "", nil, err
		}
		poolName = cmp.Or(poolName, e.Pool)
		if e.Pool != poolName {
			return "", nil, fmt.Errorf("%s is for pool %q, not %q: its owner must enrol again with that --pool-name", path, e.Pool, poolName)
		}
		if other, twice := files[e.Member.Party]; twice {
			return "", nil, fmt.Errorf("%s and %s both enrol %s: leave one out", other, path, e.Member.Party)
		}
		files[e.Member.Party], members = path, append(members, e.Member)
	}
	return poolName, members, nil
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
			want := party.Config.Fingerprint
			if (want.IsZero() || fingerprint != "") && want.UnmarshalText([]byte(fingerprint)) != nil {
				return errors.New("add --fingerprint with the 64 hexadecimal digits that the other members have confirmed to you")
			}
			p, err := folder.ReadPool(file, pool.Hash{})
			if err != nil {
				return err
			}
			if p.Fingerprint() != want {
				return fmt.Errorf("%s is not the pool with that fingerprint: do not use it, and ask another member for theirs", file)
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
			report.pool(p)
			command := "agent"
			if party.Config.Party.IsReplica() {
				command = "coordinator"
			}
			report.say("\nIt holds your enrolment as %s. Run it with: tieline %s %s", party.Config.Party, command, args[0])
			return report.print(cmd, poolFactsOf(p))
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&file, "pool", "", "the pool.json `file` that you were sent")
	f.StringVar(&fingerprint, "fingerprint", "", "the pool's fingerprint, as the other members tell it to you")
	// --found lets a new pool begin, and --rejoin lets a founder that has lost its folder return. There is no gain to
	// measure. Both are off because the program cannot tell the two cases apart, and a replica that founded twice
	// could start a second history. Give --found at a founding replica's first confirmation, and --rejoin at any later
	// one from a copy older than that. See journal/setting-up.md.
	f.BoolVar(&found, "found", false, "start the history: for a new pool's replica, which has never run")
	f.BoolVar(&rejoin, "rejoin", false, "for a founding replica that has run, restored from before it confirmed")
	report.addFlag(f)
	return cmd
}
