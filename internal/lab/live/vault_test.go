package live

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

// A desk keeps changing its region's plans for a few distant intervals, and records each answer.
type desk struct {
	mu        sync.Mutex // held during each request
	region    *grid.Region
	sent      int
	confirmed atomic.Int64
	// mayHold has, for each interval, the last load that got 204 and all that have been sent since. 0 stands for none.
	mayHold [plans][]float64
}

const (
	plans     = 40
	firstPlan = 100_000
	patience  = time.Minute
)

// A trial is a pool on a timetable whose desks all write while it is harmed. Region 1 takes the agents' share of that.
type trial struct {
	*Pool
	t     *testing.T
	desks []*desk
	away  []pool.Party // agents that are down until the others have been restored
}

var victim = pool.Agent(1)

func (p *trial) check(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

// A trial's intervals follow one another throughout, or only its first falls within it.
const (
	brisk = 3 * time.Second
	once  = time.Hour
)

func newTrial(t *testing.T, binary string, replicas int, period time.Duration) *trial {
	p := &trial{t: t}
	w, err := synth.Generate(synth.Options{Buses: 70, Regions: 7, Intervals: 1, Seed: 1})
	p.check(err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	p.Pool = New(Options{Binary: binary, Dir: t.TempDir(), Regions: w.Base(), Replicas: replicas, AgentsPerProcess: 1,
		Settings: pool.Settings{StartMs: time.Now().UnixMilli(), PeriodMs: period.Milliseconds(), DeadlineMs: period.Milliseconds(), MaxAbsent: 2}})
	t.Cleanup(func() {
		if p.Close(); t.Failed() {
			logs, _ := filepath.Glob(filepath.Join(p.Dir, "logs", "*"))
			last, _ := exec.Command("tail", logs...).Output()
			t.Logf("%s", last)
		}
	})
	p.check(p.Launch(ctx))
	var writing sync.WaitGroup
	t.Cleanup(writing.Wait)
	for _, r := range p.Regions {
		d := &desk{region: r}
		for i := range d.mayHold {
			d.mayHold[i] = []float64{0}
		}
		p.desks = append(p.desks, d)
		writing.Go(func() {
			for sleep.For(t.Context(), 50*time.Millisecond) {
				p.write(d)
			}
		})
	}
	p.goesOn()
	return p
}

func (p *trial) write(d *desk) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ctx, cancel := context.WithTimeout(p.t.Context(), 5*time.Second)
	defer cancel()
	d.sent++
	plan, load := d.sent%plans, grid.Load{Bus: d.region.Buses[0].ID, MW: float64(d.sent) / 64}
	if p.Operator(d.region.ID).PutInputs(ctx, firstPlan+uint64(plan), grid.Inputs{Loads: []grid.Load{load}}) == nil {
		d.mayHold[plan] = nil
		d.confirmed.Add(1)
	}
	d.mayHold[plan] = append(d.mayHold[plan], load.MW)
}

func (p *trial) until(what string, done func() bool) {
	p.t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			p.t.Fatalf("after %v, it is not yet so that %s", patience, what)
		}
	}
}

// goesOn waits until every desk has had two more writes confirmed, of which one was sent after the call.
func (p *trial) goesOn(but ...int) {
	p.t.Helper()
	var before []int64
	for _, d := range p.desks {
		before = append(before, d.confirmed.Load())
	}
	for i, d := range p.desks {
		p.until(fmt.Sprint("region ", d.region.ID, " can write"), func() bool {
			return d.confirmed.Load() >= before[i]+2 || slices.Contains(but, d.region.ID) || slices.Contains(p.away, pool.Agent(d.region.ID))
		})
	}
}

// unchanged stops a desk, so that no later write can hide a loss. It then does some harm, and reads all the plans back.
func (p *trial) unchanged(d *desk, harm func()) {
	p.t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	harm()
	for plan, mayHold := range d.mayHold {
		p.until(fmt.Sprint("region ", d.region.ID, " answers"), func() bool {
			read, err := p.Operator(d.region.ID).Inputs(p.t.Context(), firstPlan+uint64(plan))
			if err != nil {
				return false
			}
			var loadMW float64
			if read.Given != nil {
				loadMW = read.Given.Loads[0].MW
			}
			if !slices.Contains(mayHold, loadMW) {
				p.t.Fatalf("region %d reads %v for plan %d, which may only be one of %v", d.region.ID, loadMW, plan, mayHold)
			}
			return true
		})
	}
}

