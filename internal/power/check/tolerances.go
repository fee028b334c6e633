package check

import (
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// What a region tolerates in a dispatch that it signs. Each is a small multiple
// of the stopping rule, so that a converged round passes, and no more, because
// a coordinator could use up every region's tolerance in the same direction.
const (
	// signedMismatchMW is allowed once between the scheduled injections and the
	// flows at the border, and once for each share (see interior.Size) between those
	// injections and the region's outputs.
	signedMismatchMW = 1.5 * model.ConvergedMismatchMW
	signedOverloadMW = 3e-4                          // a line's flow is worked out from published outputs,
	signedTieMW      = 3 * model.ConvergedOverloadMW // and a tie's from the angles
	// signedStrain is by how many times PriceError a boundary price may differ from
	// the one that its neighbours' prices imply. That is $1e-9/MWh at ordinary prices.
	signedStrain = 10
)

// A ToleranceFactor is a multiple of a check's tolerances. Each party that checks a thing
// has more than the one before it, by far more than processors differ.
type ToleranceFactor = float64

const (
	// OwnTolerance is for a region's check of its own claim. Replicas check that with
	// a factor of 1, so rounding cannot make the region look guilty.
	OwnTolerance ToleranceFactor = 0.9
	// borderTolerance is for the replicas' check of a border. A region signs with a
	// factor of 1, so it never has to decline a dispatch that they have passed.
	borderTolerance ToleranceFactor = 0.9
)

// A schedule is checked by running, for every region, the very checks that the
// region and the replicas will make of its claim, and later of its border. Each
// step from leader to witness to region has more tolerance than the last. So a region
// never has to decline a schedule that an honest witness accepted, and a leader
// cannot get it left out by aiming at the edge of a tolerance.
const (
	IssuedTolerance  ToleranceFactor = 0.7
	FollowsTolerance ToleranceFactor = 0.8
	ProvenTolerance  ToleranceFactor = 10
)

// RoundingOf widens a tolerance on prices so high that rounding would fill it.
func RoundingOf(prices []float64) float64 { return max(1, dense.Largest(prices)/1e6) }

// mostPriceTolerance bounds those that grow with a region's highest price, which a neighbour's capacitor can make vast.
// A dispatch whose rounding is more than this is not signed.
const mostPriceTolerance = 0.004

// An island's injections are added up to within SummedMW at each piece of a region, and a share of the terms'
// sizes for the order of the additions. Thousands of those together are far less than the island's relaxation.
const (
	SummedMW    = 1e-10
	summedShare = 1e-14
)

// ProvenMissMW is the least by which a proof of infeasibility must miss.
const ProvenMissMW = 1e-6 // a smaller miss could be rounding
