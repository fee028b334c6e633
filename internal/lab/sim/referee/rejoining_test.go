package referee

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The pool has several defences against a vote from behind, so no single planted bug
// shows that the referee would notice one. Here it is told of such votes directly.
func TestVoterThatIsBehindMayOnlyRestoreALostOutcome(t *testing.T) {
	p, voter := pooltest.New(4, 3).Pool, pool.Replica(1)
	for _, c := range []struct {
		name                          string
		committed                     uint64
		holders                       int
		diskLost, final, same, passes bool
	}{
		{"the outcome that was lost", 1, 2, true, true, true, true},
		{"no disk was lost", 1, 2, false, true, true, false},
		{"a majority still holds it", 1, 3, true, true, true, false},
		{"another outcome", 1, 2, true, true, false, false},
		{"an ordinary round", 1, 2, true, false, true, false},
		{"two outcomes behind", 2, 2, true, true, true, false},
	} {
		f, checker := newFacts(Config{Pool: func() *pool.Pool { return p }}), newRejoining()
		for n := uint64(1); n <= c.committed; n++ {
			f.history[n] = &signed.Outcome{Head: &dispatch.Head{Interval: n}}
		}
		f.committed = c.committed
		for id := 1; id <= c.holders; id++ {
			f.held[pool.Replica(id)], checker.onDisk[pool.Replica(id)] = c.committed, c.committed
		}
		started := Started{Party: voter, Forgetful: c.diskLost}
		f.take(0, started)
		if err := checker.check(f, started); err != nil {
			t.Fatal(err)
		}
		h := &signed.Header{Interval: 1, Final: c.final, Update: f.history[1].Digest()}
		if !c.same {
			h.Update[0]++
		}
		f.headers[h.Digest()], f.news.signed = h, []vote{{voter, h.Digest()}}
		if err := checker.check(f, Waited{}); (err == nil) != c.passes {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}
