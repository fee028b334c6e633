package api

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/lab/testnet"
	"tieline.dev/tieline/internal/node"
	"tieline.dev/tieline/internal/node/audit"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A livePool is three real replicas and four real agents in this process.
type livePool struct {
	t         *testing.T
	network   *testnet.Net
	dir       string
	pool      *pool.Pool
	operators []*operator.Client
	stops     [4]func() // by replica

	agentStops [5]func() // by region
}

func startPool(t *testing.T) *livePool { return startPoolWith(t, pool.Settings{DeadlineMs: 60000}) }

func startPoolWith(t *testing.T, settings pool.Settings) *livePool {
	fakeclock.Require(t)
	l := &livePool{t: t, network: testnet.New(t), dir: filepath.Join(t.TempDir(), "pool")}
	at := l.network.Addresses(10)
	l.pool = must(folder.Init(l.dir, folder.InitOptions{
		Name: "Live", Regions: pooltest.Regions(4, 3), Replicas: 3, Settings: settings,
		Addresses: func(id int) (listen, public, api string) { return at[id-1], at[id-1], at[2+id] },
		AgentAPI:  func(region int) string { return at[5+region] },
	}))
	for region := 1; region <= 4; region++ {
		l.operators = append(l.operators, &operator.Client{
			URL: "http://" + at[5+region], Region: region, Token: l.party(pool.Agent(region)).Token, HTTP: l.network.HTTP,
		})
		l.startAgent(region)
	}
	for id := 1; id <= 3; id++ {
		l.start(id)
	}
	return l
}

func (l *livePool) startAgent(region int) {
	ctx, cancel := context.WithCancel(l.t.Context())
	running := must(node.StartAgents(ctx, []*folder.Party{l.party(pool.Agent(region))}, nil, slog.New(slog.DiscardHandler)))
	l.agentStops[region] = sync.OnceFunc(func() { cancel(); running.Wait() })
	l.t.Cleanup(l.agentStops[region])
}

func (l *livePool) party(p pool.Party) *folder.Party {
	party := must(folder.Open(filepath.Join(l.dir, p.String())))
	party.Network = l.network
	return party
}

// client reads the pool, with any other settings that config has.
func (l *livePool) client(config client.Config) *client.Client {
	config.Pool, config.HTTPClient = l.pool.Marshal(), l.network.HTTP
	return must(client.New(config))
}

func (l *livePool) start(id int) {
	ctx, cancel := context.WithCancel(l.t.Context())
	party := l.party(pool.Replica(id))
	replica := must(node.StartReplica(ctx, party, slog.New(slog.DiscardHandler)))
	l.stops[id] = sync.OnceFunc(func() { cancel(); replica.Wait() })
	l.t.Cleanup(l.stops[id])
	if err := replica.ServeAPI(New(Config{Replica: replica, ID: id, Tokens: rights.NewTokens(rights.Grants{party.Token: rights.Administer})})); err != nil {
		l.t.Fatal(err)
	}
}

// give hands every agent its inputs, with this load on bus 1. It asks all at once, or one slow answer would make the next region late.
func (l *livePool) give(interval uint64, loadMW float64) {
	answers := make(chan error, len(l.operators))
	for i, o := range l.operators {
		var inputs grid.Inputs
		if i == 0 {
			inputs.Loads = []grid.Load{{Bus: 1, MW: loadMW}}
		}
		go func() { answers <- o.PutInputs(l.t.Context(), interval, inputs) }()
	}
	for range l.operators {
		if err := <-answers; err != nil {
			l.t.Fatal(err)
		}
	}
}

func (l *livePool) caller(id int) *caller {
	return &caller{l.t, l.network, l.pool.Current().Replicas[id-1].API, l.party(pool.Replica(id)).Token, map[string]bool{}}
}

