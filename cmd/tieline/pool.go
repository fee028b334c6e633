package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func poolCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pool",
		Short: "Found a pool, and change who is in it",
		Long: `To try a whole pool on one machine:   init, then 'tieline up'
To found one without sharing secrets: each party enrols, anyone assembles, each confirms
To change it:                         enrol or rotate, propose, each operator consents, amend
To load a region's next model:        recut, propose --region, each operator consents, amend

docs/deployment.md goes through every step.`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				return fmt.Errorf("there is no command 'pool %s' (see 'tieline pool --help')", args[0])
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(poolInitCommand(), poolCutCommand(), poolEnrolCommand(), poolAssembleCommand(), poolConfirmCommand(),
		poolShowCommand(), poolRecutCommand(), poolRotateCommand(), poolProposeCommand(), poolConsentCommand(), poolAmendCommand(),
		poolSummariseCommand())
	return cmd
}

// settingsFlags are the flags for a pool's settings.
type settingsFlags struct {
	flags                          *pflag.FlagSet
	period, deadline, patience     time.Duration
	start, method                  string
	maxAbsent, quorum, windowCents int
	outlook                        int
	vault                          pool.VaultSettings
	offers                         grid.OfferLimits
	beginTogether                  bool
	market                         marketFlags
}

// addChangeable adds the flags for the settings that an amendment may change.
func (s *settingsFlags) addChangeable(f *pflag.FlagSet) {
	s.flags = f
	f.DurationVar(&s.deadline, "deadline", 0, "how long after its opening an interval may be sealed (a new pool: 60s, or 2m to 3m for under ten agents or 70,000 buses, but at most the period; too little draws a warning)")
	f.IntVar(&s.maxAbsent, "max-absent", 0, "how many regions a dispatch may leave out; 0 refuses instead (a new pool: all that the quorum can spare)")
	f.IntVar(&s.quorum, "quorum", 0, "how many agents must sign each round: over half of them, or 0 for just over two thirds (a new pool: 0)")
	f.DurationVar(&s.patience, "patience", 0, "how long a silent agent is waited for: at most half of the deadline, or 0 for a twelfth of it, up to 5s (a new pool: 0)")
	// The comments in pool.Settings say what the next two gain, why they are off and when to turn them on.
	f.BoolVar(&s.beginTogether, "begin-together", false, "refuse every interval until one dispatch has covered all the regions (a new pool: false)")
	f.StringVar(&s.method, "method", "", "bids, in which regions name the offers at their price, or admm, which takes five times the rounds (a new pool: bids)")
	f.IntVar(&s.windowCents, "window-cents", 0, "how close to its price an offer is bid, in cents/MWh: a wider window saves rounds and shows more offers (0: 0.2% of the price, and a curve's next two pieces)")
	// The comment on Outlook in pool.Settings says what it gains, why it is off and when to turn it on.
	f.IntVar(&s.outlook, "outlook", 0, "after each dispatch, solve so many advisory `intervals`, up to 12, to show the coming prices and shortages (a new pool: 0)")
	f.IntVar(&s.vault.Days, "vault-days", 0, "how long the replicas keep a region's inputs that are no longer in force (0: 30)")
	f.IntVar(&s.vault.QuotaMiB, "vault-quota-mib", 0, "how much of each replica's disk one region's inputs may take, from 64 (0: 1024)")
	f.Func("offer-cap", "the highest `price` in $/MWh that an agent takes in an offer, or none (a new pool: none)", priceOrNone(&s.offers.Cap))
	f.Func("offer-floor", "the lowest such `price`, or none (a new pool: none)", priceOrNone(&s.offers.Floor))
	s.market.add(f)
}

func priceOrNone(into **float64) func(string) error {
	return func(text string) error {
		price, err := strconv.ParseFloat(text, 64)
		switch {
		case text == "none":
			*into = nil
		case err != nil || math.IsNaN(price) || math.IsInf(price, 0):
			return errors.New("give a price in $/MWh, or none")
		default:
			*into = &price
		}
		return nil
	}
}

