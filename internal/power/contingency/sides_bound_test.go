package contingency_test

import (
	"fmt"
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/contingency"
)

// Odd seeds have capacitors, and those with the second bit have closed breakers.
func TestSidesBoundHowFarEveryEntryMovesEveryBranch(t *testing.T) {
	for seed := range longtest.Choose[uint64](1, 5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g, c := newLattice(3+seed), new(contingency.Screener)
			if seed == 4 {
				g = newStrip(3 + seed)
			}
			g.sided = true
			g.switchSome(int(seed) * 2)
			s, f, _ := g.briefed(t, c, 1)
			pairs := map[bool]int{} // by whether the entry is named
			for i := 0; i < len(s.views); i += longtest.Choose(8, 3) {
				f.EachSidedMove(c.Skeleton().Patch(i, &s.views[i], g.under), func(named bool, line int, movedMW float64, cleared bool) {
					if math.Abs(movedMW) < 1e-6 {
						return
					}
					pairs[named]++
					if cleared {
						t.Errorf("an entry (named: %v) moves branch %d by %g MW, which its sides rule out", named, line, movedMW)
					}
				})
			}
			if pairs[true] < 100 || pairs[false] < 100 {
				t.Errorf("too few pairs: %v", pairs)
			}
		})
	}
}
