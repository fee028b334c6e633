package check

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/model"
)

func TestSumsThatLimitTheSameFlowHaveRelaxationsFarApart(t *testing.T) {
	// A witness allows FollowsExcess tolerances on each of two sums, and this is one in a pool of 200 GW.
	const blurMW = 2 * FollowsExcess * (2*AdmitMW + relativeError/10*2e5) * 0.99
	for interval := range uint64(20) {
		relaxationMW := func(line, outage int) float64 {
			pair := model.Sum{Kind: model.PairSum, Group: line, Parts: []model.Part{{Branch: line, Weight: 1}, {Branch: outage, Weight: 0.5}}}
			return pair.RelaxationMW(model.LeastRelaxationMW(interval))
		}
		apart := func(line, outage, otherLine, otherOutage int) {
			if gap := relaxationMW(line, outage) - relaxationMW(otherLine, otherOutage); math.Abs(gap) < blurMW {
				t.Fatalf("interval %d: the relaxations of pairs %d,%d and %d,%d differ by %g MW", interval, line, outage, otherLine, otherOutage, gap)
			}
		}
		for m := 10; m < 200; m++ {
			k := 1000 + 13*m
			for d := 1; d < model.RelaxationSlots; d++ {
				apart(m, m+d, m+d, m)
				apart(m, k, m+d, k)
				apart(m, k, m, k+d)
			}
			for d := 1; d < model.OutageStride-1; d++ {
				for e := 1; e < model.OutageStride-1; e++ {
					apart(m, k, m+d, k+e)
					apart(m, k, m+d, k-e)
				}
			}
		}
	}
}
