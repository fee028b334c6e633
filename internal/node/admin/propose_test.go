package admin

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func withDeadline(ms int64) func(pool.Settings, *grid.Directory) (pool.Settings, error) {
	return func(s pool.Settings, _ *grid.Directory) (pool.Settings, error) {
		s.DeadlineMs = ms
		return s, nil
	}
}

// pass has every region consent to a proposal while an interval is open, with the checks given, and amends the pool.
func pass(t *testing.T, p *pooltest.Pool, open uint64, o Proposal, consenting Checks) (said string, err error) {
	var report Report
	now := p.Pool.Newest().Settings.Opening(open)
	a, _, err := o.Draft(&report, p.Pool, now)
	if err != nil {
		return "", err
	}
	for _, m := range p.Pool.Newest().Agents {
		party := &folder.Party{Dir: t.TempDir(), Config: folder.Config{Party: m.Party}, Keys: pool.Keyring{p.Secret(m.Party)}}
		c, err := consenting.Consent(party, p.Pool, a, "", now)
		if err != nil {
			return "", fmt.Errorf("no consent: %w", err)
		}
		a.Add(c.Consent)
	}
	p.Pool = must(p.Pool.Amend(a))
	return report.String(), nil
}

func TestAScheduledAmendmentComesIntoForceEarlyOnlyIfAllSaySo(t *testing.T) {
	p := pooltest.New(4, 2)
	_, err := pass(t, p, 10, Proposal{FirstInterval: "10", Settings: withDeadline(70_000)}, Checks{})
	pooltest.WantError(t, err, "interval 10 has opened already")
	_, err = pass(t, p, 10, Proposal{FirstInterval: "2026-01-01T01:37:00Z", Settings: withDeadline(70_000)}, Checks{})
	pooltest.WantError(t, err, "give 2026-01-01T01:35:00Z or 2026-01-01T01:40:00Z")
	said := must(pass(t, p, 10, Proposal{FirstInterval: "2025-12-31T20:35:00-05:00", Settings: withDeadline(70_000)}, Checks{}))
	if !strings.Contains(said, "waits until interval 20, at 2026-01-01T01:35:00Z") {
		t.Errorf("the operators are told: %s", said)
	}
	for _, c := range []struct {
		open, first           uint64
		proposing, consenting Checks
		says                  string
	}{
		{open: 18, says: "version 2 is to wait until interval 20"},
		{open: 10, first: 19, says: "version 2 is to wait until interval 20"},
		{open: 18, proposing: Checks{Early: true}, says: "no consent: version 2 is to wait"},
		{open: 18, proposing: Checks{Early: true}, consenting: Checks{Early: true}},
		{open: 10, first: 20},
		{open: 19},
	} {
		_, err := pass(t, p.Fork(), c.open, Proposal{FirstInterval: fmt.Sprint(c.first), Settings: withDeadline(80_000), Checks: c.proposing}, c.consenting)
		if !strings.Contains(fmt.Sprint(err), cmp.Or(c.says, "<nil>")) {
			t.Errorf("%+v gets: %v", c, err)
		}
	}
	_, err = pass(t, p, 30, Proposal{FirstInterval: "40", Remove: []string{"agent-4"}, Settings: withDeadline(70_000)}, Checks{})
	pooltest.WantError(t, err, "only for a change of equipment or settings")
}

func TestAPoolShrinksBelowFourOnlyIfAllSaySo(t *testing.T) {
	p, small := pooltest.New(5, 2), Checks{AllowSmall: true}
	without := func(agent string, checks Checks) Proposal {
		return Proposal{Remove: []string{agent}, Settings: withDeadline(60_000), Checks: checks}
	}
	must(pass(t, p, 1, without("agent-5", Checks{}), Checks{}))
	p = pooltest.New(4, 2)
	_, err := pass(t, p, 1, without("agent-4", Checks{}), small)
	pooltest.WantError(t, err, "can never be amended")
	_, err = pass(t, p, 1, without("agent-4", small), Checks{})
	pooltest.WantError(t, err, "no consent: a pool of 3 regions")
	must(pass(t, p, 1, without("agent-4", small), small))
	must(pass(t, p, 1, Proposal{Settings: withDeadline(70_000)}, Checks{})) // it is small already
}
