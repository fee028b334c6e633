package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A large factor is a quotient by what is left when a loop's reactances all but cancel. The equivalents are rounded, so it loses as
// many digits as it has before its point, and prices and overloads that it has magnified then miss their tolerances.
// A central solve has every region's lines. It works out such a factor again from those, to the last digit.

// MostRoundedFactor is the largest that a dispatch takes from the equivalents.
const MostRoundedFactor = 100

// equivalentDigits is the share by which an equivalent may be off. Each bus that it leaves out adds a rounding: we have seen 6e-15.
// This adds more than exactMW allows anyway only if an outage moves a line by tens of GW, or its gain is far above its factor.
const equivalentDigits = 2e-14

// refinedBy is how far a pair's factors by the equivalents may be from those by the whole grid. It takes the largest of them.
func refinedBy(factor, blur float64) float64 {
	if within(MostRoundedFactor/2, factor) {
		return 0
	}
	return equivalentDigits * max(math.Abs(blur), math.Abs(factor)) * math.Abs(factor)
}

// refinedMW is the same for its flow. It takes those of the lost branches.
func refinedMW(factor, blur float64, lostMW ...float64) (mw float64) {
	for _, flowMW := range lostMW {
		mw += refinedBy(factor, blur) * math.Abs(flowMW)
	}
	return mw
}

// shareTolerance is how far each share of a named contingency's pair may be off. It takes the largest of them.
// Unless its gains were sharpened, they also have the rounding of the skeleton's solve, which a very short line magnifies.
// So they get what one branch's factor does.
func shareTolerance(factor, blur float64) float64 {
	tolerance := refinedBy(factor, blur)
	if tolerance > 0 && within(1/sharpShare, blur) {
		tolerance += blurred(signedFactor, factor, blur)
	}
	return tolerance
}

// sameShares allows each factor to be off by so much.
func sameShares(stated, due []Share, tolerance float64) bool {
	return slices.EqualFunc(stated, due, func(s, d Share) bool {
		return s.Region == d.Region && s.Branch == d.Branch && within(tolerance, s.Factor-d.Factor)
	})
}

// NeedsWholeGrid reports whether the equivalents have too few digits for the pair's factors. Those of a lost unit are left as they are.
func (p Pair) NeedsWholeGrid() bool {
	return !within(MostRoundedFactor, p.Factor) && !slices.ContainsFunc(p.Shares, func(s Share) bool { return grid.IsLead(s.Branch) })
}
