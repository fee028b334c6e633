//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

// Each process may open so many files, and a crowd holds more connections than that.
const descriptorLimit, crowdSize = 256, 400

// crowd is a stranger with no key and no token, at the members' own address.
// Each of its connections says one of the openings, and then nothing more. It
// is opened again as soon as it is closed.
func crowd(t *testing.T, ctx context.Context, address string, openings []string) {
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for i := range crowdSize * len(openings) {
		all.Go(func() {
			for sleep.For(ctx, 200*time.Millisecond) {
				if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
					stop := context.AfterFunc(ctx, func() { conn.Close() })
					io.WriteString(conn, openings[i%len(openings)])
					io.Copy(io.Discard, conn)
					stop()
					conn.Close()
				}
			}
		})
	}
}

// A crampedPool is real processes, with few descriptors each.
type crampedPool struct {
	*testing.T
	ctx       context.Context
	dir       string
	pool      *pool.Pool
	links     []string // the replicas' addresses
	apis      []string
	agentsAPI string
}

func newCrampedPool(t *testing.T) *crampedPool {
	ports := must(launch.FreePorts(7))
	t.Cleanup(ports.Release)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	at := ports.Addresses
	p := &crampedPool{T: t, ctx: ctx, dir: filepath.Join(t.TempDir(), "pool"), links: at[:3], apis: at[3:6], agentsAPI: at[6]}
	p.pool = must(folder.Init(p.dir, folder.InitOptions{
		Name: "Cramped", Regions: pooltest.Regions(4, 3), Replicas: 3, Settings: pool.Settings{DeadlineMs: 100_000},
		Addresses: func(id int) (listen, public, api string) { return p.links[id-1], p.links[id-1], p.apis[id-1] },
		AgentAPI:  func(int) string { return p.agentsAPI },
	}))
	return p
}

func (p *crampedPool) start(command string, members ...*pool.Member) *launch.Process {
	args := []string{"-c", fmt.Sprintf(`ulimit -n %d && exec tieline "$@"`, descriptorLimit), "sh", command}
	for _, m := range members {
		args = append(args, folder.Dir(p.dir, m.Party))
	}
	process := must(launch.Start(launch.Spec{Binary: "sh", Args: args, Env: []string{"GOMAXPROCS=2"}}))
	p.Cleanup(process.Kill)
	return process
}

func (p *crampedPool) token(party pool.Party) string {
	return must(folder.Open(folder.Dir(p.dir, party))).Token
}

// retry is what any client does when its connection breaks.
func (p *crampedPool) retry(what string, try func() error) {
	p.Helper()
	for err := try(); err != nil; err = try() {
		if !sleep.For(p.ctx, 20*time.Millisecond) {
			p.Fatalf("%s: %v", what, err)
		}
	}
}

// save gives the inputs, and reads the dispatch as a new client with no token.
func (p *crampedPool) save(interval uint64) {
	p.Helper()
	for _, m := range p.pool.Current().Agents {
		o := &operator.Client{URL: "http://" + p.agentsAPI, Region: m.Party.ID, Token: p.token(m.Party)}
		p.retry("giving inputs", func() error { return o.PutInputs(p.ctx, interval, grid.Inputs{}) })
	}
	reader := must(client.New(client.Config{Pool: p.pool.Marshal()}))
	defer reader.Close()
	if o, err := reader.Await(p.ctx, interval); err != nil || !o.Saved {
		p.Fatalf("interval %d was not saved: %v", interval, err)
	}
}

// awaitMetric waits for a line of the metrics, and returns them all.
func (p *crampedPool) awaitMetric(address, line string) (text []byte) {
	p.Helper()
	p.retry(line, func() error {
		resp, err := http.DefaultClient.Do(must(http.NewRequestWithContext(p.ctx, "GET", "http://"+address+"/metrics", nil)))
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if text, err = io.ReadAll(resp.Body); err == nil && !regexp.MustCompile(line).Match(text) {
			err = errors.New("there is no such line")
		}
		return err
	})
	return text
}

func TestACrowdAtAnyPortStopsNothing(t *testing.T) {
	longtest.Medium(t)
	const get = "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n"
	web := []string{"", "GET /liv", fmt.Sprintf(get, "/metrics"), fmt.Sprintf(get, "/v1/intervals/99?wait=60")}
	link := []string{"", "tieline/2", "tieline/2" + strings.Repeat("x", 72)}
	for _, port := range []string{"replicas' links", "replicas' API", "agents' API"} {
		t.Run(port, func(t *testing.T) {
			p := newCrampedPool(t)
			roster := p.pool.Current()
			third := p.start("coordinator", roster.Replicas[2])
			p.start("coordinator", roster.Replicas[0])
			p.start("coordinator", roster.Replicas[1])
			agents := p.start("agent", roster.Agents...)
			p.save(1)

			// Two replicas are a majority, and the second accepts the first one's link.
			targets, openings, watched := p.links[1:], link, p.apis[1:]
			switch port {
			case "replicas' API":
				targets, openings = p.apis[1:], web
			case "agents' API":
				targets, openings, watched = []string{p.agentsAPI}, web, []string{p.agentsAPI}
			}
			for _, address := range targets {
				crowd(t, p.ctx, address, openings)
			}
			awaitCrowd := func() {
				for _, address := range watched {
					if text := p.awaitMetric(address, `tieline_turned_away_total\{bound="arrivals".*\} \d{4}`); regexp.MustCompile(`tieline_disk_errors_total.* [1-9]`).Match(text) {
						t.Error("a write failed")
					}
				}
			}
			awaitCrowd()
			p.save(2)

			// Every agent, and a replica, must now get its links through the crowd.
			agents.Kill()
			third.Kill()
			p.start("coordinator", roster.Replicas[2])
			p.start("agent", roster.Agents...)
			awaitCrowd()
			p.save(3)
		})
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
