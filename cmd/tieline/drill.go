//go:build !release

package main

import (
	"errors"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/lab/drill"
	"tieline.dev/tieline/internal/lab/drill/proxy"
	"tieline.dev/tieline/internal/offline/workload"
)

func drillCommand() *cobra.Command {
	var options drill.Options
	var load workload.Options
	cmd := &cobra.Command{
		Use:   "drill WORKLOAD --out DIR",
		Short: "Play a workload, with its faults, on a real cluster",
		Long: `Play a workload on this machine: the same processes as in production, with real
keys, sockets and disks, behind a network that adds the scenario's delays, faults
and attackers. DIR gets report.json, pool.json, each saved dispatch, each proof
and the logs. The exit status is 0 once every interval has been saved or refused. The
drill fails if the pool commits nothing within two deadlines although a majority
of replicas is running, and does not start if it cannot play a key or a fault.`,
		Example: `  tieline synth --out westmark && tieline drill westmark --out result
  tieline verify --pool result/pool.json result/dispatches/*.json`,
		Args: exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if options.Out == "" {
				return errors.New("say where to write the results, with --out DIR")
			}
			w, err := loadPricedWorkload(cmd, args[0], load)
			if err != nil {
				return err
			}
			debug.SetGCPercent(400) // the proxy's pauses would count against the pool
			limitProxyThreads()
			options.Progress = cmd.OutOrStdout()
			return drill.Run(cmd.Context(), w, options)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&options.Out, "out", "", "the result `folder`")
	// A record lets check/run hold a drill to the promises. It is off because recording loads the machine, and so
	// changes the times. Give --record to check a run, --record-quietly to time its frames, and --record-sparsely for
	// a long one. What the last two save was not measured. See journal/reviews/outside-check.md.
	f.BoolVar(&options.Record, "record", false, "keep what every client and agent sent and got back (see check/README.md)")
	f.BoolVar(&options.Quiet, "record-quietly", false, "a record for timing: no extra reads, no debug logs, and frames are described after the run")
	f.BoolVar(&options.Sparse, "record-sparsely", false, "a record for a long run: no frames, no debug logs, and few reads")
	// --trace is that of the parties, and off for the same reason: see nodeFlags.
	f.BoolVar(&options.Trace, "trace", false, "have every party write down where its time goes (see bench/README.md)")
	// --rest gains the cost of an idle pool. It is off because it lengthens the drill by that much. Give it after a
	// change to heartbeats or polling. See journal/decisions/resting.md, which has the figures.
	f.DurationVar(&options.Rest, "rest", 0, "after the last interval, leave the pool idle for this long, and report what that costs")
	// --standbys shows what half votes cost, and what a lost centre then does. It is off because a standby is each
	// operator's choice. Give it after a change to voting or to the vault. See journal/decisions/standbys.md.
	f.BoolVar(&options.Standbys, "standbys", false, "give every region a standby; faults of agents then strike the first copies")
	// --keep lets the disks be audited afterwards, a gain that was not measured. It is off because it leaves secret
	// keys in the result. Give it to look into a failure. It has no journal entry of its own; see journal/decisions/drill.md.
	f.BoolVar(&options.Keep, "keep", false, "leave the pool's keys and disks in the result folder")
	addCaseFlags(cmd, &load)
	return cmd
}

// relayCommand is run by a drill whose links are too many for one process.
func relayCommand() *cobra.Command {
	return &cobra.Command{
		Use:    proxy.RelayCommand + " ADDRESS",
		Hidden: true,
		Args:   exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			limitProxyThreads()
			return proxy.ServeRelay(cmd.Context(), args[0])
		},
	}
}

// limitProxyThreads keeps a proxy's idle threads from spinning on cores that the pool needs.
func limitProxyThreads() {
	cores := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(cores, max(8, cores/4)))
}
