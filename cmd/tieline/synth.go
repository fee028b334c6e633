package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
)

func synthCommand() *cobra.Command {
	var opts synth.Options
	var out string
	var force bool
	cmd := &cobra.Command{
		Use:   "synth --out DIR",
		Short: "Make a synthetic workload",
		Long: `Make a workload folder: a meshed grid on a map, very unequal regions, congested
lines, and loads and offers that change through the day. Every interval is
feasible, and the same flags give the same files.

With --market, every unit offers ten steps and has ramp rates, some have telemetry,
and market.json sets penalty prices and "all" contingencies, with emergency ratings at
which tens of pairs bind. The run is a day, in which units fail from about 17:00 until
load goes unserved, and then come back. A shorter run has that tight hour in its middle.
There is also a battery for every 100 buses, unless --stores gives another number.`,
		Example: `  tieline synth --out westmark
  tieline synth --market --out stormy-day
  tieline synth --buses 80000 --regions 4000 --agent-rtt-ms 40 --out big`,
		Args: exactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if out == "" {
				return errors.New("say where to write the workload, with --out DIR")
			}
			if min(opts.Buses, opts.Regions, opts.Intervals, opts.Replicas, opts.AgentsPerProcess) < 1 {
				return errors.New("--buses, --regions, --intervals, --replicas and --agents-per-process must each be 1 or more")
			}
			if !force && workload.HoldsWorkload(out) {
				return fmt.Errorf("%s holds a case or its inputs: name a new folder, or add --force to replace them", out)
			}
			if opts.Market && !cmd.Flags().Changed("intervals") {
				opts.Intervals = synth.IntervalsPerDay
			}
			if opts.Market && !cmd.Flags().Changed("stores") {
				opts.Stores = synth.UsualStores(opts.Buses)
			}
			w, err := synth.Generate(opts)
			if err != nil {
				return err
			}
			if err := w.Write(out); err != nil {
				return err
			}
			describeWorkload(cmd.OutOrStdout(), out, w)
			return nil
		},
	}
	defaults, f := workload.DefaultScenario(synth.DefaultIntervals), cmd.Flags()
	f.SortFlags = false
	f.StringVar(&out, "out", "", "the `folder` to write")
	// --force saves removing the old workload first, a gain that was not measured. It is off because a slip in the
	// name would destroy a workload. Give it to make one afresh. See journal/decisions/misread-inputs.md.
	f.BoolVar(&force, "force", false, "replace the workload that is in that folder")
	f.IntVar(&opts.Buses, "buses", synth.DefaultBuses, "how many buses")
	f.IntVar(&opts.Regions, "regions", synth.DefaultRegions, "how many regions, at most half the buses")
	f.IntVar(&opts.LargeRegion, "large-region", 0, "give region 1 about so many `buses`")
	f.IntVar(&opts.Intervals, "intervals", defaults.Intervals, "how many 5-minute intervals; with --market the default is a day")
	// --market gains a workload that reaches the ramps, N-1 and the penalty prices, which was not measured. It is off
	// so that a plain workload is feasible in every interval. Give it to rehearse or time the whole market. See
	// journal/decisions/load-bounds.md.
	f.BoolVar(&opts.Market, "market", false, "add offer curves, ramp rates, telemetry, penalty prices, N-1 security, stores and a tight hour")
	f.BoolVar(&opts.Losses, "losses", false, "add resistances, and the flows about which losses are worked out")
	f.IntVar(&opts.Links, "links", 0, "how many HVDC links to add")
	f.IntVar(&opts.Towers, "named-contingencies", 0, "how many contingencies of two or three branches to add")
	f.BoolVar(&opts.Reserves, "reserves", false, "add regulation and spinning reserve")
	f.IntVar(&opts.Stores, "stores", 0, "with --market, how many batteries to add (default one for every 100 buses)")
	f.IntVar(&opts.LostUnits, "lost-units", 0, "how many of the largest generators to guard against the loss of")
	// --switchings gains intervals whose network is new, which cost the most at scale. It is off so that a seed's
	// workload stays as it was. Give it to time those intervals. See journal/decisions/benchmark-tables.md.
	f.IntVar(&opts.Switchings, "switchings", 0, "with --market, take so many branches out in turn")
	f.Int64Var(&opts.Seed, "seed", defaults.Seed, "which grid of that size")
	f.IntVar(&opts.Replicas, "replicas", defaults.Replicas, "the scenario's number of replicas")
	f.IntVar(&opts.AgentsPerProcess, "agents-per-process", defaults.AgentsPerProcess, "how many agents share a process in a drill")
	f.Float64Var(&opts.Network.AgentRTTMS, "agent-rtt-ms", 0, "the round trip between agents and replicas")
	f.Float64Var(&opts.Network.ReplicaRTTMS, "replica-rtt-ms", 0, "the round trip between replicas")
	f.Float64Var(&opts.Network.JitterMS, "jitter-ms", 0, "the most that is added to a round trip at random")
	return cmd
}
