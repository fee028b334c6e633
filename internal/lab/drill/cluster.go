package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/drill/proxy"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

const (
	logsDir   = "logs"
	stopGrace = 3 * time.Second
)

// A cluster is a whole pool on this machine, behind the drill's network.
type cluster struct {
	options  Options
	workload *workload.Workload
	scenario workload.Scenario
	record   *recorder
	fail     context.CancelCauseFunc // gives up the run
	dir      string                  // the pool's folder

	membership atomic.Pointer[membership]
	ports      []*launch.Ports
	processes  []*process // the replicas first
	hosts      map[pool.Party]*process
	proxy      *proxy.Proxy
	relays     []*proxy.Relay
	tapped     int // how many agents' links go through proxy, and not a relay
	http       *http.Client
	client     *client.Client
	stage      *stage
	resting    atomic.Bool // the next interval waits for the clock

	warnings sync.Mutex
}

// A membership is the pool and its private keys, as of the last readmission.
type membership struct {
	pool *pool.Pool
	keys map[pool.Party]pool.Keyring
}

func (c *cluster) pool() *pool.Pool      { return c.membership.Load().pool }
func (c *cluster) roster() *pool.Roster  { return c.pool().Current() }
func (c *cluster) replicas() []*process  { return c.processes[:c.scenario.Replicas] }
func (c *cluster) linkKeys() *proxy.Keys { return proxy.NewKeys(c.roster(), c.membership.Load().keys) }

func (c *cluster) warn(err error) {
	c.warnings.Lock()
	defer c.warnings.Unlock()
	fmt.Fprintln(c.options.Progress, "warning:", err)
}

// start founds the pool, starts all its processes, and waits until they are
// ready. Whether or not it succeeds, the caller must call stop.
func (c *cluster) start(ctx context.Context, name string, regions []*grid.Region, settings pool.Settings) error {
	settings.Quorum, settings.MaxAbsent = c.scenario.Quorum, len(regions) // as many as the quorum can spare
	settings.BeginTogether = !c.scenario.Undispatched
	config, err := c.found(name, regions, settings)
	if err != nil {
		return err
	}
	c.stage = newStage(c)
	config.Tap = c.stage.tap
	if c.record != nil && !c.options.Sparse {
		config.Ended = c.record.frame
	}
	if err := errors.Join(c.startNetwork(config), c.connectClient(), c.stage.copyDisks(0)); err != nil {
		return err
	}
	for _, p := range c.processes {
		if err := p.start(); err != nil {
			return err
		}
	}
	return c.awaitStart(ctx)
}

// found makes the pool's folder, in which every replica's address is the proxy's.
func (c *cluster) found(name string, regions []*grid.Region, settings pool.Settings) (config proxy.Config, err error) {
	var ids []int
	for _, r := range regions {
		ids = append(ids, r.ID)
	}
	replicas, groups := c.scenario.Replicas, launch.Groups(ids, c.scenario.AgentsPerProcess, c.loners()...)
	ports, err := launch.FreePorts(3*replicas + 2*len(groups))
	if err != nil {
		return config, err
	}
	c.ports = append(c.ports, ports)
	at := ports.Addresses
	config = proxy.Config{Fronts: at[:replicas], Backends: at[replicas : 2*replicas], Network: c.scenario.Network, Seed: c.scenario.Seed, Agents: len(regions)}
	apis, groupOf := at[2*replicas:], map[int]int{}
	for i, group := range groups {
		for _, region := range group {
			groupOf[region] = i
		}
	}
	var standbyAPI func(int) string
	if c.options.Standbys {
		standbyAPI = func(region int) string { return apis[replicas+len(groups)+groupOf[region]] }
	}
	if c.dir, err = os.MkdirTemp(c.options.Out, "cluster-"); err != nil {
		return config, err
	}
	config.WiresFile = filepath.Join(c.dir, "wires")
	// An agent that is told nothing would take its line for the slowest that a pool allows for.
	const uncappedMbitS = 10_000
	agentMbitS := cmp.Or(c.scenario.Network.AgentMbitS, uncappedMbitS)
	p, err := folder.Init(c.dir, folder.InitOptions{
		TiesOpen: c.scenario.Undispatched, // as WORKLOADS.md has such a region
		Name:     name, Regions: regions, Replicas: replicas, Settings: settings, ReplicaMbitS: c.scenario.Network.ReplicaMbitS, AgentMbitS: agentMbitS,
		Addresses: func(n int) (listen, public, api string) { return config.Backends[n-1], config.Fronts[n-1], apis[n-1] },
		AgentAPI:  func(region int) string { return apis[replicas+groupOf[region]] }, StandbyAPI: standbyAPI,
		BidSettings: folder.BidSettings{SharePlans: settings.Outlook > 0, ShareOffers: settings.Outlook > 0},
	})
	if err != nil {
		return config, err
	}
	return config, c.plan(p)
}

