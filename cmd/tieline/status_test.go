package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

func TestStatusSaysWhyRegionsAreLeftOutAndQuotesTheReplicasWords(t *testing.T) {
	var out strings.Builder
	printRunning(&out, &replica.Snapshot{Phase: replica.Optimising, LeftOut: []replica.LeftOut{
		{Region: 2, Reason: "it is silent"}, {Region: 3, Reason: "x\x1b[2J"}, {Region: 5, Reason: "it is silent"},
	}})
	if want := "left out    2, 5: \"it is silent\"\nleft out    3: \"x\\x1b[2J\"\n"; !strings.Contains(out.String(), want) {
		t.Errorf("got %q, want %q", &out, want)
	}
}

func TestStatusBlamesTheClocksThatDifferFromMostEvenIfOneIsTheLeaders(t *testing.T) {
	const dayMs = 86_400_000
	var out strings.Builder
	printClocks(&out, &replica.Snapshot{Replica: 1, Clocks: []replica.ClockOffset{
		{Party: pool.Replica(2), AheadMs: dayMs}, {Party: pool.Replica(3), AheadMs: dayMs - 20},
		{Party: pool.Agent(1), AheadMs: dayMs}, {Party: pool.Agent(2), AheadMs: dayMs + 70_000},
	}})
	want := "clock       replica-1 is 86400.0 s behind the pool\nclock       agent-2 is 70.0 s ahead of the pool\nclocks      3 of 5 agree to within 20 ms\n"
	if out.String() != want {
		t.Errorf("got %q, want %q", &out, want)
	}
}

func TestStatusBlamesSilentReplicasOnlyIfTooFewAnswer(t *testing.T) {
	up, waiting := replicaStatus{Snapshot: new(replica.Snapshot)}, replicaStatus{Snapshot: &replica.Snapshot{AwaitsAgents: true}}
	for want, replicas := range map[string][]replicaStatus{
		"most replicas have heard too few agents": {waiting, waiting, up},
		"too few replicas answer":                 {waiting, {}, {}},
		"no majority of the replicas can vouch":   {waiting, up, {}},
	} {
		var out strings.Builder
		s := &poolStatus{majority: 2, State: "none", Replicas: replicas}
		if s.print(&out); !strings.Contains(out.String(), "UNCONFIRMED: "+want) {
			t.Errorf("got %s, want %q", &out, want)
		}
	}
}

func TestOneReplicaCannotHaveStatusCallAnybodyBarred(t *testing.T) {
	honest := &replica.Snapshot{Replica: 2, Leader: 2, Turn: 2, Barred: []pool.Party{pool.Agent(4)}}
	liar := &replica.Snapshot{Replica: 1, Leader: 1, Turn: 1000, Barred: []pool.Party{pool.Replica(2), pool.Replica(2)}}
	s := &poolStatus{majority: 2, Replicas: []replicaStatus{{URL: "one", Snapshot: liar}, {URL: "two", Snapshot: honest}, {URL: "three", Snapshot: honest}}}
	var out strings.Builder
	if s.print(&out); !strings.Contains(out.String(), "barred      agent-4\n") || strings.Contains(out.String(), "barred      replica-2") {
		t.Errorf("got %s", &out)
	}
}

func TestOneReplicaCannotKeepStatusFromPrintingJSON(t *testing.T) {
	p := pooltest.New(4, 2).Pool
	raw := fmt.Appendf(nil, `{"fingerprint":"%s","snapshot":{"opened":"2027-01-05T00:00:00+24:00"}}`, p.Fingerprint())
	if err := printIndented(io.Discard, replicaStatusOf(client.Status{Raw: raw}, p)); err != nil {
		t.Error(err)
	}
}

func TestStatusMakesNoDispatchLookBetterThanItIs(t *testing.T) {
	p, sites := apitest.NewSites(t, 4, func(id int, r *apitest.Replica) http.Handler { return api.New(api.Config{Replica: r, ID: id}) })
	p.InFormat(3).Save() // long ago
	sites.Show(p)
	expect := func(texts ...string) {
		t.Helper()
		var out strings.Builder
		askStatus(t.Context(), p.Pool, must(client.New(client.Config{Pool: p.Pool.Marshal()}))).print(&out)
		for _, text := range texts {
			if !strings.Contains(out.String(), text) {
				t.Errorf("it does not say %q:\n%s", text, &out)
			}
		}
	}
	expect("interval 1, out of date", "OVERDUE     interval 2 is past")
	for id := 1; id <= 3; id++ {
		sites[id].Change(func(s *apitest.State) { s.Notice = p.Notice(2) })
	}
	expect("interval 1, carried over", "refused     interval 3: \"too few agents", "by a notice")

	p.Refuse(2, "late")
	p.SaveSecure()
	p.SaveUnguarded()
	sites.Show(p)
	expect("UNGUARDED   not N-1 secure: region 4")
}

func TestNeitherASlowClockHereNorOneReplicaCanFalsifyAnAge(t *testing.T) {
	aged := func(age time.Duration) replicaStatus {
		return replicaStatus{lastKnown: lastKnown{7, age.Milliseconds()}}
	}
	d := &client.Outcome{Interval: 7, Opened: time.Now().Add(time.Hour)}
	for _, lie := range []time.Duration{0, 24 * time.Hour} {
		s := &poolStatus{majority: 2, Replicas: []replicaStatus{aged(lie), aged(3 * time.Minute), aged(3 * time.Minute)}}
		if age := s.poolTime(d).Sub(d.Opened); age != 3*time.Minute {
			t.Errorf("beside a replica that says %v, the age is %v", lie, age)
		}
	}
}

func TestTheDemoPutsNoIntervalZeroInForce(t *testing.T) {
	if said := describeInForce(0); strings.Contains(said, "interval") {
		t.Error(said)
	}
}

func TestStatusGoesByTheAmendmentsThatItHasRead(t *testing.T) {
	p, sites := apitest.NewSites(t, 4, func(id int, r *apitest.Replica) http.Handler { return api.New(api.Config{Replica: r, ID: id}) })
	founded := p.Pool
	p.Rotate(pool.Agent(1))
	p.Save()
	sites.Show(p)
	if s := askStatus(t.Context(), founded, must(client.New(client.Config{Pool: founded.Marshal()}))); s.names.Version != 2 {
		t.Errorf("it goes by version %d", s.names.Version)
	}
}
