package admm

import "math"

// Prices are open to choice only where something fits exactly: a load that ends where an
// offer does, a generator as large as its line, two equal lines in series, or an island whose
// only generator is at its minimum. Round numbers and ramps make such fits common.
//
// So every limit gives way by a few watts, and every island's balance by less. The amounts
// follow from the numbers of the interval and the branch alone, and are far more than a
// check allows for rounding. Nothing then fits exactly, the market has one set of prices,
// and the ordinary check that only a full line has a price is also the check of this rule.
// It is the twin of the tilt on offers: see tieRise.
//
// In plain words, a limit that is met exactly has no price, and of the prices that are then left
// an island takes the one nearest to zero, which is that of the last MW that runs.
//
// The amounts change with the interval because generators ramp from their last outputs,
// and those have the last amounts in them.

// LeastSlackMW is how far limits give way in an interval in which nobody is absent. It is between
// slackMW and twice that, and intervals that are close together are far apart in it. The conversion
// forbids fusing the product with a later sum, since every processor must get the same bits.
func LeastSlackMW(interval uint64) float64 {
	return float64(slackMW * (1 + fraction(interval*golden)))
}

// branchSlackMW is how far a branch's limit gives way: by the slack, and by a share of spreadMW that
// is unrelated to any other branch's.
func branchSlackMW(branch int, slack float64) float64 {
	x := (uint64(branch) + math.Float64bits(slack)) * golden
	x = (x ^ x>>32) * golden
	return slack + float64(spreadMW*fraction((x^x>>29)*golden))
}

// islandSlackMW is how far an island may be out of balance. It is less than any branch's slack.
func islandSlackMW(slack float64) float64 { return max(min(slack/2, slackMW), islandShare*slack) }

// golden is 2^64 over the golden ratio.
const golden = 0x9e3779b97f4a7c15

func fraction(x uint64) float64 { return float64(x>>32) / (1 << 32) }
