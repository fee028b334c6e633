package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
)

// demoLead is the time that a demo's processes have to start before interval 1.
const demoLead = 3 * time.Second

// A Demo runs a workload's grid on the wall clock, as a production pool does,
// and starts its inputs over when they run out. It plays the scenario's lies.
type Demo struct {
	Options
	Name      string
	Period    time.Duration // from one opening to the next, and the deadline
	Intervals int           // how many to run; 0 is until the context ends

	// Ready gets the pool, and the address of each region's own console, token and all.
	Ready      func(p *pool.Pool, consoleOf func(region int) string) error
	Committed  func(interval int, outcome *client.Outcome, rounds int, elapsed time.Duration)
	Caught     func(Story)
	Readmitted func(party pool.Party, version int)
}

// A Story tells of a lie, and what the pool did about it.
type Story struct {
	Liar                           pool.Party
	Victims                        []int // regions
	Interval, Round, DetectedRound int
	ProofFile                      string
	// ToProof and ToRecovery run from the lie until an honest party sent out
	// the proof, and until an honest leader began a round.
	ToProof, ToRecovery time.Duration
}

type demoRun struct {
	*cluster
	demo    *Demo
	results *workload.ResultFolder
}

// Run runs the demo. The end of ctx is no error.
func (d *Demo) Run(ctx context.Context, w *workload.Workload) error {
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := &demoRun{cluster: &cluster{options: d.Options, workload: w, scenario: w.Scenario, fail: fail}, demo: d}
	defer r.stop()
	if err := r.run(running); ctx.Err() == nil {
		return err
	}
	return nil
}

func (r *demoRun) run(ctx context.Context) (err error) {
	if err := checkPlayable(r.scenario); err != nil {
		return err
	}
	if r.results, err = workload.NewResultFolder(r.options.Out); err != nil {
		return err
	}
	periodMs := r.demo.Period.Milliseconds()
	settings := pool.Settings{StartMs: time.Now().Add(demoLead).UnixMilli(), PeriodMs: periodMs, DeadlineMs: periodMs, Market: r.workload.Market}
	if err := r.start(ctx, r.demo.Name, r.workload.Base(), settings); err != nil {
		return err
	}
	if err := r.results.WritePool(r.pool().Marshal()); err != nil {
		return err
	}
	err = r.demo.Ready(r.pool(), r.consoleOf)
	for n := 1; err == nil && (r.demo.Intervals == 0 || n <= r.demo.Intervals); n++ {
		err = r.play(ctx, n)
	}
	return err
}

func (r *demoRun) consoleOf(region int) string {
	host := r.hosts[pool.Agent(region)]
	i := slices.IndexFunc(host.parties, func(p *folder.Party) bool { return p.Config.Party.ID == region })
	return fmt.Sprintf("http://operator:%s@%s/console/%d/#/region", host.parties[i].Token, strings.TrimPrefix(host.url, "http://"), region)
}

func (r *demoRun) play(ctx context.Context, n int) error {
	opening := r.roster().Settings.Opening(uint64(n))
	open, committed := context.WithCancel(ctx)
	var telling sync.WaitGroup
	r.stage.open(n)
	if time.Until(opening) > 0 {
		r.feed(open, &telling, n, r.inputs(n))
	}
	// This interval may not be committed until the next has opened, which would then
	// run on stale inputs. So those are given now too.
	next := max(n, int(r.roster().Settings.IntervalAt(time.Now()))) + 1
	r.feed(open, &telling, next, r.inputs(next))
	outcome, err := r.client.AwaitCommitted(open, uint64(n))
	elapsed := time.Since(opening)
	committed()
	telling.Wait()
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	r.demo.Committed(n, outcome, r.stage.rounds(n), elapsed)
	r.stage.close(n, outcome.Saved)
	if outcome.Saved {
		// Only the newest is kept, since a demo may be left running for days.
		if err := os.WriteFile(filepath.Join(r.options.Out, "dispatch.json"), outcome.Raw, 0o666); err != nil {
			return err
		}
	}
	return errors.Join(append(r.crashes(), r.readmitLiars(ctx, n))...)
}

// inputs restates every load and offer, so that any interval may follow any other.
func (r *demoRun) inputs(n int) map[int]grid.Inputs {
	all := map[int]grid.Inputs{}
	for _, region := range r.workload.Regions((n-1)%r.scenario.Intervals + 1) {
		var restated schedule.Schedule // which leaves out the units that are out of service
		restated.Add(1, region.Restated())
		all[region.ID] = restated.Inputs(region, 1)
	}
	return all
}

func (r *demoRun) readmitLiars(ctx context.Context, n int) error {
	for _, p := range r.proofs(ctx, n) {
		liar, barred, err := r.convict(p)
		if err != nil {
			return err
		} else if !barred {
			continue
		}
		file, err := r.results.WriteProof(int(p.Interval), int(p.Round), p.Party, p.Raw)
		if err != nil {
			return err
		}
		r.demo.Caught(r.stage.story(liar, p, filepath.Join(r.options.Out, file)))
		restarted, err := r.readmit(ctx, []pool.Party{liar})
		if err := errors.Join(err, r.results.WritePool(r.pool().Marshal())); err != nil {
			return err
		}
		r.awaitRestart(ctx, restarted)
		r.demo.Readmitted(liar, r.roster().Version)
	}
	return nil
}

func (s *stage) story(liar pool.Party, p *client.Proof, file string) Story {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen := s.sight(p.Interval)
	story := Story{Liar: liar, Interval: int(p.Interval), Round: int(p.Round), DetectedRound: int(seen.proofs[liar].round), ProofFile: file}
	for _, f := range s.faults {
		if f.Interval == story.Interval && slices.Contains(f.targets, liar) {
			story.Victims, story.ToProof, story.ToRecovery = f.Agents, max(0, seen.proofs[liar].at.Sub(f.began)), max(0, seen.resumed.Sub(f.began))
		}
	}
	return story
}
