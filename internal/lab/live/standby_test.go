package live

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A centre is where a copy of an agent can run: its folder, and the address of its API.
type centre struct {
	dir, api string
	process  *launch.Process
}

func (p *trial) command(args ...string) (string, error) {
	out, err := exec.CommandContext(p.t.Context(), p.Binary, args...).CombinedOutput()
	return string(out), err
}

func (p *trial) fails(says string, args ...string) {
	p.t.Helper()
	if out, err := p.command(args...); err == nil || !strings.Contains(out, says) {
		p.t.Fatalf("%v gives %v, and not %q:\n%s", args, err, says, out)
	}
}

// centres returns where an agent runs, and a new standby for it.
func (p *trial) centres(party pool.Party) (first, backup *centre) {
	ports, err := launch.FreePorts(1)
	p.check(err)
	p.t.Cleanup(ports.Release)
	first = &centre{folder.Dir(p.Dir, party), strings.TrimPrefix(p.hosts[party].url, "http://"), p.Process(party)}
	backup = &centre{dir: filepath.Join(p.t.TempDir(), "standby"), api: ports.Addresses[0]}
	_, err = p.command("standby", first.dir, backup.dir)
	p.check(err)
	return first, backup
}

// takeOver starts the command at a centre, and turns the agent's desk to that. The caller must hold the desk's lock.
func (p *trial) takeOver(party pool.Party, c *centre, flags ...string) {
	h := p.hosts[party]
	h.spec.Args, h.url, h.process = append([]string{"takeover", c.dir, "--api", c.api}, flags...), "http://"+c.api, nil
	p.check(p.Start(party))
	c.process = h.process
	p.t.Cleanup(c.process.Kill)
}

func (p *trial) ready(party pool.Party) bool {
	_, err := p.Get(p.t.Context(), party, "/readyz")
	return err == nil
}

func (p *trial) committed(party pool.Party) uint64 {
	var d struct{ Latest struct{ Interval uint64 } }
	body, err := p.Get(p.t.Context(), party, fmt.Sprintf("/v1/regions/%d/dispatch", party.ID))
	p.check(err)
	p.check(json.Unmarshal(body, &d))
	return d.Latest.Interval
}

func (p *trial) isDispatched(party pool.Party) {
	from := p.committed(party)
	p.until("the region is dispatched", func() bool {
		d, err := p.Operator(party.ID).Dispatch(p.t.Context())
		return err == nil && d.InForce != nil && d.InForce.Covered > from
	})
}

func (p *trial) stopsForGood(c *centre) {
	p.t.Helper()
	p.until("the old copy has stopped", func() bool {
		select {
		case <-c.process.Done():
			return true
		default:
			return false
		}
	})
	p.fails("is a standby", "agent", c.dir, "--api", c.api)
}

// A frozen process stands for a machine that is cut off: its links stay open, and it comes back with all that it knew.
// Its threads run on until one of them has taken the signal, and that one may be in a sync.
func (p *trial) freeze(c *centre) {
	p.check(c.process.Signal(syscall.SIGSTOP))
	var status syscall.WaitStatus
	_, err := syscall.Wait4(c.process.PID(), &status, syscall.WUNTRACED, nil)
	if p.check(err); status.Exited() || status.Signaled() {
		p.t.Fatalf("a process ended instead of freezing: %v", status)
	}
}

func (p *trial) thaw(c *centre) { p.check(c.process.Signal(syscall.SIGCONT)) }

var moves = map[string]func(*trial){
	"there and back": func(p *trial) {
		first, backup := p.centres(victim)
		p.fails("is a standby", "agent", backup.dir, "--api", backup.api)
		p.fails("another copy of the agent is running", "takeover", backup.dir, "--api", backup.api)
		move := func(to *centre, lose func()) {
			p.unchanged(p.desks[0], func() {
				lose()
				began := time.Now()
				p.takeOver(victim, to)
				p.until("the standby is ready", func() bool { return p.ready(victim) })
				p.t.Log("the move took", time.Since(began))
			})
			p.isDispatched(victim)
		}
		move(backup, func() { p.freeze(first) })
		p.thaw(first)
		p.stopsForGood(first)
		p.goesOn()
		move(first, backup.process.Kill)
		p.fails("a standby has taken over", "agent", backup.dir, "--api", backup.api)
		p.fails("is a standby", "pool", "rotate", backup.dir)
	},
	"with a replica's site": func(p *trial) {
		first, backup := p.centres(victim)
		p.unchanged(p.desks[0], func() {
			first.process.Kill()
			p.Kill(pool.Replica(1))
			began := time.Now()
			out, err := p.command("takeover", backup.dir, "--api", first.api, "--exit")
			if p.t.Log("the move took", time.Since(began)); err != nil {
				p.t.Fatal(out)
			}
			h := p.hosts[victim]
			h.spec.Args, h.process = []string{"agent", backup.dir, "--api", first.api}, nil
			p.start(victim)
		})
		p.isDispatched(victim)
	},
	// The far side has some replicas, two agents and the old copies of two more, of seven. Standbys would give this side a quorum.
	"two at once behind a partition": func(p *trial) {
		away, movers := []pool.Party{pool.Agent(6), pool.Agent(7)}, []pool.Party{pool.Agent(1), pool.Agent(2)}
		for id := 1; id <= p.Replicas/2; id++ {
			away = append(away, pool.Replica(id))
		}
		var olds []*centre
		for _, party := range away {
			p.freeze(&centre{process: p.Process(party)})
		}
		var backups []*centre
		for _, party := range movers {
			old, backup := p.centres(party)
			p.freeze(old)
			olds, backups = append(olds, old), append(backups, backup)
		}
		for i, party := range movers {
			p.desks[i].mu.Lock()
			p.takeOver(party, backups[i])
			p.desks[i].mu.Unlock()
		}
		p.until("both standbys run", func() bool {
			_, errFirst := p.Get(p.t.Context(), movers[0], "/livez")
			_, errSecond := p.Get(p.t.Context(), movers[1], "/livez")
			return errFirst == nil && errSecond == nil
		})
		before, err := p.Operator(3).Dispatch(p.t.Context())
		p.check(err)
		time.Sleep(2 * time.Duration(p.Settings.PeriodMs) * time.Millisecond)
		after, err := p.Operator(3).Dispatch(p.t.Context())
		if p.check(err); p.ready(movers[0]) || p.ready(movers[1]) || after.InForce.Interval != before.InForce.Interval {
			p.t.Fatalf("the standbys have given their side a quorum: %+v", after.Latest)
		}
		for _, party := range away {
			p.thaw(&centre{process: p.Process(party)})
		}
		for i, party := range movers {
			p.until("a standby is ready", func() bool { return p.ready(party) })
			p.thaw(olds[i])
			p.stopsForGood(olds[i])
			p.isDispatched(party)
		}
	},
}

func TestAnAgentMovesToItsStandbyWithEveryWriteThatGot204(t *testing.T) {
	longtest.Only(t)
	binary := childtest.Build(t)
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			for name, move := range moves {
				t.Run(name, func(t *testing.T) {
					p := newTrial(t, binary, replicas, brisk)
					p.isDispatched(victim)
					move(p)
					p.goesOn()
					for _, d := range p.desks {
						p.unchanged(d, func() {})
					}
				})
			}
		})
	}
}