func (s *settingsFlags) addAll(f *pflag.FlagSet, defaultStart string) {
	f.DurationVar(&s.period, "period", 5*time.Minute, "the time between intervals")
	f.StringVar(&s.start, "start", "", "the `time` at which interval 1 opens, such as 2030-01-01T00:00:00Z (default: "+defaultStart+")")
	s.addChangeable(f)
}

// over returns base with the flags that were given.
func (s *settingsFlags) over(base pool.Settings, names *grid.Directory) (_ pool.Settings, err error) {
	if s.flags.Changed("deadline") {
		base.DeadlineMs = s.deadline.Milliseconds()
	}
	if s.flags.Changed("max-absent") {
		base.MaxAbsent = s.maxAbsent
	}
	if s.flags.Changed("quorum") {
		base.Quorum = s.quorum
	}
	if s.flags.Changed("patience") {
		base.PatienceMs = s.patience.Milliseconds()
	}
	if s.flags.Changed("begin-together") {
		base.BeginTogether = s.beginTogether
	}
	if s.flags.Changed("method") {
		base.Method = methodNamed(s.method)
		base.WindowCents = 0
	}
	if s.flags.Changed("window-cents") {
		base.WindowCents = s.windowCents
	}
	if s.flags.Changed("outlook") {
		base.Outlook = s.outlook
	}
	if s.flags.Changed("vault-days") {
		base.Vault.Days = s.vault.Days
	}
	if s.flags.Changed("vault-quota-mib") {
		base.Vault.QuotaMiB = s.vault.QuotaMiB
	}
	if s.flags.Changed("offer-cap") {
		base.Offers.Cap = s.offers.Cap
	}
	if s.flags.Changed("offer-floor") {
		base.Offers.Floor = s.offers.Floor
	}
	if err := base.CheckCounts(); err != nil {
		return base, err
	}
	base.Market, err = s.market.over(s.flags, base.Market, names)
	return base, err
}

// methodNamed turns a flag into the setting, in which the default has no name.
func methodNamed(name string) string {
	if name == "bids" {
		return ""
	}
	return name
}

// founding returns a new pool's settings. The flags change the market that is given.
func (s *settingsFlags) founding(start time.Time, market grid.Market, names *grid.Directory) (settings pool.Settings, err error) {
	if s.start != "" {
		start, err = time.Parse(time.RFC3339, s.start)
		if err != nil {
			return settings, errors.New("write --start as a date and time with its zone, such as 2030-01-01T00:00:00Z")
		}
	}
	if start.UnixMilli() < 0 || s.period < 0 || s.deadline < 0 || s.maxAbsent < 0 || s.quorum < 0 || s.patience < 0 {
		return settings, errors.New("--period, --deadline, --max-absent, --quorum and --patience must not be negative, nor --start before 1970")
	}
	// The default deadline depends on the members, so it is left to folder.Assemble.
	return s.over(pool.Settings{StartMs: start.UnixMilli(), PeriodMs: s.period.Milliseconds(), MaxAbsent: pool.MaxAgents, Market: market}, names)
}

// A poolReport is what a pool command has to say, to a person or to a script.
type poolReport struct {
	asJSON bool
	admin.Report
}

func (r *poolReport) addFlag(f *pflag.FlagSet) {
	// --json gains output that a script can read, which was not measured. It is off because people read the usual
	// output more easily. Give it in scripts. It has no journal entry.
	f.BoolVar(&r.asJSON, "json", false, "print the result as JSON")
}

func (r *poolReport) print(cmd *cobra.Command, facts any) error {
	if !r.asJSON {
		_, err := io.WriteString(cmd.OutOrStdout(), r.String())
		return err
	}
	return printIndented(cmd.OutOrStdout(), facts)
}
