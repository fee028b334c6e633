package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestNothingOfAnOutlookCountsInTheBindingRunOrInAnotherOutlook(t *testing.T) {
	p := pooltest.New(4, 2).WithOutlook(3)
	first := p.Outlook(p.Save())
	second := p.Outlook(p.Save())
	first.Save()
	advice := first.Save() // of interval 3, which is next in all three
	if err := advice.Verify(first.Pool); err != nil {
		t.Fatal(err)
	}
	if advice.Verify(p.Pool) == nil || advice.Verify(second.Pool) == nil {
		t.Error("an advisory dispatch verifies outside its outlook")
	}

	header := func(under *pooltest.Pool, update byte) signed.Header {
		h := signed.Header{Roster: under.Pool.Current().Hash, Interval: 3, Turn: 1, Round: 1, Leader: 1, Update: pool.Hash{update}}
		h.Sign(p.Secret(pool.Replica(1)))
		return h
	}
	runs := []*pooltest.Pool{p, first, second}
	for i, one := range runs {
		for j, other := range runs {
			proof := signed.ProveEquivocation(header(one, 1), header(other, 2))
			for k, judge := range runs {
				// An outlook goes on barring whoever has lied in the binding run.
				convicts := i == j && (i == k || one == p)
				if err := proof.Verify(judge.Pool); (err == nil) != convicts {
					t.Errorf("headers of runs %d and %d, judged in run %d: %v", i, j, k, err)
				}
			}
		}
	}
}
