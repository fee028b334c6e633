package admm

import (
	"math"
	"testing"
)

func TestSumsThatLimitTheSameFlowHaveSlacksFarApart(t *testing.T) {
	// A witness allows followsExcess tolerances on each of two sums, and this is one in a pool of 200 GW.
	const blurMW = 2 * followsExcess * (2*admitMW + relativeError/10*2e5) * 0.99
	for interval := range uint64(20) {
		slackMW := func(line, outage int) float64 {
			pair := Sum{Kind: PairSum, Group: line, Parts: []Part{{Branch: line, Weight: 1}, {Branch: outage, Weight: 0.5}}}
			return pair.SlackMW(LeastSlackMW(interval))
		}
		apart := func(line, outage, otherLine, otherOutage int) {
			if gap := slackMW(line, outage) - slackMW(otherLine, otherOutage); math.Abs(gap) < blurMW {
				t.Fatalf("interval %d: the slacks of pairs %d,%d and %d,%d differ by %g MW", interval, line, outage, otherLine, otherOutage, gap)
			}
		}
		for m := 10; m < 200; m++ {
			k := 1000 + 13*m
			for d := 1; d < slackSlots; d++ {
				apart(m, m+d, m+d, m)
				apart(m, k, m+d, k)
				apart(m, k, m, k+d)
			}
			for d := 1; d < outageStride-1; d++ {
				for e := 1; e < outageStride-1; e++ {
					apart(m, k, m+d, k+e)
					apart(m, k, m+d, k-e)
				}
			}
		}
	}
}
