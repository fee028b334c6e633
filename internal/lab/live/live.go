// Package live runs a pool of real processes for a test or a benchmark that plays its operators by hand.
// A drill plays a whole scenario instead.
package live

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"tieline.dev/tieline/internal/lab/drill/proxy"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

// Options describe a pool.
type Options struct {
	Binary, Dir      string
	Regions          []*grid.Region
	Replicas         int
	AgentsPerProcess int
	Settings         pool.Settings
	// Network, unless it is zero, puts the drill's proxy on every link. No party's keys may then change.
	Network workload.Network
}

// A Pool is a whole-pool folder and its processes. One goroutine starts and stops those, and any may call their APIs.
type Pool struct {
	Options
	hosts map[pool.Party]*host
	ports *launch.Ports
	proxy *proxy.Proxy
	http  *http.Client
}

// A host is one process, which may serve several agents.
type host struct {
	spec    launch.Spec
	url     string
	tokens  map[pool.Party]string
	process *launch.Process // nil while it is down
}

// New returns a pool that has yet to be founded. The caller must call Close.
func New(o Options) *Pool {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4 * o.AgentsPerProcess}}
	return &Pool{Options: o, hosts: map[pool.Party]*host{}, http: client}
}

// Launch founds the pool, starts all its processes, and waits until they are ready.
func (p *Pool) Launch(ctx context.Context) error {
	founded, err := p.found()
	if err != nil {
		return err
	}
	for _, m := range founded.Members() {
		if err := p.Start(m.Party); err != nil {
			return err
		}
	}
	for _, m := range founded.Members() {
		if err := p.AwaitReady(ctx, m.Party); err != nil {
			return err
		}
	}
	return nil
}

func (p *Pool) found() (_ *pool.Roster, err error) {
	n := p.Replicas
	if p.ports, err = launch.FreePorts(3*n + len(p.Regions)/p.AgentsPerProcess + 1); err != nil {
		return nil, err
	}
	at, agentAPI := p.ports.Addresses, map[int]string{}
	network := proxy.Config{Fronts: at[:n], Backends: at[n : 2*n], Network: p.Network, Agents: len(p.Regions)}
	direct := p.Network == workload.Network{}
	if direct {
		network.Fronts = network.Backends
	}
	for i, r := range p.Regions {
		agentAPI[r.ID] = at[3*n+i/p.AgentsPerProcess]
	}
	founded, err := folder.Init(p.Dir, folder.InitOptions{
		Name: "live", Regions: p.Regions, Replicas: n, Settings: p.Settings,
		Addresses: func(id int) (listen, public, api string) {
			return network.Backends[id-1], network.Fronts[id-1], at[2*n+id-1]
		},
		AgentAPI: func(region int) string { return agentAPI[region] },
	})
	if err != nil {
		return nil, err
	}
	keys, err := p.plan(founded.Current())
	if err == nil && !direct {
		p.proxy, err = proxy.Start(network, proxy.NewKeys(founded.Current(), keys))
	}
	return founded.Current(), err
}

// plan lays out the processes, and returns every party's keys.
func (p *Pool) plan(r *pool.Roster) (map[pool.Party]pool.Keyring, error) {
	keys := map[pool.Party]pool.Keyring{}
	for _, spec := range launch.Plan(p.Dir, r, p.AgentsPerProcess) {
		spec.Binary = p.Binary
		h := &host{spec: spec, tokens: map[pool.Party]string{}}
		for _, dir := range spec.Args[1:] {
			party, err := folder.Open(dir)
			if err != nil {
				return nil, err
			}
			self := party.Config.Party
			h.url, h.tokens[self] = "http://"+party.Config.API, party.Token
			p.hosts[self], keys[self] = h, party.Keys
		}
	}
	return keys, os.MkdirAll(filepath.Join(p.Dir, "logs"), 0o755)
}

// Close kills every process.
func (p *Pool) Close() {
	for party := range p.hosts {
		p.Kill(party)
	}
	if p.proxy != nil {
		p.proxy.Close()
	}
	if p.ports != nil {
		p.ports.Release()
	}
	p.http.CloseIdleConnections()
}

// Process is that of a party, or nil while it is down.
func (p *Pool) Process(party pool.Party) *launch.Process { return p.hosts[party].process }

// Start starts a party's process, unless it runs.
func (p *Pool) Start(party pool.Party) (err error) {
	if h := p.hosts[party]; h.process == nil {
		h.process, err = launch.Start(h.spec)
	}
	return err
}

// Kill ends a party's process without warning.
func (p *Pool) Kill(party pool.Party) {
	if h := p.hosts[party]; h.process != nil {
		h.process.Kill()
		h.process = nil
	}
}

// Operator returns a client of a region's agent.
func (p *Pool) Operator(region int) *operator.Client {
	h := p.hosts[pool.Agent(region)]
	return &operator.Client{URL: h.url, Region: region, Token: h.tokens[pool.Agent(region)], HTTP: p.http}
}

// Get reads a path of a party's API. Any answer but 200 is an error.
func (p *Pool) Get(ctx context.Context, party pool.Party, path string) ([]byte, error) {
	h := p.hosts[party]
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, h.url+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+h.tokens[party])
	response, err := p.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s with %s: %s", party, path, response.Status, body)
	}
	return body, err
}

// AwaitReady waits for a party's /readyz.
func (p *Pool) AwaitReady(ctx context.Context, party pool.Party) error {
	for {
		_, err := p.Get(ctx, party, "/readyz")
		if err == nil || !sleep.For(ctx, 20*time.Millisecond) {
			return err
		}
	}
}
