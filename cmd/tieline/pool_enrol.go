package main

import (
	"cmp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/protocol/pool"
)

func poolEnrolCommand() *cobra.Command {
	var o admin.EnrolOptions
	var report poolReport
	cmd := &cobra.Command{
		Use:   "enrol DIR --pool-name NAME (--region FILE | --replica N --address HOST:PORT --url URL)",
		Short: "Make one party's folder, its keys and its enrolment",
		Long: `Make a new folder for one region's agent or for one replica, with keys that never
leave it. DIR/enrolment.json is the only file to pass on: it holds public keys, and
a replica's addresses or a region's outline. A region's also has its stand-in, which shows
its network and each bus's injection, so send it only to whoever drafts the pool.`,
		Example: `  tieline pool enrol north --pool-name westmark --region region.json --name "North Power"
  tieline pool enrol site-1 --pool-name westmark --replica 1 \
      --address one.example.net:7111 --url https://one.example.net:7101`,
		Aliases: []string{"enroll"},
		Args:    exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var missing error
			if o.Replica > 0 && o.RegionFile == "" {
				missing = needFlags(cmd, "address", "url")
			}
			if err := cmp.Or(o.CheckRole(), missing, needFlags(cmd, "pool-name")); err != nil {
				return err
			}
			e, err := admin.Enrol(args[0], o)
			if err != nil {
				return err
			}
			return report.print(cmd, report.Enrolled(args[0], e))
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.PoolName, "pool-name", "", "the `name` that the members have agreed on for the pool")
	f.StringVar(&o.RegionFile, "region", "", "an agent's own data, a `file` such as 'tieline pool cut' writes")
	f.IntVar(&o.Replica, "replica", 0, "a replica's `number`, from 1")
	f.Float64Var(&o.Bounds.MaxLoadMW, "max-load-mw", 0, "have the agent turn away inputs with a larger load at any one bus")
	f.Float64Var(&o.Bounds.MaxJumpMW, "max-jump-mw", 0, "have it turn away inputs in which a bus's load moves by more in one interval")
	f.Float64Var(&o.Bounds.MaxBeyondUnitMW, "max-beyond-unit-mw", 0, "or in which a unit's limits or telemetry are further outside its range in the region's file")
	f.Float64Var(&o.Bounds.MaxCapacityJumpMW, "max-capacity-jump-mw", 0, "or in which the sum of pmax, or of pmin, moves by more in one interval")
	f.Float64Var(&o.Bounds.MaxOfferPrice, "max-offer-price", 0, "or with a larger price, either way, in $/MWh")
	f.Float64Var(&o.Bounds.MaxObligationMW, "max-obligation-mw", 0, "or with a larger obligation for reserve")
	f.Float64Var(&o.Bounds.MaxFlowMW, "max-flow-mw", 0, "or with a larger flow for a branch's losses")
	f.Float64Var(&o.Bounds.MaxReratingPercent, "max-rerating-percent", 0, "or with a rating that is further from that in the region's file")
	f.Float64Var(&o.Bounds.MaxInterfaceChangeMW, "max-interface-change-mw", 0, "or with an interface's limit that is further from that in the region's file")
	addDetails(f, &o.Details)
	report.addFlag(f)
	return cmd
}

func poolRotateCommand() *cobra.Command {
	var o admin.RotateOptions
	var report poolReport
	cmd := &cobra.Command{
		Use:   "rotate DIR",
		Short: "Make new keys and a new enrolment for a member",
		Long: `Add new keys to a member's folder and rewrite DIR/enrolment.json, for an amendment
to put in place of the old one. This is how to rotate a key, to ask for readmission
after being barred, to move a replica, and to announce a region's next network model.
For that, give --region the file from 'tieline pool recut'. A copy is kept in DIR/regions.
Any other file is taken only if it keeps its numbers and raises no question.

The party goes on with its old keys and equipment until the amendment is in force, and
then turns to the new ones by itself. A new address takes a restart.`,
		Example: `  tieline pool rotate north
  tieline pool rotate site-2 --address new.example.net:7111`,
		Args: exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			e, err := admin.Rotate(args[0], o)
			if err != nil {
				return err
			}
			return report.print(cmd, report.Enrolled(args[0], e))
		},
	}
	cmd.Flags().SortFlags = false
	cmd.Flags().StringVar(&o.RegionFile, "region", "", "enrol the region in this `file`, which replaces DIR/region.json once the amendment is in force")
	cmd.Flags().BoolVar(&o.Force, "force", false, "let --region replace a file with the same equipment that is enrolled and not yet in force")
	// --keep-keys lets a change of equipment wait for its first interval, which a change of keys may not. It is off
	// because new keys cost nothing otherwise. There is no gain to measure. See journal/decisions/scheduled-amendments.md.
	cmd.Flags().BoolVar(&o.KeepKeys, "keep-keys", false, "make no new keys, for an amendment with a --first-interval")
	cmd.Flags().BoolVar(&o.NoStandby, "no-standby", false, "give up the region's standby, so that this copy has the whole vote again")
	addDetails(cmd.Flags(), &o.Details)
	report.addFlag(cmd.Flags())
	return cmd
}

func addDetails(f *pflag.FlagSet, d *admin.Details) {
	f.StringVar(&d.Name, "name", "", "the operator's or the site's name, for people")
	f.StringVar(&d.Address, "address", "", "the `host:port` at which the other parties reach this replica")
	f.StringVar(&d.URL, "url", "", "the `URL` at which clients reach this replica's API")
	f.StringVar(&d.Listen, "listen", "", "the `host:port` at which a replica listens for links (default: --address's port)")
	f.StringVar(&d.API, "api", "", "the `host:port` at which the API listens (default: loopback, on --url's port or 7121)")
	// --no-pledge gains a region the freedom to add compensation later. It is off
	// because the members must then trust it not to tune a loop. See journal/decisions/compensation-bound.md.
	f.BoolVar(&d.NoPledge, "no-pledge", false, "do not pledge to bound the region's series compensation")
	f.Func("vault-from", "take the region's inputs back to this `entry`, as 'tieline vault' lists it, or to none (see docs/vault.md)",
		func(text string) error {
			d.VaultFrom = new(pool.VaultStart)
			return d.VaultFrom.UnmarshalText([]byte(text))
		})
}
