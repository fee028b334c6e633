package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/sleep"
)

// This file is what the pool's operators would do, through the same interfaces.

const (
	startTimeout  = 3 * time.Minute
	longestWarmUp = time.Minute
	// restartTimeout bounds the wait for a process that has been restarted
	// between intervals. Other faults may keep it from ever becoming ready.
	restartTimeout = 10 * time.Second
	maxAnswerBytes = 256 << 20
)

// call makes one request of a process's API, with a party's token.
func (c *cluster) call(ctx context.Context, method, url, token string) (status int, body []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := c.http.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	return response.StatusCode, body, err
}

// ask is call for a caller that wants to know only whether it succeeded.
func (c *cluster) ask(ctx context.Context, p *process, method, path string) error {
	status, body, err := c.call(ctx, method, p.url+path, p.parties[0].Token)
	if err == nil && status >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s answers %s with %d %.300s", p.spec.Name, path, status, body)
	}
	return err
}

// awaitStart waits until every process is ready, every link is up, and there is
// a leader, so that the first interval's time is the interval's alone.
func (c *cluster) awaitStart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, p := range c.processes {
		for err := c.ask(ctx, p, http.MethodGet, "/readyz"); err != nil; err = c.ask(ctx, p, http.MethodGet, "/readyz") {
			if crashes := c.crashes(); len(crashes) > 0 {
				return crashes[0]
			}
			if !sleep.For(ctx, retryPause) {
				return fmt.Errorf("the pool did not become ready, see %s: %w", p.spec.Log, err)
			}
		}
	}
	replicas := c.scenario.Replicas
	links := int64(replicas*c.copies() + replicas*(replicas-1)/2)
	for c.traffic().Links < links || replicas > 1 && c.stage.leader() == 0 {
		if !sleep.For(ctx, retryPause) {
			return fmt.Errorf("the pool did not become ready: %d of %d links are up, or nobody leads", c.traffic().Links, links)
		}
	}
	return nil
}

// awaitWarmUp lets a new pool study its network, for as long as its founders would. It returns how long that took.
func (c *cluster) awaitWarmUp(ctx context.Context) time.Duration {
	began, longest := time.Now(), longestWarmUp
	if settings := c.roster().Settings; !settings.OnDemand() {
		longest = min(longest, time.Until(settings.Opening(1))-feedLead)
	}
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	preparing := func(p *process) bool {
		var status struct{ Snapshot replica.Snapshot }
		_, body, err := c.call(ctx, http.MethodGet, p.url+"/v1/status", p.parties[0].Token)
		return err == nil && json.Unmarshal(body, &status) == nil && status.Snapshot.Preparing
	}
	for slices.ContainsFunc(c.replicas(), preparing) && sleep.For(ctx, retryPause) {
	}
	return time.Since(began)
}

// awaitRestart lets processes start. It waits for them to catch up as well, if
// the faults that are still in force allow that.
func (c *cluster) awaitRestart(ctx context.Context, processes []*process) {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	for _, p := range processes {
		path := "/readyz"
		if !c.majorityUp() || slices.ContainsFunc(p.parties, func(f *folder.Party) bool { return c.stage.hampers(f.Copy()) }) {
			path = "/livez"
		}
		for c.reachable(p.party()) {
			err := c.ask(ctx, p, http.MethodGet, path)
			if err == nil {
				break
			}
			if !sleep.For(ctx, retryPause) {
				c.warn(fmt.Errorf("going on without waiting longer for %s: %w", p.spec.Name, err))
				return
			}
		}
	}
}

func (c *cluster) majorityUp() bool {
	up := 0
	for _, p := range c.replicas() {
		if c.reachable(p.party()) {
			up++
		}
	}
	return up >= c.roster().Majority()
}

// crashes lists the processes that have ended by themselves since the last call.
func (c *cluster) crashes() (all []error) {
	for _, p := range c.processes {
		if err := p.crash(); err != nil {
			all = append(all, err)
		}
	}
	return all
}

