//go:build !release

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/drill"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/tables"
)

// demoLie is what the demo's leader does. It lies in the first round, since a later
// one may already be the final round, which carries a dispatch and no update.
var demoLie = workload.Fault{Kind: workload.Equivocate, Interval: 2, Round: 1, Agents: []int{3, 12}}

// demoPeriod leaves a small machine time for the first interval. That one studies every contingency
// from nothing, which takes the 43 processes about 9 s of one core, and a leader's turn is only a part of a period.
func demoPeriod(cores int) time.Duration {
	return time.Duration(min(max(60/cores, 10), 30)) * time.Second
}

func demoCommand() *cobra.Command {
	demo := drill.Demo{Name: "Westmark"}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a whole pool on this machine, and watch it catch a liar",
		Long: `Run the synthetic Westmark pool: 9,000 buses, 90 batteries, 3 replicas and 40 agents,
each a process with its own keys and disk, on a fast clock. Each dispatch survives the
loss of any one line (N-1). In the second interval an attacker takes over the leader and
lies to two regions. It runs until Ctrl-C.`,
		Args: exactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if demo.Intervals < 0 || demo.Period < time.Second {
				return errors.New("--intervals must not be negative, and --period must be 1s or more")
			}
			w, err := synth.Generate(synth.Options{Seed: 1, AgentsPerProcess: 1, Ramps: true, Secure: true,
				Stores: synth.UsualStores(synth.DefaultBuses), RampMinutes: demo.Period.Minutes()})
			if err != nil {
				return err
			}
			w.Scenario.Faults = []workload.Fault{demoLie}
			if demo.Out == "" {
				demo.Out, err = os.MkdirTemp("", "tieline-demo-")
				if err != nil {
					return err
				}
			}
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "%s: %s\n", demo.Name, describeGrid(w))
			fmt.Fprintf(out, "Starting %d replicas and %d agents. An interval opens every %v; Ctrl-C stops the pool.\n", w.Scenario.Replicas, synth.DefaultRegions, demo.Period)
			narrate(cmd.Context(), out, &demo)
			if err := demo.Run(cmd.Context(), w); err != nil {
				return err
			}
			fmt.Fprintf(out, "\nThe pool has stopped. Its last dispatch, proofs and logs are in %s\n", demo.Out)
			return nil
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.IntVar(&demo.Intervals, "intervals", 0, "stop after this many intervals")
	f.DurationVar(&demo.Period, "period", demoPeriod(runtime.GOMAXPROCS(0)), "the time from one interval to the next; the default is longer on few cores")
	f.StringVar(&demo.Out, "out", "", "the `folder` for proofs and logs (default a new temporary one)")
	return cmd
}

func narrate(ctx context.Context, out io.Writer, demo *drill.Demo) {
	demo.Progress = out
	demo.Ready = func(p *pool.Pool, consoleOf func(int) string) error {
		url, _, err := startConsole(ctx, anyLoopbackPort, p, client.Config{})
		if err == nil {
			fmt.Fprintf(out, "\nConsole: %s (it verifies all that it shows)\n", url)
			fmt.Fprintf(out, "Region %d's own, from its agent: %s\n\n", demoLie.Agents[0], consoleOf(demoLie.Agents[0]))
		}
		return err
	}
	demo.Committed = func(n int, o *client.Outcome, rounds int, elapsed time.Duration) {
		if !o.Saved {
			fmt.Fprintf(out, "interval %d  refused after %.2f s, so %s: %q\n", n, elapsed.Seconds(), describeInForce(o.InForce), o.Reason)
			return
		}
		prices := make([]float64, len(o.Buses))
		for i, b := range o.Buses {
			prices[i] = b.LMP
		}
		slices.Sort(prices)
		fmt.Fprintf(out, "interval %d  saved in %.2f s  %2d rounds  $%.0f/h  prices %.2f to %.2f $/MWh, median %.2f  digest %.8s\n",
			n, elapsed.Seconds(), rounds, o.CostPerH, prices[0], prices[len(prices)-1], prices[len(prices)/2], o.Digest)
		fmt.Fprintf(out, "            %s\n", describePairs(o))
	}
	demo.Caught = func(s drill.Story) {
		fmt.Fprintf(out, `
  That interval had a liar in it. In round %d the leader, %s, used its real key to sign
  two updates: the true one, and for regions %s one with prices $%.4f/MWh higher.
  It was caught in round %d, %v later, before any agent had acted on the lie.
  Another replica was leading %v after the lie, and took the interval over.
  The proof is the liar's own two signatures. Anyone can check it:

    tieline verify --pool %s %s

`, s.Round, s.Liar, listSome(s.Victims), attack.SkewPerMWh, s.DetectedRound, s.ToProof.Round(time.Millisecond),
			s.ToRecovery.Round(time.Millisecond), filepath.Join(demo.Out, "pool.json"), s.ProofFile)
	}
	demo.Readmitted = func(party pool.Party, version int) {
		fmt.Fprintf(out, "  %s's key is barred for good. The agents have readmitted it with a new one (version %d of pool.json).\n\n", party, version)
	}
}

// describePairs counts a dispatch's contingencies and binding pairs, and names the dearest pair.
func describePairs(o *client.Outcome) string {
	pairs := slices.DeleteFunc(limitsOf(o).Binding, func(b tables.Binding) bool { return !b.IsPair() })
	text := fmt.Sprintf("N-1: %d contingencies checked, %d skipped", o.Checked, o.Skipped)
	if o.Unchecked > 0 {
		text += fmt.Sprintf(", %d unchecked", o.Unchecked)
	}
	text += "; " + plural(len(pairs), "pair binds", "pairs bind")
	if len(pairs) > 0 {
		dearest := tables.DearestFirst(pairs)[0]
		text += fmt.Sprintf(", led by %s ($%.2f/MWh)", dearest.Limit, math.Abs(dearest.ShadowPrice))
	}
	return text
}

func describeInForce(interval uint64) string {
	if interval == 0 {
		return "no dispatch is in force yet"
	}
	return fmt.Sprintf("interval %d stays in force", interval)
}
