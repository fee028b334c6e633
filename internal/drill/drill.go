// Package drill plays a workload on a real cluster: the same processes as in
// production, with sockets, keys and disks, fed and read through their real
// interfaces. It stands where the network and the operators would, and from
// there plays the scenario's faults. No honest part knows that it is in a drill.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/drill/proxy"
	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/sleep"
	"tieline.dev/tieline/internal/workload"
)

// Options say where a run's results go.
type Options struct {
	Out      string    // the result folder
	Record   bool      // write the record that docs/record.md describes
	Quiet    bool      // write it too, but without the reads and logs that slow a run down
	Keep     bool      // leave the pool's folder, with its keys and disks, in Out
	Binary   string    // the tieline program; by default, this one
	Progress io.Writer // gets a line for each interval, and warnings

	openFiles int // for tests: a lower limit than the process's own
}

const (
	// recovery is how long before the deadline a majority must have been back
	// for a late outcome to be the pool's own fault.
	recovery = 10 * time.Second
	// overtime is how long past its deadline an interval may stay unsettled
	// before the drill lifts the faults that could be the reason.
	overtime = 5 * time.Second
	// giveUpAfter is how long it may stay so once no fault is left to end.
	giveUpAfter = 2 * time.Minute
)

// A run is one playing of a workload.
type run struct {
	*cluster
	workload *workload.Workload
	results  *workload.ResultFolder
	counted  proxy.Traffic
	filed    map[charge]bool
	crashed  []string
}

// Run plays every interval of a workload, and writes the result folder. What
// the pool makes of the intervals is for a judge to say, and is no error here.
func Run(ctx context.Context, w *workload.Workload, options Options) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := &run{cluster: &cluster{options: options, scenario: w.Scenario, fail: fail}, workload: w, filed: map[charge]bool{}}
	if r.results, err = workload.NewResultFolder(options.Out); err != nil {
		return err
	}
	if r.record, err = newRecorder(options); err != nil {
		return err
	}
	defer func() {
		r.stop()
		err = errors.Join(err, r.record.close(r.processes))
	}()
	settings := pool.Settings{DeadlineMs: w.Scenario.Deadline().Milliseconds(), MinRounds: uint64(w.Scenario.MinRounds)}
	if err := r.start(ctx, "drill", w.Base(), settings); err != nil {
		return err
	}
	defer r.readThroughout(ctx)()
	r.counted = r.traffic()
	startUp, _ := r.costs()
	for n := 1; n <= w.Scenario.Intervals && err == nil; n++ {
		err = r.play(ctx, n)
	}
	return errors.Join(err, r.summarise(startUp))
}

// play runs one interval, reports it, and leaves the pool fit for the next.
func (r *run) play(ctx context.Context, n int) error {
	inputs := map[int]grid.Inputs{}
	for _, m := range r.roster().Agents {
		inputs[m.Party.ID] = r.workload.Inputs(m.Party.ID, n)
	}
	if err := r.stage.copyDisks(n); err != nil {
		return err
	}
	open, settled := context.WithCancel(ctx)
	var telling sync.WaitGroup
	opened := time.Now()
	r.record.write("open", fields{"interval": n})
	r.stage.open(n)
	r.feed(open, &telling, n, inputs)
	r.announce(open, &telling, n)
	outcome, restarted, err := r.await(open, n, opened)
	elapsed := time.Since(opened)
	settled()
	telling.Wait()
	if err != nil {
		return err
	}
	r.record.write("outcome", describeOutcome(outcome, fields{"start_us": opened.UnixMicro(), "time_us": opened.Add(elapsed).UnixMicro(), "interval": n}))
	if err := r.report(n, outcome, opened, elapsed); err != nil {
		return err
	}
	return r.repair(ctx, n, append(restarted, r.stage.close(n, outcome.Saved)...))
}

// await reads an interval's outcome over the public API. At the deadline the
// interval is over as far as its faults go, whether or not it is settled.
func (r *run) await(ctx context.Context, n int, opened time.Time) (outcome *client.Outcome, restarted []*process, err error) {
	patience := giveUpAfter
	for _, f := range r.scenario.Faults {
		patience = max(patience, giveUpAfter+f.For())
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.scenario.Deadline()+patience, errors.New("the pool has not settled it, long after its deadline"))
	var overdue sync.WaitGroup
	overdue.Go(func() {
		if !sleep.For(ctx, time.Until(opened.Add(r.scenario.Deadline()))) {
			return
		}
		restarted = r.stage.close(n, false)
		if time.Since(r.stage.lastOutage()) < retryPause || sleep.For(ctx, overtime) {
			restarted = append(restarted, r.stage.suspend()...)
			readmitted, err := r.readmitMajority(context.WithoutCancel(ctx), n)
			if restarted = append(restarted, readmitted...); err != nil {
				r.fail(err)
			}
		}
	})
	if outcome, err = r.client.Await(ctx, uint64(n)); ctx.Err() != nil && err != nil {
		err = errors.Join(append(r.crashes(), context.Cause(ctx))...)
	}
	cancel()
	overdue.Wait()
	if err != nil {
		return nil, nil, fmt.Errorf("interval %d: %w", n, err)
	}
	return outcome, restarted, nil
}

