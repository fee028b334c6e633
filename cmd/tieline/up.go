package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

func upCommand() *cobra.Command {
	var perProcess int
	u := new(upPrinter)
	cmd := &cobra.Command{
		Use:   "up DIR",
		Short: "Run a whole pool on this machine",
		Long: `Start every replica and agent of a folder that 'tieline pool init' made, and print
each interval's outcome. A process that crashes is started again. Ctrl-C stops them
all, and the next 'tieline up' carries on where they left off. Logs go to DIR/logs.`,
		Example: `  tieline pool init westmark --period 10s
  tieline up westmark`,
		Args: exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if perProcess < 1 {
				return errors.New("--agents-per-process must be 1 or more")
			}
			if u.limit < 0 {
				return errors.New("--intervals must not be negative")
			}
			u.out, u.notes = cmd.OutOrStdout(), cmd.ErrOrStderr()
			return runUp(cmd.Context(), args[0], perProcess, u)
		},
	}
	cmd.Flags().IntVar(&perProcess, "agents-per-process", 10, "how many agents share a process")
	cmd.Flags().IntVar(&u.limit, "intervals", 0, "stop once this many new dispatches have been saved")
	// --json gains output that a script can read, which was not measured. It is off because people read the usual
	// output more easily. Give it in scripts. It has no journal entry.
	cmd.Flags().BoolVar(&u.asJSON, "json", false, "print each outcome's document, as the API serves it")
	return cmd
}

func runUp(ctx context.Context, dir string, perProcess int, u *upPrinter) error {
	p, err := folder.OpenPool(dir)
	if err != nil {
		return err
	}
	if p.Current().IsPast() {
		return fmt.Errorf("%s is a pool of format %d: run 'tieline upgrade %[1]s' first", dir, p.Format)
	}
	logs, err := disk.Open(filepath.Join(dir, "logs"))
	if errors.Is(err, disk.ErrLocked) {
		return fmt.Errorf("%s is up already: stop the other 'tieline up' first", dir)
	} else if err != nil {
		return err
	}
	defer logs.Close()
	tokens := replicaTokens(dir, p)
	c, err := client.New(client.Config{Pool: p.Marshal(), Fingerprint: p.Fingerprint().String(), Tokens: tokens})
	if err != nil {
		return err
	}
	defer c.Close()
	u.roster = p.Current()
	specs := launch.Plan(dir, p.Current(), perProcess)

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// A console asks its readers for no token, so it would show every user of this machine what the replicas keep from them.
	consoleURL := "none, since a replica sets read_tokens or admin_tokens; 'tieline console --token-file' starts one"
	if len(tokens) == 0 {
		consoleURL, _, err = startConsole(ctx, anyLoopbackPort, p, client.Config{})
		if err != nil {
			return err
		}
	}
	u.greet(p, len(specs), filepath.Join(dir, "logs"), consoleURL)
	watched := make(chan error, 1)
	go func() {
		defer stop()
		watched <- u.watch(ctx, c)
	}()
	err = launch.Supervise(ctx, specs, func(child *launch.Process) {
		u.printf(u.notes, "%s ended (%v), and will be started again.\n", child.Spec.Name, child.Wait())
	})
	stop()
	return errors.Join(err, <-watched)
}

// replicaTokens has, by URL, the token of each replica that wants one even on its own machine.
// One whose folder cannot be read will say so itself as it starts.
func replicaTokens(dir string, p *pool.Pool) map[string]string {
	tokens := map[string]string{}
	for _, m := range p.Current().Replicas {
		if replica, err := folder.Open(folder.Dir(dir, m.Party)); err == nil && replica.InsistsOnTokens(p) {
			tokens[m.API] = replica.Token
		}
	}
	return tokens
}

// An upPrinter prints outcomes to out, and all else to notes.
type upPrinter struct {
	asJSON bool
	limit  int
	roster *pool.Roster // for its names

	mu         sync.Mutex
	out, notes io.Writer
}

func (u *upPrinter) printf(w io.Writer, format string, args ...any) {
	u.mu.Lock()
	defer u.mu.Unlock()
	fmt.Fprintf(w, format, args...)
}

func (u *upPrinter) greet(p *pool.Pool, processes int, logs, consoleURL string) {
	r := p.Current()
	u.printf(u.notes, "Pool %q: %s and %s in %d processes, logging to %s.\nConsole: %s\n", p.Founding.Name,
		plural(len(r.Replicas), "replica", "replicas"), plural(len(r.Agents), "agent", "agents"), processes, logs, consoleURL)
	if s := r.Settings; s.OnDemand() {
		u.printf(u.notes, "An interval opens when its inputs are given. Ctrl-C stops the pool.\n\n")
	} else {
		u.printf(u.notes, "An interval opens every %s, the next at %s. Ctrl-C stops the pool.\n\n",
			time.Duration(s.PeriodMs)*time.Millisecond, s.Opening(s.IntervalAt(time.Now())+1).Format(time.TimeOnly))
	}
}

// watch prints the newest outcome, and each that follows, until ctx ends.
func (u *upPrinter) watch(ctx context.Context, c *client.Client) error {
	began := time.Now()
	now, err := c.InForce(ctx)
	for ; err != nil; now, err = c.InForce(ctx) {
		if !sleep.For(ctx, 100*time.Millisecond) {
			return nil
		}
	}
	from, saved := uint64(1), 0
	if now.Latest != nil {
		from = now.Latest.Interval
	}
	if !u.asJSON {
		u.printf(u.out, "interval  status   rounds  seconds       cost $/h      prices $/MWh\n")
	}
	for o, err := range c.Watch(ctx, from) {
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		u.outcome(o)
		if committed := o.Opened.Add(time.Duration(o.Notes.ElapsedMs) * time.Millisecond); o.Saved && committed.After(began) {
			saved++
			if saved == u.limit {
				break
			}
		}
	}
	return nil
}

func (u *upPrinter) outcome(o *client.Outcome) {
	switch {
	case u.asJSON:
		u.printf(u.out, "%s\n", o.Raw)
	case !o.Saved && o.First < o.Interval:
		u.printf(u.out, "%8s  refused  %q\n", fmt.Sprintf("%d-%d", o.First, o.Interval), u.roster.WithNames(o.Reason))
	case !o.Saved:
		u.printf(u.out, "%8d  refused  %q\n", o.Interval, u.roster.WithNames(o.Reason))
	default:
		low, high, absent := o.Buses[0].LMP, o.Buses[0].LMP, ""
		for _, b := range o.Buses {
			low, high = min(low, b.LMP), max(high, b.LMP)
		}
		if len(o.Absent) > 0 {
			absent = "  absent: " + listSome(o.Absent)
		}
		u.printf(u.out, "%8d  saved    %6d  %7.2f  %13.2f  %16s%s\n", o.Interval, o.Notes.Rounds,
			float64(o.Notes.ElapsedMs)/1000, o.CostPerH, fmt.Sprintf("%.2f to %.2f", low, high), absent)
	}
}
