package api

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

func TestTheDispatchInForceIsLabelled(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		replica, _, c := staged(t, p)
		c.expect(200, "/v1/dispatch", `"latest":0,"in_force":0,"state":"none"}`)
		for _, step := range []struct {
			commit func()
			want   string
		}{
			{func() { p.Refuse(1, "early") }, `"latest":1,"in_force":0,"state":"none","refusal"`},
			{func() { p.Save() }, `"latest":2,"in_force":2,"state":"fresh","age_ms"`},
			{func() { p.Save(4) }, `"latest":3,"in_force":3,"state":"partial"`},
			{func() { p.Refuse(5, "down \xff") }, `"latest":8,"in_force":3,"state":"carried_over"`},
			{func() { p.RefuseWithoutAgents("late") }, `"latest":9,"in_force":3,"state":"carried_over"`},
			{func() { p.SaveAltered(func(parts []dispatch.Part) { parts[1].Inputs = 7 }) }, `"outdated":{"stale":{"regions":[2],"intervals":3,"load_mw":`},
		} {
			step.commit()
			replica.Show(p)
			c.expect(200, "/v1/dispatch", `"confirmed":true`, step.want)
		}
		c.expect(200, "/v1/intervals/6", `"interval":8,"first_interval":4`)
		c.expect(200, "/v1/intervals/1/regions", `"regions":[]`)
		c.expect(200, "/v1/intervals/10/regions", `"state":"stale"`, `"covered":10,"inputs":7`)
		c.expect(200, "/v1/intervals/6/regions", `"state":"carried_over"`, `"region":4,"absent":true,"covered":2`)
		c.expect(200, "/v1/summaries", `"status":"saved"`, `"reason":"late"`)
	})
}

func TestAReplicaThatLagsDoesNotGoBackInTime(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		behind := *p
		p.Save()
		replica, _, c := staged(t, p)
		for path, want := range map[string]string{
			"/v1/dispatch": `"latest":2`, "/v1/intervals/2": `"interval":2`, "/v1/intervals?from=1": `"next":3`, "/v1/intervals?from=1&to=9": `"next":3`,
			"/v1/summaries": `"interval":2`, "/v1/market/setpoints": ",2,fresh,", "/v1/intervals/2/regions": `"interval":2`,
		} {
			replica.Change(func(s *apitest.State) { s.History, s.Ahead = behind, p })
			c.expect(200, path, want)
		}
		c.expect(404, "/v1/intervals/3?wait=0.01", `"unknown"`)
	})
}

func TestWithoutAMajorityOnlyTheCommittedPastIsVouchedFor(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		replica, _, c := staged(t, p)
		replica.Change(func(s *apitest.State) { s.Alone = true })
		c.expect(503, "/v1/dispatch", `"confirmed":false`, `"in_force":1`, `"age_ms"`, `"dispatch":{`)
		for _, path := range []string{"/v1/intervals/2", "/v1/intervals?from=1", "/v1/market/prices", "/v1/stream", "/v1/proofs?from=1", "/readyz"} {
			c.expect(503, path, `"no_majority"`)
		}
		c.expect(200, "/v1/summaries", `"confirmed":false`)
		for _, path := range []string{"/v1/intervals/1", "/v1/intervals?from=1&to=1", "/v1/market/prices?to=1"} {
			c.get(path)
		}
	})
}

func TestUntilTheAgentsAreHeardAReplicaIsReadyButSaysNothingIsNewest(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		replica, _, c := staged(t, p)
		replica.Change(func(s *apitest.State) { s.AgentsUnheard = true })
		c.expect(503, "/v1/dispatch", `"confirmed":false`, `"in_force":1`, `"dispatch":{`)
		c.expect(503, "/v1/intervals/2", `"no_majority"`)
		c.get("/v1/intervals/1")
		c.get("/readyz")
	})
}

func TestBehindALockedRefusalOnlyTheDispatchInForceIsConfirmed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 3)
		p.Save()
		replica, _, c := staged(t, p)
		replica.Change(func(s *apitest.State) { s.Refusing = true })
		c.expect(200, "/v1/dispatch", `"confirmed":true`, `"in_force":1`)
		c.expect(503, "/v1/intervals/3", `"no_majority"`)
	})
}