func (r *run) report(n int, outcome *client.Outcome, opened time.Time, elapsed time.Duration) error {
	seconds := func(d time.Duration) float64 { return math.Round(d.Seconds()*1e4) / 1e4 }
	traffic := r.traffic()
	entry := workload.IntervalReport{
		Interval: n, Status: workload.Refused, Reason: outcome.Reason, InForce: int(outcome.InForce), Seconds: seconds(elapsed),
		Rounds: r.stage.rounds(n), Messages: traffic.Messages - r.counted.Messages, Bytes: traffic.Bytes - r.counted.Bytes, Absent: outcome.Absent,
	}
	r.counted = traffic
	if deadline := r.scenario.Deadline(); elapsed > deadline && r.stage.lastOutage().After(opened.Add(max(0, deadline-recovery))) {
		entry.Seconds, entry.SettledSeconds = r.scenario.DeadlineS, entry.Seconds
	}
	if outcome.Saved {
		entry.Status = workload.Saved
		if err := r.results.WriteDispatch(n, outcome.Raw); err != nil {
			return err
		}
	}
	fmt.Fprintln(r.options.Progress, describeInterval(entry))
	return errors.Join(r.results.WritePool(r.pool().Marshal()), r.results.Record(entry))
}

func describeInterval(e workload.IntervalReport) string {
	line := fmt.Sprintf("interval %d: %s in %.2f s, %d rounds, %d messages", e.Interval, e.Status, max(e.Seconds, e.SettledSeconds), e.Rounds, e.Messages)
	if len(e.Absent) > 0 {
		line += fmt.Sprintf(", regions %v absent", e.Absent)
	}
	if e.Reason != "" {
		line += fmt.Sprintf(": %.200q", e.Reason)
	}
	return line
}

// repair does what operators would between intervals: it takes down who has
// been named, readmits them, and lets whatever was restarted start.
func (r *run) repair(ctx context.Context, n int, restarted []*process) error {
	for _, crash := range r.crashes() {
		r.warn(crash)
		r.crashed = append(r.crashed, fmt.Sprintf("interval %d: %v", n, crash))
	}
	for _, p := range r.processes {
		if !p.running() && !slices.Contains(restarted, p) {
			restarted = append(restarted, p)
			if err := p.start(); err != nil { // only one that crashed, or whose fault has just ended
				return err
			}
		}
	}
	r.awaitRestart(ctx, restarted)
	barred, err := r.accuse(ctx, n)
	if err != nil || len(barred) == 0 || n == r.scenario.Intervals {
		return errors.Join(err, context.Cause(ctx))
	}
	restarted, err = r.readmit(ctx, barred)
	r.awaitRestart(ctx, restarted)
	return errors.Join(err, context.Cause(ctx))
}

// costs are the processes' CPU seconds so far, and their peaks of memory.
func (r *run) costs() (cpu map[string]float64, memory map[string]int64) {
	own, _ := usageOf(os.Getpid())
	cpu, memory = map[string]float64{"drill": own.cpuSeconds}, map[string]int64{"drill": own.peakBytes}
	for _, p := range r.processes {
		name, kind, u := "agents", "agent", p.usage()
		if p.party().IsReplica() {
			name, kind = p.spec.Name, "replica"
		}
		cpu[name], memory[kind] = cpu[name]+u.cpuSeconds, max(memory[kind], u.peakBytes)
	}
	return cpu, memory
}

// summarise adds to the report what the intervals cost, without the start-up.
func (r *run) summarise(startUp map[string]float64) error {
	cpu, memory := r.costs()
	for name, seconds := range cpu {
		cpu[name] = math.Round((seconds-startUp[name])*100) / 100
	}
	return errors.Join(r.results.WritePool(r.pool().Marshal()), r.results.Revise(func(report *workload.Report) {
		report.CPUSeconds, report.PeakMemoryBytes, report.Crashes = cpu, memory, r.crashed
	}))
}