// plan lays out the processes, and takes every party's keys.
func (c *cluster) plan(founded *pool.Pool) error {
	m := &membership{founded, map[pool.Party]pool.Keyring{}}
	c.hosts = map[pool.Party]*process{}
	level := "info"
	if c.options.Record && !c.options.Quiet {
		level = "debug"
	}
	for _, spec := range launch.Plan(c.dir, founded.Current(), c.scenario.AgentsPerProcess, c.loners()...) {
		p := &process{record: c.record, restarted: make(chan struct{})}
		for _, dir := range spec.Args[1:] {
			party, err := folder.Open(dir)
			if err != nil {
				return err
			}
			p.parties, c.hosts[party.Copy()], m.keys[party.Config.Party] = append(p.parties, party), p, party.Keys
		}
		spec.Binary, spec.Log = c.options.Binary, filepath.Join(c.options.Out, logsDir, spec.Name+".log")
		spec.PipeLog = c.mayFillDisk(p.party())
		spec.Args = append(spec.Args, "--log-format", "json", "--log-level", level)
		if c.options.Trace {
			spec.Args = append(spec.Args, "--trace", c.options.traceDir())
		}
		if err := os.Remove(spec.Log); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		p.spec, p.url = spec, "http://"+p.parties[0].Config.API
		c.processes = append(c.processes, p)
	}
	c.membership.Store(m)
	return nil
}

func (c *cluster) connectClient() (err error) {
	c.http = &http.Client{Transport: gate{c, &http.Transport{MaxIdleConnsPerHost: max(16, c.scenario.AgentsPerProcess), DisableCompression: true}}}
	config := client.Config{Pool: c.pool().Marshal(), Fingerprint: c.pool().Fingerprint().String(), HTTPClient: c.http, Tokens: map[string]string{}}
	for _, p := range c.replicas() {
		config.URLs, config.Tokens[p.url] = append(config.URLs, p.url), p.parties[0].Token
	}
	c.client, err = client.New(config)
	return err
}

// stop ends every process, and removes the pool's folder unless it is to be kept.
func (c *cluster) stop() {
	if c.stage != nil {
		c.stage.finish()
	}
	var children []*launch.Process
	for _, p := range c.processes {
		children = append(children, p.child)
	}
	// Agents first, or they would fill their logs with the loss of the replicas.
	replicas := min(c.scenario.Replicas, len(children))
	launch.StopAll(stopGrace, children[replicas:]...)
	launch.StopAll(stopGrace, children[:replicas]...)
	for _, relay := range c.relays {
		relay.Close()
	}
	if c.proxy != nil {
		c.proxy.Close()
	}
	if c.http != nil {
		c.http.Transport.(gate).next.(*http.Transport).CloseIdleConnections()
	}
	for _, ports := range c.ports {
		ports.Release()
	}
	if c.dir != "" && !c.options.Keep {
		if err := os.RemoveAll(c.dir); err != nil {
			c.warn(err)
		}
	}
}
