package drill

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tieline.dev/tieline/internal/lab/drill/proxy"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

// spareFiles are the open files that a proxy's process leaves for other uses.
const spareFiles = 512

// agentsPerProxy bounds those whose links one process carries. The replicas' links to each other would
// wait for its threads behind thousands of others, as they do on no real network, and a leader would seem silent.
const agentsPerProxy = 500

// startNetwork starts the drill's own proxy, which has the tap, and relays for
// the agents whose links would be too many for one process.
func (c *cluster) startNetwork(config proxy.Config) (err error) {
	if c.proxy, err = proxy.Start(config, c.linkKeys()); err != nil {
		return err
	}
	budget := c.openFiles() - spareFiles
	// A link is two files, and a third while it is being replaced.
	perAgent := 2*c.scenario.Replicas + 1
	agents := c.processes[c.scenario.Replicas:]
	// Feeding inputs takes a file for each agent, and watching a process three.
	room := (budget - c.copies() - 3*len(agents)) / perAgent

	// Attackers need the tap, so the agents that they deal with come first.
	waiting := slices.SortedStableFunc(slices.Values(agents), func(p, q *process) int { return cmp.Compare(c.attacked(q), c.attacked(p)) })
	firstSpared := slices.IndexFunc(waiting, func(p *process) bool { return c.attacked(p) == 0 })
	own := fitting(waiting, room)
	if firstSpared >= 0 {
		own = min(own, max(firstSpared, fitting(waiting, agentsPerProxy)))
	}
	waiting = waiting[own:]
	if len(waiting) > 0 && c.attacked(waiting[0]) > 0 {
		return errors.New("the limit on open files leaves some agents out of the attackers' reach: raise it with ulimit -n")
	}
	c.tapped = len(c.roster().Agents)
	for _, p := range waiting {
		if !p.party().IsStandby() {
			c.tapped -= len(p.parties)
		}
	}
	for len(waiting) > 0 {
		n := max(1, fitting(waiting, min(budget/perAgent, agentsPerProxy)))
		if err := c.startRelay(config, waiting[:n]); err != nil {
			return err
		}
		waiting = waiting[n:]
	}
	return nil
}

func (c *cluster) openFiles() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // failing that, the usual one
	return cmp.Or(c.options.openFiles, int(min(limit.Cur, 1<<20)))
}

// fitting is how many processes, from the first on, fit in room for this many agents.
func fitting(processes []*process, agents int) int {
	for i, p := range processes {
		if agents -= len(p.parties); agents < 0 {
			return i
		}
	}
	return len(processes)
}

// attacked counts the dishonest faults that involve a process's agents.
func (c *cluster) attacked(p *process) (faults int) {
	for _, f := range c.scenario.Faults {
		named := slices.ContainsFunc(f.Agents, func(region int) bool { return c.hosts[pool.Agent(region)] == p })
		if f.Kind == workload.Skew || f.Kind == workload.Desert || f.Kind == workload.Usurp || named && (needsAttacker(f.Kind) || f.Kind == workload.Tamper) {
			faults++
		}
	}
	return faults
}

func (c *cluster) startRelay(config proxy.Config, processes []*process) error {
	ports, err := launch.FreePorts(c.scenario.Replicas)
	if err != nil {
		return err
	}
	c.ports, config.Fronts = append(c.ports, ports), ports.Addresses
	var parties []pool.Party
	fronts := map[int]string{}
	for i, address := range config.Fronts {
		parties, fronts[i+1] = append(parties, pool.Replica(i+1)), address
	}
	for _, p := range processes {
		for _, party := range p.parties {
			parties, party.Config.Replicas = append(parties, party.Config.Party), fronts
			if err := party.SaveConfig(); err != nil {
				return err
			}
		}
	}
	name := fmt.Sprint("relay-", len(c.relays)+1)
	spec := launch.Spec{Name: name, Binary: c.options.Binary, Log: filepath.Join(c.options.Out, logsDir, name+".log")}
	relay, err := proxy.StartRelay(spec, config, c.dir, parties)
	if err == nil {
		c.relays = append(c.relays, relay)
	}
	return err
}

// setConditions puts the network's faults in force, unless they are nil, and
// returns the traffic so far.
func (c *cluster) setConditions(conditions *proxy.Conditions) proxy.Traffic {
	if conditions != nil {
		c.proxy.Set(conditions)
	}
	sum := c.proxy.Traffic()
	for _, relay := range c.relays {
		t, err := relay.Set(conditions)
		if err != nil {
			c.fail(err)
		}
		sum = proxy.Traffic{Messages: sum.Messages + t.Messages, Bytes: sum.Bytes + t.Bytes, Links: sum.Links + t.Links}
	}
	return sum
}

func (c *cluster) traffic() proxy.Traffic { return c.setConditions(nil) }

// reachable reports whether a party is running and not cut off.
func (c *cluster) reachable(party pool.Party) bool {
	return c.hosts[party].running() && !c.proxy.Conditions().Cut[party]
}

// A gate puts a replica's faults between it and the clients of its API: nothing
// passes while it is cut off, and its answers are late while it is slow.
type gate struct {
	*cluster
	next http.RoundTripper
}

func (g gate) RoundTrip(request *http.Request) (*http.Response, error) {
	i := slices.IndexFunc(g.replicas(), func(p *process) bool { return p.url == "http://"+request.URL.Host })
	if i < 0 {
		return g.next.RoundTrip(request)
	}
	replica := pool.Replica(i + 1)
	if err := g.pass(request, replica, false); err != nil {
		return nil, err
	}
	response, err := g.next.RoundTrip(request)
	if held := g.pass(request, replica, true); held != nil && err == nil {
		response.Body.Close()
		return nil, held
	}
	return response, err
}

// pass holds up a request, or its answer, for as long as the faults say.
func (g gate) pass(request *http.Request, replica pool.Party, answer bool) error {
	for since := time.Now(); ; {
		c := g.proxy.Conditions()
		if !c.Cut[replica] && (!answer || time.Since(since) >= c.Late[replica]) {
			return nil
		}
		if !sleep.For(request.Context(), 2*time.Millisecond) {
			return request.Context().Err()
		}
	}
}
