package pool

import (
	"strings"
	"testing"
)

const testName = "westmark"

var testSettings = Settings{StartMs: 1000, PeriodMs: 300_000, DeadlineMs: 60_000, MaxAbsent: 1}

// secretOf is a party's generation of keys; generation 0 founds the pool.
func secretOf(p Party, generation byte) *Secret {
	return SecretFromSeed([32]byte{byte(p.Role), byte(p.ID), generation})
}

// territoryOf lays regions in a row. Region n has buses 10n and 10n+1,
// generator n and line n, and tie 100+n leads to the next.
func territoryOf(n int) Territory {
	t := Territory{Buses: []int{10 * n, 10*n + 1}, Gens: []int{n}, Lines: []int{n}}
	t.GenBuses = []int{10 * n}
	if n > 1 {
		t.Ties = append(t.Ties, Tie{Branch: 99 + n, From: 10*n - 9, To: 10 * n, Neighbour: n - 1, MWPerRad: 500})
	}
	t.Ties = append(t.Ties, Tie{Branch: 100 + n, From: 10*n + 1, To: 10*n + 10, Neighbour: n + 1, MWPerRad: 500})
	return t
}

func enrolled(p Party, generation byte) *Member {
	m := Member{Party: p, Address: "replica.example.net:7111"}
	if !p.IsReplica() {
		m = Member{Party: p, Territory: territoryOf(p.ID)}
	}
	return Enrol(testName, m, secretOf(p, generation))
}

// founding has three replicas and four agents, of whom three are a quorum.
func founding() Founding {
	f := Founding{Name: testName, Settings: testSettings}
	for _, p := range []Party{Replica(1), Replica(2), Replica(3), Agent(1), Agent(2), Agent(3), Agent(4)} {
		f.Members = append(f.Members, enrolled(p, 0))
	}
	return f
}

func (f *Founding) member(p Party) *Member {
	for _, m := range f.Members {
		if m.Party == p {
			return m
		}
	}
	panic("no such member")
}

// resign is what a member can always do to an enrolment that it has doctored.
func resign(m *Member) { m.Signature = secretOf(m.Party, 0).Sign(m.digest()) }

func proposal(p *Pool, enrol ...*Member) *Amendment {
	return &Amendment{Version: p.Current().Version + 1, Parent: p.Current().Hash, Reason: "a test", Enrol: enrol}
}

// consented adds the consents of these regions, by their founding keys.
func consented(a *Amendment, regions ...int) *Amendment {
	for _, region := range regions {
		signAs(a, region, secretOf(Agent(region), 0))
	}
	return a
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func refused(t *testing.T, err error, because string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), because) {
		t.Fatalf("got %v, want an error about %q", err, because)
	}
}

// signAs adds a region's consent, by any key and with no check.
func signAs(a *Amendment, region int, secret *Secret) {
	a.Add(Consent{region, secret.Sign(a.Digest())})
}