func TestOpenAPIDescribesARealPool(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		l := startPool(t)
		reader := l.client(client.Config{})
		defer reader.Close()
		l.give(1, 30)
		saved := must(reader.Await(ctx, 1))
		l.give(2, 5000) // more than all generators can give
		if refused := must(reader.Await(ctx, 2)); !saved.Saved || refused.Saved {
			t.Fatalf("interval 1: %q; interval 2: %q", saved.Reason, refused.Reason)
		}

		c := l.caller(2)
		for s := reader.Status(ctx); s[1].Recovering && ctx.Err() == nil; s = reader.Status(ctx) {
			time.Sleep(10 * time.Millisecond)
		}
		c.expect(200, "/v1/dispatch", `"latest":2,"in_force":1,"state":"carried_over"`)
		c.expect(404, "/v1/intervals/3", `"unknown"`)
		c.expect(200, "/v1/intervals/2/buses/5", `{"interval":1,"bus":5,"region":1,`)
		c.expect(404, "/v1/intervals/2/buses/99", "no price for that bus")
		c.expect(200, "/v1/intervals/1/waits", `"account":{`)
		if e := must(reader.Explain(ctx, 1, 5)); e.Split == nil || e.Energy+e.Congestion != e.LMP {
			t.Errorf("the replicas explain a price as %+v", e)
		}
		c.expect(200, "/v1/market/regions?from=1", ",2,carried_over,1,1,,0,")
		for _, path := range strings.Fields(`/v1/intervals/1 /v1/intervals/2 /v1/intervals?from=1 /v1/intervals/1/regions /v1/summaries
		/v1/stream /v1/proofs /v1/pool /v1/amendments /v1/status /v1/openapi.yaml /metrics /readyz /livez`) {
			c.get(path)
		}

		a := &pool.Amendment{Version: 2, Parent: l.pool.Fingerprint(), Reason: "more time", Settings: &pool.Settings{DeadlineMs: 90000}}
		for _, m := range l.pool.Current().Agents {
			a.Add(pool.Consent{Region: m.Party.ID, Signature: l.party(m.Party).Keys[0].Sign(a.Digest())})
		}
		if err := l.client(client.Config{}).Amend(ctx, must(json.Marshal(a))); err != nil {
			t.Fatal(err)
		}
		c.call(200, http.MethodPost, "/v1/amendments", must(json.Marshal(a)))
		c.call(200, http.MethodPost, "/v1/intervals/3/open", nil)
		l.give(3, 40)
		if o := must(reader.Await(ctx, 3)); !o.Saved || o.Version != 2 {
			t.Fatalf("interval 3 under version %d: %q", o.Version, o.Reason)
		}
		if r := must(audit.Run(ctx, must(audit.API(ctx, l.pool, reader)), 2, func(uint64) {})); r.Saved != 2 || r.Refused != 1 || len(r.Problems) > 0 {
			t.Errorf("the audit: %+v", r)
		}

		c.expect(200, "/v1/regions/1/excerpts?from=1", `{"excerpts":["`)
		c.expect(200, "/v1/regions/1/series?from=1&bus=1", `"refused":true`, `"bus":{"lmp":`)

		c.get("/v1/intervals/1/encoding")
		c.expect(200, "/v1/statement?from=1&to=3", `"carried_over":1`)

		// Nobody lies here; another test holds the routes of a proof to the file.
		c.passed["getProof"], c.passed["getContrast"], c.passed["getRecipients"] = true, true, true
		// A pool on demand has no outlook; another test holds those routes to the file too.
		c.passed["getOutlook"], c.passed["getAdvice"], c.passed["getAdvisoryMarketData"] = true, true, true
		for _, id := range strings.Fields("correct getCorrection getDraft revise getRevisions getRevision") { // nor any corrections
			c.passed[id] = true
		}
		sameOperations(t, c.passed)

		c.get("/v1/intervals/3")
		l.stops[1]()
		l.stops[3]()
		c.expect(503, "/v1/dispatch", `"confirmed":false`, `"in_force":3`)
		_, err := reader.InForce(ctx)
		if e, ok := errors.AsType[*client.UnconfirmedError](err); !ok || e.LastKnown.Dispatch.Interval != 3 {
			t.Errorf("with one replica left: %v", err)
		}
		l.stops[2]()
		l.start(2)
		l.network.HTTP.CloseIdleConnections()
		c.expect(503, "/v1/intervals/1", `"recovering"`)
		c.expect(200, "/v1/status", `"recovering":true`, `"last_known":{"latest":3`)
	})
}

// sameOperations sees that the file and the server have the same operations,
// and that each has been tried.
func sameOperations(t *testing.T, passed map[string]bool) {
	var documented, served []string
	for path, item := range spec().Paths.Map() {
		for method, operation := range item.Operations() {
			if documented = append(documented, method+" "+path); !passed[operation.OperationID] {
				t.Errorf("%s %s was not tried", method, path)
			}
		}
	}
	for _, r := range new(Server).routes() {
		served = append(served, r.pattern)
	}
	slices.Sort(documented)
	if slices.Sort(served); !slices.Equal(documented, served) {
		t.Errorf("openapi.yaml has\n%q\nand the server\n%q", documented, served)
	}
}