func (p *trial) start(parties ...pool.Party) {
	p.t.Helper()
	for _, party := range parties {
		p.check(p.Start(party))
	}
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	defer cancel()
	for _, party := range parties {
		p.check(p.AwaitReady(ctx, party))
	}
}

func (p *trial) path(party pool.Party, name string) string {
	return filepath.Join(folder.Dir(p.Dir, party), name)
}

func (p *trial) wipe(party pool.Party) {
	p.Kill(party)
	p.check(os.RemoveAll(p.path(party, "data")))
	p.check(os.RemoveAll(p.path(party, "inputs")))
}

// snapshot copies a party's whole folder. goBack leaves the party stopped.
func (p *trial) snapshot(party pool.Party) (goBack func()) {
	dir, copied := p.path(party, ""), filepath.Join(p.t.TempDir(), "copy")
	p.Kill(party)
	p.check(exec.Command("cp", "-a", dir, copied).Run())
	p.start(party)
	return func() {
		p.Kill(party)
		p.check(os.RemoveAll(dir))
		p.check(os.Rename(copied, dir))
	}
}

func (p *trial) tieline(args ...string) string {
	p.t.Helper()
	out, err := exec.Command(p.Binary, args...).CombinedOutput()
	if err != nil {
		p.t.Fatalf("tieline %v: %v\n%s", args, err, out)
	}
	return string(out)
}

func (p *trial) replicas() (all []pool.Party) {
	for id := range p.Replicas {
		all = append(all, pool.Replica(id+1))
	}
	return all
}

// inForce is the interval of the dispatch in force at replica 1, or 0 if that does not say.
func (p *trial) inForce() uint64 { return p.status().InForce }

// amend makes an amendment with the consent of all but the victim, and restarts replica 1 with it.
func (p *trial) amend(change ...string) {
	p.t.Helper()
	before := p.inForce()
	p.until("a dispatch is saved under this roster", func() bool { return p.inForce() > before+1 })
	dir, poolFile := p.t.TempDir(), filepath.Join(p.Dir, folder.PoolFile)
	draft := filepath.Join(dir, "draft")
	p.tieline(append([]string{"pool", "propose", poolFile, "--reason", "a test", "--out", draft}, change...)...)
	a, err := folder.ReadAmendment(draft)
	p.check(err)
	args := []string{"pool", "amend", "--offline", poolFile, draft}
	for _, r := range p.Regions[1:] {
		args = append(args, filepath.Join(dir, fmt.Sprint(r.ID)))
		p.tieline("pool", "consent", p.path(pool.Agent(r.ID), ""), draft, "--digest", a.Digest().String(), "--out", args[len(args)-1])
	}
	p.tieline(args...)
	p.Kill(pool.Replica(1))
	p.start(pool.Replica(1))
}

func (p *trial) rotate(party pool.Party, flags ...string) (change []string) {
	p.tieline(append([]string{"pool", "rotate", p.path(party, "")}, flags...)...)
	return []string{"--enrol", p.path(party, folder.EnrolmentFile)}
}

// losesItsDisk kills the victim in the middle of whatever it is doing.
func (p *trial) losesItsDisk() {
	p.t.Helper()
	p.wipe(victim)
	var began time.Time
	p.unchanged(p.desks[0], func() {
		began = time.Now()
		p.start(victim)
	})
	p.t.Logf("the region is back %v after starting on an empty disk", time.Since(began).Round(time.Millisecond))
}

