package drill

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

const (
	replicaReadPause = 40 * time.Millisecond
	agentReadPause   = 200 * time.Millisecond
	readTimeout      = 5 * time.Second
	// sparseness is how many reads are left out for each one that is made, in a
	// sparse record and while a pool waits for its clock.
	sparseness = 25
)

// readThroughout keeps clients reading every API for the record, until the
// function that it returns is called.
func (c *cluster) readThroughout(ctx context.Context) (stop func()) {
	if c.record == nil {
		return func() {}
	}
	c.record.write("start", c.describe())
	if c.options.Quiet {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	repeat := func(pause time.Duration, read func(context.Context)) {
		readers.Go(func() {
			// Pausing at random spreads the reads over each phase of a round.
			for sleep.For(ctx, pause/2+rand.N(pause)) {
				if (c.options.Sparse || c.resting.Load()) && rand.N(sparseness+1) > 0 {
					continue
				}
				ctx, cancel := context.WithTimeout(ctx, readTimeout)
				read(ctx)
				cancel()
			}
		})
	}
	repeat(replicaReadPause, c.readInForce)
	for party := range c.hosts {
		if !party.IsReplica() {
			repeat(agentReadPause, func(ctx context.Context) { c.read(ctx, party, fmt.Sprintf("/v1/regions/%d/dispatch", party.ID)) })
			continue
		}
		repeat(replicaReadPause, func(ctx context.Context) { c.read(ctx, party, "/v1/dispatch") })
		repeat(replicaReadPause, func(ctx context.Context) { c.read(ctx, party, fmt.Sprint("/v1/intervals/", c.stage.someInterval())) })
	}
	return func() {
		cancel()
		readers.Wait()
	}
}

// describe is the record's first line.
func (c *cluster) describe() fields {
	processes, regions := map[string][]pool.Party{}, []int{}
	for _, m := range c.roster().Members() {
		name := c.hosts[m.Party].spec.Name
		processes[name] = append(processes[name], m.Party)
		if !m.Party.IsReplica() {
			regions = append(regions, m.Party.ID)
		}
	}
	return fields{"format": 2, "scenario": c.scenario, "regions": regions, "processes": processes, "roster": c.roster().Hash, "relays": len(c.relays),
		"sparse": c.options.Sparse}
}

// someInterval is the open interval half of the time, and else any so far.
func (s *stage) someInterval() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	newest := max(1, s.interval)
	return min(newest, 1+rand.N(2*newest))
}

// read records what one party answers, as it is, with nothing verified.
func (c *cluster) read(ctx context.Context, party pool.Party, path string) {
	p, token := c.hosts[party], ""
	for _, f := range p.parties {
		if f.Config.Party == party {
			token = f.Token
		}
	}
	line := fields{"start_us": time.Now().UnixMicro(), "party": party, "path": path}
	status, body, err := c.call(ctx, http.MethodGet, p.url+path, token)
	line["time_us"] = time.Now().UnixMicro()
	if err != nil {
		line["error"] = err.Error()
	} else {
		line["status"], line["body"] = status, abridge(body)
	}
	c.record.write("read", line)
}

// readInForce records what package client makes of all the replicas' answers.
func (c *cluster) readInForce(ctx context.Context) {
	line := fields{"start_us": time.Now().UnixMicro()}
	answer, err := c.client.InForce(ctx)
	line["time_us"] = time.Now().UnixMicro()
	if err != nil {
		line["error"] = err.Error()
	} else if line["state"] = answer.State; answer.Latest != nil {
		line["latest"] = describeOutcome(answer.Latest, fields{})
	}
	c.record.write("client", line)
}

// abridge replaces the long lists of a dispatch, wherever they are in a JSON
// answer, with their SHA-256, which is enough to show that they never change.
func abridge(body []byte) any {
	var object map[string]json.RawMessage
	if !json.Valid(body) {
		return string(body)
	} else if json.Unmarshal(body, &object) != nil || object == nil {
		return json.RawMessage(body)
	}
	short := fields{}
	for key, value := range object {
		switch key {
		case "generators", "buses", "constraints", "regions", "violations":
			sum := sha256.Sum256(value)
			short[key+"_sha256"] = hex.EncodeToString(sum[:])
		default:
			short[key] = abridge(value)
		}
	}
	return short
}
