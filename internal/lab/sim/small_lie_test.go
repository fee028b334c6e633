package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/contingency"
)

func TestALeaderThatLiesAboutAPairByAHairIsNamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	wantNamedForRaisingFactors(t, 5e-7)
}

// The witnesses refuse the round, and the next leader saves the honest dispatch. But a proof has too few digits to show the error.
func TestALeaderThatLiesAboutAPairInItsLastDigitsIsNamed(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `the leader is not named`) {
		return
	}
	wantNamedForRaisingFactors(t, 1e-14)
}

func wantNamedForRaisingFactors(t *testing.T, by float64) {
	s, honest := pairsBind(t)
	s.Faults = []Fault{lyingAboutPairs(PairLie{Name: " with factors a hair up", Pairs: eachPair(func(p *contingency.Pair) { p.Factor += by })})}
	r := play(t, s, allSaved, sameDispatch(honest))
	if r.Intervals[2].Turns == 0 {
		t.Fatal("the lie was not stopped")
	}
	if len(r.Named) == 0 {
		t.Error("the leader is not named")
	}
}
