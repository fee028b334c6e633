package client

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// An agent's console reads the replicas in the agent's own process.
func TestNoAnswerTakesAHundredMegabytesToRead(t *testing.T) {
	p := pooltest.New(40, 225)
	c := newCluster(t, p)
	c.config.URLs = c.config.URLs[:1]
	reader := c.client()
	spaces := bytes.Repeat([]byte(" "), 1<<20)
	endless := func(w io.Writer) {
		for _, err := w.Write(spaces); err == nil; _, err = w.Write(spaces) {
		}
	}
	text := func(body string) func(io.Writer) { return func(w io.Writer) { io.WriteString(w, body) } }
	empty := func(kind, list string) func(io.Writer) {
		return text(`{"kind":"` + kind + `","` + list + `":[` + strings.Repeat("{},", 190_000) + "{}]}")
	}
	round := &protocol.Round{Update: &admm.Update{Slices: []admm.Slice{{Pricing: admm.Pricing{Sums: make([]admm.PricedSum, 1<<17)}}}}}
	round.Update.Slices = append(round.Update.Slices, round.Update.Slices[0], round.Update.Slices[0], round.Update.Slices[0], round.Update.Slices[0])
	evidence := base64.StdEncoding.EncodeToString(wire.Encode(protocol.ProveMiscomputation(*round, protocol.Materials{})))

	outcome := func() error { _, err := reader.Outcome(c.ctx, 1); return err }
	proof := func() error { _, err := reader.fetchProof(c.ctx, reader.replicas[0], pool.Hash{}, ""); return err }
	refresh := func() error { return reader.Refresh(c.ctx) }
	for name, attack := range map[string]struct {
		answer func(io.Writer)
		read   func() error
	}{
		"an endless dispatch":      {endless, outcome},
		"an endless proof":         {endless, proof},
		"endless excerpts":         {endless, func() error { _, err := reader.Excerpts(c.ctx, 1, 1, 1); return err }},
		"hollow amendments":        {text(`{"amendments":[{"remove":[` + strings.Repeat("0,", 2_000_000) + `0],"reason":"` + strings.Repeat("x", 27<<20) + `"}]}`), refresh},
		"short hollow amendments":  {text(`{"amendments":[{"remove":[` + strings.Repeat("0,", 2_000_000) + `0],"reason":"` + strings.Repeat("x", 10<<20) + `"}]}`), refresh},
		"amendments that just fit": {text(`{"amendments":[{"remove":[` + strings.Repeat("0,", 750_000) + `0],"reason":"` + strings.Repeat("x", 13<<20) + `"}]}`), refresh},
		"empty regions":            {empty("dispatch", "regions"), outcome},
		"empty violations":         {empty("dispatch", "violations"), outcome},
		"empty headers":            {empty("proof", "headers"), proof},
		"hollow evidence":          {text(`{"kind":"proof","offence":"miscomputation","evidence":"` + evidence + `"}`), proof},
	} {
		c.misbehave(func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
			if req.URL.Path == "/v1/amendments" && !strings.Contains(name, "amendments") {
				honest.ServeHTTP(w, req)
			} else {
				attack.answer(w)
			}
		})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := attack.read()
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 100e6 {
			t.Errorf("%s took %d MB: %.200v", name, spent/1e6, err)
		}
	}
}

func TestExcerptsThatAreTooLongForOneAnswerComeInSeveral(t *testing.T) {
	p := pooltest.New(4, 2)
	for range 5 {
		p.Save()
	}
	c := newCluster(t, p)
	c.config.URLs = c.config.URLs[:1]
	c.misbehave(func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
		var from, to int
		if _, err := fmt.Sscanf(req.URL.RawQuery, "from=%d&to=%d", &from, &to); err == nil && to-from > 1 {
			w.Header().Set("Content-Length", "1000000000")
			return
		}
		honest.ServeHTTP(w, req)
	})
	if excerpts, err := c.client().Excerpts(c.ctx, 1, 1, 5); err != nil || len(excerpts) != 5 || excerpts[4].Interval != 5 {
		t.Errorf("%d excerpts: %v", len(excerpts), err)
	}
}

func TestAReplicaCannotSendAReaderToAnAddressOfItsChoice(t *testing.T) {
	var visits atomic.Int32
	inside := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { visits.Add(1) }))
	defer inside.Close()
	c := newCluster(t, pooltest.New(4, 2))
	c.misbehave(func(w http.ResponseWriter, req *http.Request, _ http.Handler) {
		http.Redirect(w, req, inside.URL, http.StatusTemporaryRedirect)
	})
	if c.client().Status(c.ctx); visits.Load() > 0 {
		t.Error("the reader went there")
	}
}

func TestAReplicaThatEnrolsABadURLKeepsNobodyFromReadingTheOthers(t *testing.T) {
	p := pooltest.New(4, 2, func(m *pool.Member) {
		if m.Party.IsReplica() {
			m.API = []string{"nonsense", "http://two.example", "http://three.example"}[m.Party.ID-1]
		}
	})
	if c, err := New(Config{Pool: p.Pool.Marshal()}); err != nil || len(c.Sources()) != 2 {
		t.Error(err)
	}
}

func TestAClientThatIsYearsBehindGetsTheAmendmentsInPages(t *testing.T) {
	p := pooltest.New(4, 5000)
	founded := p.Pool.Marshal()
	for range 20 {
		p.Rotate(pool.Agent(2))
	}
	c := newCluster(t, p)
	c.config.Pool, c.config.URLs = founded, c.config.URLs[:1]
	var pages atomic.Int32
	c.misbehave(func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
		pages.Add(1)
		honest.ServeHTTP(w, req)
	})
	reader := c.client()
	if err := reader.Refresh(c.ctx); err != nil || reader.Version() != 21 || pages.Load() < 3 {
		t.Errorf("version %d after %d pages: %v", reader.Version(), pages.Load(), err)
	}
}
