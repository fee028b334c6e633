package coordinator

import (
	"time"

	"tieline.dev/tieline/internal/power/contingency"
)

// The stages of an interval (see market/clock.go), and when the last gives up. Under plain ADMM the clock
// starts at 0. Otherwise it starts at BidStep, or ColdSteps before that if the regions know no prices.
const (
	maxCentralIterations = 400 // an honest pool takes 20 to 40; a cascade of pairs may take more: see whole.solve
	// A network resonates if 1 MW drives more than so many round a loop. The same holds after an outage.
	mostMagnification = contingency.MostFactor
	cancellingGain    = 1e4 // a watt that is lost in rounding then moves a flow by 0.01 MW
	tetherMWPerRad    = 1e5 // see tetherPrices
	// The rounding of a schedule's outputs may move a flow by so much, and by a share of the largest: see rings.
	ringingMW, ringingShare = 3e-7, 1e-13
)

// An ordinary round gets one part in roundParts of the time that is left, and then asks for the central solve. So
// the leader's try and the witnesses' fit in one turn, however many limits a region has made bind. A very
// large pool's round gets roundBusTime for each boundary bus, or roundLineTime for each line, up to one part in largeRoundParts.
const (
	roundParts, largeRoundParts = 16, 4
	roundBusTime                = 2 * time.Millisecond
	roundLineTime               = 200 * time.Microsecond
)

// How a central solve takes in pairs. These change how long it takes, and never its answer: see journal/decisions/central-solve.md.
const (
	firstScreenedGap = 1e4 // $/h; the flows are too wild before
	floodedPairs     = 3   // for each branch: see flooder
	floodedOwnPairs  = 2   // of those, whose outages are its own too
	// A region's lines are looked ahead on after so many passes, and it is suspected after so many: see cascade.go.
	// An honest pool needs one or two, and the wildest offers or ratings nine.
	cascadePasses, longCascadePasses = 8, 12
	// They are screened again once the gap has fallen so many times, after new pairs and after none.
	busyFall, quietFall = 20, 1e4
	// Or after so many iterations. In a shortage that fall can take fifty, and a pair that is found then undoes them all.
	unscreenedSteps = 8
	// The method goes back to a gap of so many times what the worst new pair's overload costs, or all of theirs.
	worstRewound, totalRewound = 0.1, 1e-4
)

// Bounds on Progress.
const (
	maxLead       = 8   // rounds that are worth sending ahead of the slowest region's answer
	trackedRounds = 256 // rounds that Progress remembers
)