func TestAReplicaThatAwaitsItsNotesIsNotReadyThoughItServesReads(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 3)
		p.Save()
		replica, _, c := staged(t, p)
		replica.Change(func(s *apitest.State) { s.AwaitsNotes = true })
		c.expect(503, "/readyz", `"recovering"`, "copies of the agents' inputs", "start any that is dead")
		c.expect(200, "/v1/status", `"awaits_notes":true`)
		c.get("/v1/dispatch")
	})
}

func TestARecoveringReplicaAnswersNoReads(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		replica, s, c := staged(t, p)
		c.get("/v1/intervals/1") // the cache must not answer either
		replica.Change(func(s *apitest.State) { s.Recovering = true })
		fill := strings.NewReplacer("{n}", "1", "{table}", "prices", "{digest}", pool.Hash{}.String())
		c.token = "own"
		for _, r := range s.routes() {
			method, path, _ := strings.Cut(fill.Replace(r.pattern), " ")
			if path == "/v1/status" || path == "/livez" || path == "/metrics" || path == "/v1/openapi.yaml" {
				continue
			}
			if body := c.call(503, method, path, nil); !bytes.Contains(body, []byte("recovering")) {
				t.Errorf("%s: %s", path, body)
			}
		}
		c.get("/livez")
	})
}

func TestADamagedRecordIsNeitherServedNorRemembered(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		p.Save()
		replica, _, c := staged(t, p)
		replica.Change(func(s *apitest.State) { s.Damaged = 2 })
		for _, path := range []string{"/v1/dispatch", "/v1/intervals/2", "/v1/intervals?from=2", "/v1/summaries", "/readyz"} {
			c.expect(503, path, `"unavailable"`)
		}
		c.expect(200, "/v1/intervals?from=1", `"next":2,"more":true`)
		if resp, err := c.network.HTTP.Get(c.url + "/v1/market/prices?from=1"); err == nil {
			defer resp.Body.Close()
			if _, err := io.ReadAll(resp.Body); err == nil {
				t.Error("half a table looks whole")
			}
		}
		replica.Change(func(s *apitest.State) { s.Damaged = 0 })
		c.get("/v1/dispatch")
	})
}

func TestRangesAreBounded(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(3, 2)
		for range maxOutcomes + 1 {
			p.Save()
		}
		p.Refuse(1<<40, "down for ages")
		_, _, c := staged(t, p)
		type page struct {
			Outcomes []json.RawMessage
			Next     uint64
			More     bool
		}
		first := decode[page](c.get("/v1/intervals?from=1"))
		second := decode[page](c.get(fmt.Sprint("/v1/intervals?from=", first.Next)))
		if len(first.Outcomes) != maxOutcomes || !first.More || len(second.Outcomes) != 2 || second.More {
			t.Fatalf("pages of %d and %d", len(first.Outcomes), len(second.Outcomes))
		}
		for _, doc := range second.Outcomes {
			must(document.ReadOutcome(p.Pool, doc))
		}
		c.expect(200, fmt.Sprint("/v1/intervals?from=", second.Next), `{"outcomes":[],`)
		for _, path := range []string{
			"/v1/market/prices?from=1", "/v1/summaries?from=1&to=289", "/v1/proofs?from=1", "/v1/intervals?from=3&to=2",
			"/v1/intervals/0", "/v1/intervals/18446744073709551615", "/v1/intervals/1?wait=NaN", "/v1/stream?view=x", "/v1/proofs/zz",
		} {
			c.expect(400, path, `"bad_request"`)
		}
	})
}

func TestALongPollWakes(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		replica, _, c := staged(t, p)
		status := make(chan int)
		go func() {
			resp := must(c.network.HTTP.Get(c.url + "/v1/intervals/1?wait=60"))
			resp.Body.Close()
			status <- resp.StatusCode
		}()
		c.expect(404, "/v1/intervals/1?wait=0.05", `"unknown"`)
		c.get("/v1/dispatch")
		p.Save()
		replica.Show(p)
		if got := <-status; got != 200 {
			t.Fatal("the long poll ended with", got)
		}
	})
}

func TestAStreamResumesWithNoGapOrRepeat(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		p.Refuse(2, "two\n\nlines")
		replica, _, c := staged(t, p)
		req := must(http.NewRequest("GET", c.url+"/v1/stream?from=1", nil))
		req.Header.Set("Last-Event-ID", "1")
		resp := must(c.network.HTTP.Do(req))
		lines := bufio.NewReader(resp.Body)
		for _, want := range []string{"\nid: 3\nevent: refusal\n", "\nid: 4\nevent: dispatch\n"} {
			head, line := "", ""
			for ; !strings.HasPrefix(line, "data: "); line = must(lines.ReadString('\n')) {
				head += line
			}
			if must(document.ReadOutcome(p.Pool, []byte(line[len("data: "):]))); !strings.HasSuffix(head, want) {
				t.Fatalf("got %q, want %q", head, want)
			}
			p.Save()
			replica.Show(p)
		}
		resp.Body.Close()
	})
}

