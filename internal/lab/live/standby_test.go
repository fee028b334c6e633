package live

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A centre is where a copy of an agent can run: its folder, and the address of its API.
type centre struct {
	dir, api string
	process  *launch.Process
}

// centres returns where an agent runs, and where its standby does, once that votes.
func (p *trial) centres(party pool.Party) (first, backup *centre) {
	ports, err := launch.FreePorts(1)
	p.check(err)
	p.t.Cleanup(ports.Release)
	first = &centre{folder.Dir(p.Dir, party), strings.TrimPrefix(p.hosts[party].url, "http://"), p.Process(party)}
	backup = &centre{dir: filepath.Join(p.t.TempDir(), "standby"), api: ports.Addresses[0]}
	p.t.Cleanup(first.process.Kill)
	p.tieline("standby", first.dir, backup.dir)
	p.run(party, backup)

	dir, poolFile := p.t.TempDir(), filepath.Join(p.Dir, folder.PoolFile)
	draft, token := filepath.Join(dir, "draft"), filepath.Join(dir, "tokens")
	var tokens []byte
	for _, r := range p.replicas() {
		tokens = fmt.Appendln(tokens, p.hosts[r].url, p.hosts[r].tokens[r])
	}
	p.check(os.WriteFile(token, tokens, 0o600))
	p.tieline("pool", "propose", poolFile, "--enrol", p.path(party, folder.EnrolmentFile), "--reason", "a standby", "--out", draft)
	a, err := folder.ReadAmendment(draft)
	p.check(err)
	amend := []string{"pool", "amend", "--token-file", token, poolFile, draft}
	for _, r := range p.Regions {
		consent := filepath.Join(dir, fmt.Sprint(r.ID))
		p.tieline("pool", "consent", p.path(pool.Agent(r.ID), ""), draft, "--digest", a.Digest().String(), "--out", consent)
		amend = append(amend, consent)
	}
	p.tieline(amend...)
	p.awaitCopy(party, backup)
	return first, backup
}

// run starts the agent of a centre.
func (p *trial) run(party pool.Party, c *centre) {
	spec := p.hosts[party].spec
	spec.Args = []string{"agent", c.dir, "--api", c.api}
	var err error
	c.process, err = launch.Start(spec)
	p.check(err)
	p.t.Cleanup(c.process.Kill)
}

func (p *trial) awaitCopy(party pool.Party, c *centre) {
	client := operator.Client{URL: "http://" + c.api, Region: party.ID, HTTP: p.http}
	p.until(c.dir+" is ready", func() bool { return client.Ready(p.t.Context()) == nil })
}

// turnTo has the agent's desk write to a centre. The caller must hold the desk's lock.
func (p *trial) turnTo(party pool.Party, c *centre) { p.hosts[party].url = "http://" + c.api }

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

// move has a region's other copy speak, with every write that got 204.
func (p *trial) move(to *centre, cause func()) {
	p.unchanged(p.desks[0], func() {
		cause()
		p.turnTo(victim, to)
	})
	p.isDispatched(victim)
	p.goesOn()
}

var moves = map[string]func(*trial){
	"there and back": func(p *trial) {
		first, backup := p.centres(victim)
		p.move(backup, func() { p.freeze(first) })
		p.thaw(first)
		p.move(first, func() { p.tieline("handover", first.dir) })
		p.move(backup, func() { p.tieline("handover", backup.dir) })
		p.move(first, backup.process.Kill)
	},
	"with a replica's site": func(p *trial) {
		first, backup := p.centres(victim)
		p.move(backup, func() {
			first.process.Kill()
			p.Kill(pool.Replica(1))
		})
		p.run(victim, first)
		p.awaitCopy(victim, first)
		p.move(first, backup.process.Kill)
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
