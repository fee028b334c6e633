package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestOnlyARegionsAgentCanHaveANoteKeptAndOnlyItsOwn(t *testing.T) {
	p := pooltest.New(4, 3)
	roster := p.Pool.Current()
	note := func(region int) *signed.RevisionNote {
		n := &signed.RevisionNote{Region: region, Revision: signed.Revision{Version: 1, Count: 1}}
		n.Signature = p.Secret(pool.Agent(region)).Sign(n.Digest(roster))
		return n
	}
	raised := note(1)
	raised.Count++
	for name, c := range map[string]struct {
		region, signer int
		note           *signed.RevisionNote
		valid          bool
	}{
		"its own note":        {1, 1, note(1), true},
		"no note":             {1, 2, nil, true},
		"a stranger's":        {9, 1, nil, false},
		"another's note":      {1, 1, note(2), false},
		"another's signature": {1, 2, note(1), false},
		"a false note":        {1, 1, raised, false},
	} {
		q := &signed.Query{Region: c.region, Version: 1, Note: c.note}
		q.Signature = p.Secret(pool.Agent(c.signer)).Sign(q.Digest(roster))
		if err := q.Verify(p.Pool); (err == nil) != c.valid {
			t.Errorf("a query with %s: %v", name, err)
		}
	}
}