// A browser reconnects with the last ID that it was sent.
func TestAStreamThatDropsBeforeItsFirstEventResumesWithNoGap(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		replica, _, c := staged(t, p)
		firstID := func(last string) string {
			req := must(http.NewRequest("GET", c.url+"/v1/stream", nil))
			req.Header.Set("Last-Event-ID", last)
			resp := must(c.network.HTTP.Do(req))
			defer resp.Body.Close()
			for lines := bufio.NewReader(resp.Body); ; {
				line := must(lines.ReadString('\n'))
				if id, found := strings.CutPrefix(line, "id: "); found || line == "\n" && last == "" {
					return strings.TrimSpace(id)
				}
			}
		}
		for newest := range 2 {
			last := firstID("")
			if last != strconv.Itoa(newest) {
				t.Fatalf("after interval %d, a stream begins with the ID %q", newest, last)
			}
			p.Save()
			replica.Show(p)
			if id := firstID(last); id != strconv.Itoa(newest+1) {
				t.Errorf("after interval %d, it resumes with interval %s", newest, id)
			}
		}
	})
}

func TestProofsAreServedFromMemoryAndFromTheLedger(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		filed := p.Forgery()
		p.Save()
		p.File(1, filed)
		replica, _, c := staged(t, p)
		for _, proof := range []*signed.Proof{p.Equivocation(), p.DoubleReport(), p.Miscomputation()} {
			replica.Change(func(s *apitest.State) {
				s.Incidents = []evidence.Incident{{Proof: proof, DetectedRound: 5}, {Proof: filed}}
			})
			path := "/v1/proofs/" + proof.Digest().String()
			c.expect(200, "/v1/proofs", proof.Digest().String(), `"round":4,"detected_round":5`)
			c.expect(200, path+"/contrast", `"differs":true`)
			c.expect(200, path+"/recipients", `{"versions":[`)
			must(document.ReadProof(p.Pool, c.get(path)))
		}
		c.expect(200, "/v1/summaries", filed.Digest().String())
		c.expect(404, "/v1/proofs/"+replica.Incidents()[0].Digest().String()+"?to=1")
		must(document.ReadProof(p.Pool, c.get("/v1/proofs/"+filed.Digest().String()+"?to=1")))
	})
}

func TestAnAmendmentNeedsItsConsents(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		replica, _, c := staged(t, p)
		a := *p.Rotate(pool.Replica(2))
		a.Consents = a.Consents[:2]
		c.call(409, "POST", "/v1/amendments", must(json.Marshal(a)))
		c.call(400, "POST", "/v1/amendments", []byte(`{"enrol":[null]}`))
		c.call(400, "POST", "/v1/amendments", []byte(`{"version":"2"}`))
		if replica.Pool().Current().Version != 1 {
			t.Fatal("it was adopted")
		}
	})
}

func TestAQueryThatIsNotKnownChangesNothing(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		replica, _, c := staged(t, p)
		c.call(400, "POST", "/v1/amendments?dry_run=1", must(json.Marshal(p.Rotate(pool.Replica(2)))))
		if replica.Pool().Current().Version != 1 {
			t.Fatal("it was adopted")
		}
	})
}

func TestOnlyClientsThatAskGetGzip(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 100)
		p.Save()
		_, _, c := staged(t, p)
		for accept, want := range map[string]string{"": "", "gzip;q=0": "", "gzip; Q=0.000": "", "nogzip": "", "GZIP;q=0.5": "gzip", "br, gzip": "gzip"} {
			req := must(http.NewRequest("GET", c.url+"/v1/intervals/1", nil))
			req.Header.Set("Accept-Encoding", accept)
			plain := c.network.Transport()
			plain.DisableCompression, plain.DisableKeepAlives = true, true
			resp := must(plain.RoundTrip(req))
			if resp.Body.Close(); resp.Header.Get("Content-Encoding") != want {
				t.Errorf("Accept-Encoding %q gives %q", accept, resp.Header.Get("Content-Encoding"))
			}
		}
		must(document.ReadOutcome(p.Pool, c.get("/v1/intervals/1"))) // Go's default client asks
	})
}

