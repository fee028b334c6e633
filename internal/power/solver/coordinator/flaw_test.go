package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/model/market"
)

// Anyone can send a proof about any stage: an ADMM round, a request for data, or a central solve.
func TestDisprovingAnUpdateSolvesNothing(t *testing.T) {
	for _, p := range []*testPool{newTestPool(), overduePool()} {
		p.before = func(iv *interval) {
			for _, overdue := range []bool{false, true} {
				u, err := (&Solver{Overdue: overdue}).Solve(iv.in)
				if err != nil {
					t.Fatal(err)
				}
				for _, lie := range []float64{0, 5} {
					u.Slices[0].Prices[0] += lie
					m, _ := market.New(iv.in, hard)
					if flaw := examine.Update(m, u).Flaw; (flaw != nil) != (lie != 0) || flaw != nil && flaw.What == "" {
						t.Errorf("with a price that is out by %v, the flaw is %+v", lie, flaw)
					}
					if m.Factor != nil { // the tests of the tree see that it has no solver to call
						t.Error("it has factorised the grid")
					}
				}
			}
		}
		p.solve(t, ring())
	}
}