var harms = map[string]func(p *trial){
	"empty and old disks": func(p *trial) {
		goBack := p.snapshot(victim)
		p.goesOn()
		p.losesItsDisk()
		for _, r := range p.replicas()[:p.Replicas/2] {
			p.Kill(r)
		}
		p.goesOn()
		goBack()
		p.unchanged(p.desks[0], func() { p.start(victim) })
	},
	// Of the majority that stored the last writes, all but one go back to a snapshot, and that one is away.
	"replicas on snapshots": func(p *trial) {
		all, faulty := p.replicas(), p.Replicas/2
		goBack := []func(){p.snapshot(victim)}
		for _, r := range all[:faulty] {
			goBack = append(goBack, p.snapshot(r))
		}
		for _, r := range all[faulty+1:] {
			p.Kill(r)
		}
		p.goesOn()
		p.unchanged(p.desks[0], func() {
			p.Kill(all[faulty])
			for _, back := range goBack {
				back()
			}
			for _, party := range slices.Concat(all[:faulty], all[faulty+1:], []pool.Party{victim}) {
				p.check(p.Start(party))
			}
			ctx, cancel := context.WithTimeout(p.t.Context(), 5*time.Second)
			defer cancel()
			if p.AwaitReady(ctx, victim) == nil {
				p.t.Error("the agent is ready, though the only replica with its last writes is away")
			}
			p.start(all[faulty], victim)
		})
	},
	"every replica's disk in turn": func(p *trial) {
		p.wipe(victim)
		p.unchanged(p.desks[0], func() {
			for _, r := range p.replicas() {
				p.wipe(r)
				p.start(r)
			}
			p.start(victim)
		})
	},
	"new keys and members with a replica away": func(p *trial) {
		p.Kill(pool.Replica(3))
		p.amend(slices.Concat(p.rotate(victim), p.rotate(pool.Replica(2)))...)
		p.goesOn()
		p.losesItsDisk()
		p.unchanged(p.desks[0], func() {
			p.Kill(victim)
			newest := regexp.MustCompile(`(\S+) +yes`).FindStringSubmatch(p.tieline("vault", p.path(victim, "")))[1]
			p.wipe(victim)
			p.amend("--remove", victim.String())
			p.goesOn(victim.ID)
			p.amend(p.rotate(victim, "--vault-from", newest)...)
			p.start(victim)
		})
		p.start(pool.Replica(3))
		p.Kill(pool.Replica(2))
	},
}

// These lose every replica's disk. A dispatch that was saved after the backups would be lost for good, and the pool
// would stay down. So here they are played between two intervals, and in restored_test.go among refused ones.
var disasters = map[string]func(p *trial){
	"backups of the replicas": func(p *trial) {
		p.wipe(victim)
		p.restores(append(p.replicas(), victim), p.replicas()...)
	},
	"a backup of the agent, and older ones of the replicas": func(p *trial) {
		for _, r := range p.replicas() {
			p.tieline("backup", p.path(r, ""), p.path(r, "backup"))
		}
		p.goesOn()
		p.restores(append(p.replicas(), victim), victim)
	},
	"a second backup of an agent that has just lost its disk": func(p *trial) {
		for _, r := range p.replicas() {
			p.tieline("backup", p.path(r, ""), p.path(r, "backup"))
		}
		p.goesOn()
		p.Kill(victim)
		backUp := []string{"backup", p.path(victim, ""), p.path(victim, "backup")}
		p.tieline(backUp...)
		for _, party := range append(p.replicas(), victim) {
			p.wipe(party)
		}
		p.check(p.Start(victim))
		p.until("the empty disk is backed up", func() bool { return exec.Command(p.Binary, backUp...).Run() == nil })
		p.restores(append(p.replicas(), victim))
	},
}

// restores backs up some parties while they run. The lost then lose their disks, and start from any backup that they have.
func (p *trial) restores(lost []pool.Party, backedUp ...pool.Party) {
	p.unchanged(p.desks[0], func() {
		for _, party := range backedUp {
			p.tieline("backup", p.path(party, ""), p.path(party, "backup"))
		}
		for _, party := range lost {
			p.wipe(party)
			if _, err := os.Stat(p.path(party, "backup")); err == nil {
				p.tieline("restore", p.path(party, ""), p.path(party, "backup"))
			}
		}
		for _, party := range slices.Concat(lost, p.away) {
			p.check(p.Start(party))
		}
		p.away = nil
	})
}

func (p *trial) outlasts(harm func(*trial)) {
	harm(p)
	p.goesOn()
	p.losesItsDisk()
	for _, d := range p.desks {
		p.unchanged(d, func() {})
	}
}

func TestNoWriteThatGot204IsLost(t *testing.T) {
	longtest.Only(t)
	binary := childtest.Build(t)
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			for name, harm := range harms {
				t.Run(name, func(t *testing.T) { newTrial(t, binary, replicas, brisk).outlasts(harm) })
			}
			for name, harm := range disasters {
				t.Run(name, func(t *testing.T) {
					p := newTrial(t, binary, replicas, once)
					p.until("the first dispatch is saved", func() bool { return p.inForce() == 1 })
					p.outlasts(harm)
				})
			}
		})
	}
}