func TestStrangersNeedTLSAndAToken(t *testing.T) {
	const read, amend, open, console = "GET /v1/pool", "POST /v1/amendments", "POST /v1/intervals/1/open", "GET /"
	local := func(*http.Request) {}
	plain := func(r *http.Request) { r.RemoteAddr = "192.0.2.1:9" }
	remote := func(r *http.Request) { r.RemoteAddr, r.TLS = "192.0.2.1:9", &tls.ConnectionState{} }
	replica := apitest.NewReplica(pooltest.New(3, 2))
	tokens := rights.NewTokens(rights.Grants{"own": rights.Administer, "": rights.Read, "reader": rights.Read})
	for i, c := range []struct {
		request, token string
		from           func(*http.Request)
		public, allow  bool
	}{
		{read, "", local, false, true},
		{amend, "", local, false, true},
		{open, "", local, true, false},
		{open, "reader", local, false, false},
		{open, "own", remote, false, true},
		{read, "", func(r *http.Request) { r.Host = "rebound.example:7400" }, false, false},
		{read, "", func(r *http.Request) { r.Header.Set("X-Forwarded-For", "192.0.2.1") }, false, false},
		{read, "", func(r *http.Request) { r.Header.Set("X-Real-IP", "192.0.2.1") }, false, false},
		{read, "", func(r *http.Request) { r.Header.Set("Via", "1.1 proxy") }, false, false},
		{read, "own", plain, true, false},
		{read, "", remote, false, false},
		{console, "", remote, false, false},
		{"GET /metrics", "", remote, false, false},
		{read, "wrong", remote, false, false},
		{read, "reader", remote, false, true},
		{console, "", func(r *http.Request) { remote(r); r.SetBasicAuth("me", "reader") }, false, true},
		// A browser repeats a password by itself, whichever page made the request.
		{open, "", func(r *http.Request) { remote(r); r.SetBasicAuth("me", "own") }, false, false},
		{console, "", func(r *http.Request) { remote(r); r.SetBasicAuth("me", "own") }, false, true},
		{read, "", remote, true, true},
		{amend, "", remote, true, false},
		{amend, "reader", remote, true, false},
		{amend, "reader", local, false, false},
		{amend, "own", remote, false, true},
		{"GET /livez", "", remote, false, true},
	} {
		method, path, _ := strings.Cut(c.request, " ")
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7400})
		req := httptest.NewRequestWithContext(ctx, method, "http://localhost:7400"+path, nil)
		req.RemoteAddr = "127.0.0.1:9"
		req.Header.Set("Authorization", "Bearer "+c.token)
		c.from(req)
		w := httptest.NewRecorder()
		New(Config{Replica: replica, Tokens: tokens, PublicRead: c.public}).ServeHTTP(w, req)
		if allowed := w.Code != 401 && w.Code != 403; allowed != c.allow {
			t.Errorf("case %d, %s: status %d", i, c.request, w.Code)
		}
	}
}

// FuzzRequest sees that no request crashes the server or amends the pool.
func FuzzRequest(f *testing.F) {
	p := pooltest.New(4, 2)
	p.Save()
	p.Refuse(3, "down")
	replica := apitest.NewReplica(p)
	s := New(Config{Replica: replica, Tokens: rights.NewTokens(rights.Grants{"own": rights.Administer})})
	a := p.Rotate(pool.Agent(1))
	a.Consents = a.Consents[:2]
	f.Add("/v1/amendments", must(json.Marshal(a)))
	for _, path := range []string{"/v1/intervals?from=1&to=3", "/v1/intervals/2/regions?wait=1", "/v1/market/regions?from=2", "/v1/summaries?to=9", "/v1/stream?from=1"} {
		f.Add(path, []byte{})
	}
	f.Fuzz(func(t *testing.T, path string, body []byte) {
		defer func() {
			if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
				panic(cause)
			}
		}()
		for _, method := range []string{"GET", "POST"} {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
			defer cancel()
			if req, err := http.NewRequestWithContext(ctx, method, path, bytes.NewReader(body)); err == nil {
				req.TLS = &tls.ConnectionState{}
				req.Header.Set("Authorization", "Bearer own")
				s.ServeHTTP(httptest.NewRecorder(), req)
			}
		}
		if replica.Pool().Current().Version != 1 {
			t.Fatal("the pool was amended")
		}
	})
}
