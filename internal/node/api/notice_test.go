package api

import (
	"bufio"
	"context"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/sleep"
)

func TestAnIntervalUnderANoticeIsShownAsRefused(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		replica, _, c := staged(t, p)
		replica.Change(func(s *apitest.State) { s.Notice = p.Notice(1) })
		c.expect(200, "/v1/dispatch", `"latest":0,"in_force":0,"state":"none","notice":{`)
		c.expect(200, "/v1/intervals/1/regions", `"regions":[]`, `"pending":true`)

		p.Refuse(1, "late")
		p.Save()
		replica.Show(p)
		c.expect(200, "/v1/dispatch", `"state":"fresh"`) // the old notice is overtaken
		replica.Change(func(s *apitest.State) { s.Notice = p.Notice(2) })
		must(document.ReadNotice(p.Pool, c.get("/v1/intervals/4?wait=60")))
		c.expect(200, "/v1/dispatch?have=2", `"latest":2,"in_force":2,"state":"carried_over"`, `"notice":{`)
		c.expect(200, "/v1/status", `"state":"carried_over"`)
		c.expect(200, "/v1/summaries", `"pending":{"interval":4,"first_interval":3,"status":"refused"`)
		c.expect(200, "/v1/intervals/3/regions", `"state":"carried_over"`, `"covered":2`)
		c.expect(404, "/v1/intervals/5", `"unknown"`)
		c.expect(404, "/v1/intervals/3?committed=true&wait=0.01", `"unknown"`)
		c.expect(200, "/v1/intervals?from=3", `{"outcomes":[],"next":3`)
	})
}

func TestAStreamTellsOfANoticeAndStillHasEveryOutcomeOnce(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		replica, _, c := staged(t, p)
		lines := bufio.NewReader(c.ask("GET", "/v1/stream?from=2").Body)
		must(lines.Discard(len("retry: 1000\n")))
		for _, step := range []struct {
			do   func(*apitest.State)
			want string
		}{
			{func(s *apitest.State) { s.Notice = p.Notice(1) }, "\nevent: notice\n"},
			{func(s *apitest.State) { s.Notice = p.Notice(2) }, "\nevent: notice\n"},
			{func(*apitest.State) { p.Refuse(1, "late") }, "\nid: 2\nevent: refusal\n"},
			{func(*apitest.State) { p.Refuse(2, "late") }, "\nid: 4\nevent: refusal\n"},
			{func(*apitest.State) { p.Save() }, "\nid: 5\nevent: dispatch\n"},
		} {
			replica.Change(step.do)
			replica.Show(p)
			head := ""
			for line := ""; !strings.HasPrefix(line, "data: "); line = must(lines.ReadString('\n')) {
				head += line
			}
			if head != step.want {
				t.Fatalf("got %q, want %q", head, step.want)
			}
		}
	})
}

// awaitLine reads a stream up to a line that holds all the texts.
func awaitLine(lines *bufio.Reader, texts ...string) {
	for {
		line := must(lines.ReadString('\n'))
		if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(line, text) }) {
			return
		}
	}
}

func TestWhileHalfOfARealPoolsAgentsAreAwayEveryReaderIsToldOfTheRefusal(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		l := startPoolWith(t, pool.Settings{StartMs: time.Now().UnixMilli(), PeriodMs: 5000, DeadlineMs: 5000})
		reader := l.client(client.Config{})
		defer reader.Close()
		next, stop := iter.Pull2(reader.Watch(ctx, 1))
		defer stop()
		var last *client.Outcome
		watchUntil := func(wanted func(*client.Outcome) bool) {
			for found := false; !found; found = wanted(last) {
				o, err, _ := next()
				if must(o, err); last != nil && o.First != last.Interval+1 {
					t.Fatalf("interval %d follows interval %d", o.First, last.Interval)
				}
				last = o
			}
		}
		watchUntil(func(o *client.Outcome) bool { return o.Saved })
		site, agent := l.caller(2), &caller{t: t, network: l.network, url: l.operators[0].URL}
		own := bufio.NewReader(agent.ask("GET", "/v1/regions/1/stream", "Authorization", "Bearer "+l.operators[0].Token).Body)
		for site.ask("GET", "/readyz").StatusCode != 200 && sleep.For(ctx, 10*time.Millisecond) {
		}
		public := bufio.NewReader(site.ask("GET", "/v1/stream?from=1").Body)
		l.agentStops[3]()
		l.agentStops[4]()

		watchUntil(func(o *client.Outcome) bool { return o.Pending })
		awaitLine(public, "event: notice")
		awaitLine(own, `"carried_over":true`, `"status":"refused","pending":true`)
		site.expect(200, "/v1/dispatch", `"state":"carried_over"`)
		for _, party := range []*caller{site, agent} {
			metrics := must(io.ReadAll(party.ask("GET", "/metrics").Body))
			if !regexp.MustCompile(`tieline_pending_intervals{.*} [1-9]`).Match(metrics) {
				t.Errorf("the metrics of %s have no pending interval", party.url)
			}
		}

		noticed := last.Interval
		l.startAgent(3)
		l.startAgent(4)
		watchUntil(func(o *client.Outcome) bool { return o.Saved })
		if o := must(reader.Outcome(ctx, noticed)); o.Saved || o.Pending {
			t.Errorf("the ledger has no refusal of interval %d", noticed)
		}
	})
}