// feed gives every agent its inputs for an interval, and keeps them given until
// ctx ends. It never waits for a process; running counts its goroutines.
func (c *cluster) feed(ctx context.Context, running *sync.WaitGroup, interval int, given map[int]grid.Inputs) {
	for _, p := range c.processes[c.scenario.Replicas:] {
		for _, party := range p.parties {
			region := party.Config.Party.ID
			agent := operator.Client{URL: p.url, Region: region, Token: party.Token, HTTP: c.http}
			put := func(ctx context.Context) error {
				start := time.Now()
				err := agent.PutInputs(ctx, uint64(interval), given[region])
				if errors.Is(err, inputs.ErrHeld) {
					return nil
				} else if err == nil {
					c.record.write("inputs", fields{"start_us": start.UnixMicro(), "party": party.Config.Party, "interval": interval, "inputs": given[region]})
				} else if errors.Is(err, inputs.ErrInvalid) || errors.Is(err, inputs.ErrOpened) {
					err = fmt.Errorf("agent-%d's inputs for interval %d: %w: %w", region, interval, errHopeless, err)
				}
				return err
			}
			running.Go(func() {
				if err := p.tell(ctx, put); err != nil {
					c.warn(err)
				}
			})
		}
	}
}

// announce starts an interval's clock at every replica, as feed does its inputs.
func (c *cluster) announce(ctx context.Context, running *sync.WaitGroup, interval int) {
	path := fmt.Sprintf("/v1/intervals/%d/open", interval)
	for _, p := range c.replicas() {
		running.Go(func() {
			_ = p.tell(ctx, func(ctx context.Context) error { return c.ask(ctx, p, http.MethodPost, path) }) // never hopeless
		})
	}
}

// readmit gives parties new keys with the agents' consent, tells the pool, and
// restarts their processes, which it returns.
func (c *cluster) readmit(ctx context.Context, parties []pool.Party) ([]*process, error) {
	var processes []*process
	for _, party := range parties {
		if c.roster().HasStandby(party.ID) && !party.IsReplica() {
			return nil, fmt.Errorf("cannot readmit %s: a drill gives no new keys to a standby", party)
		}
		if p := c.hosts[party]; !slices.Contains(processes, p) {
			p.kill("", 0)
			processes = append(processes, p)
		}
	}
	amendment, err := folder.Readmit(c.dir, parties...)
	if err == nil {
		err = c.rekey(amendment, parties)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot readmit %v: %w", parties, err)
	}
	c.record.write("readmit", fields{"parties": parties, "version": amendment.Version, "roster": c.roster().Hash})
	for _, p := range processes {
		p.release()
		if err := p.start(); err != nil {
			return nil, err
		}
	}
	return processes, c.submit(ctx, amendment)
}

// submit posts an amendment to the replicas. Those that do not hear it now will
// from the others, or from pool.json when they start.
func (c *cluster) submit(ctx context.Context, amendment *pool.Amendment) error {
	body, err := json.Marshal(amendment)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	for c.majorityUp() {
		if err = c.client.Amend(ctx, body); err == nil || !sleep.For(ctx, retryPause) {
			break
		}
	}
	if err != nil {
		c.warn(fmt.Errorf("no majority has confirmed the readmission: %w", err))
	}
	return nil
}

// rekey gives the drill and its proxies the new keys of readmitted parties.
func (c *cluster) rekey(amendment *pool.Amendment, parties []pool.Party) error {
	old := c.membership.Load()
	amended, err := old.pool.Amend(amendment)
	if err != nil {
		return err
	}
	m := &membership{amended, maps.Clone(old.keys)}
	for _, party := range parties {
		f, err := folder.Open(folder.Dir(c.dir, party))
		if err != nil {
			return err
		}
		m.keys[party] = f.Keys
	}
	c.membership.Store(m)
	c.proxy.SetKeys(c.linkKeys())
	for _, relay := range c.relays {
		err = errors.Join(err, relay.ReloadKeys(c.dir))
	}
	return err
}
