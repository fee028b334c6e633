package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/sparse"
)

// A branch is a line or a tie, as the skeleton sees it.
type branch struct {
	id, regionIndex int
	tie             bool
	terms           []Term // over the skeleton's buses
	mwPerRad        float64
	self, fineSelf  float64
	shiftMW         float64 // of a tie
	spans           bool    // its terms lie in several of the skeleton's pieces, so it counts as a bridge
	stiffTerms      bool    // as a closed breaker's between boundary buses: see hasStiffTerms
	// shares is nil unless the terms are heavy. It then gives, for each bus, how much the branch carries of 1 MW put in there.
	shares func() []float64
	// opening is nil unless the branch is a stiff contingency: see breaker.go.
	opening *opening

	// measure sets these.
	round     float64 // how much of a transfer between its ends goes round it, in units of what makes a bridge
	gain      float64 // 0 unless it is a contingency, and no bridge
	size      float64 // how much of that transfer leaves the region
	listed    bool    // the pool counts it among its contingencies
	tieFactor float64 // its largest LODF on any tie, or 0 if that is known to be ordinary
}

func (s *Skeleton) newBranch(regionIndex int, l Line) branch {
	terms := slices.Clone(l.Terms)
	for i := range terms {
		terms[i].Bus += s.start[regionIndex]
	}
	spans := slices.ContainsFunc(terms, func(t Term) bool { return s.piece[t.Bus] != s.piece[terms[0].Bus] })
	return branch{id: l.Branch, regionIndex: regionIndex, terms: terms, mwPerRad: l.MWPerRad, self: l.Self, fineSelf: l.FineSelf,
		spans: spans, stiffTerms: s.hasStiffTerms(terms), shares: s.heavyShares(terms)}
}

// measure takes the branch's own flow, by way of the skeleton, for 1 MW sent between its ends.
func (k *branch) measure(carried float64, listed bool) {
	const rounding = 1e-14
	share := 1 - k.self - carried
	if k.spans {
		share = 0
	}
	k.round, k.gain, k.size, k.listed = math.Abs(share)/(float64(bridgeShare*math.Abs(1-k.self))+rounding), 0, k.leaving(), listed
	if listed && !k.bridge() {
		k.gain = 1 / share
	}
}

// leaving works out the branch's size.
func (k *branch) leaving() (size float64) {
	for _, t := range k.terms {
		size += math.Abs(t.MWPerRad/k.mwPerRad) / 2
	}
	return size
}

func (k *branch) bridge() bool { return !(k.round > 1) }

// radial reports whether no outage changes the branch's flow. A closed breaker carries all of a transfer between its
// ends even in a loop, and so may look like a bridge. Its factors are worked out, and are zero if it is one.
func (k *branch) radial() bool { return k.bridge() && (k.spans || !sparse.Stiff(k.mwPerRad)) }

// unmoved reports whether no outage outside its region changes the branch's flow.
func (k *branch) unmoved() bool { return len(k.terms) == 0 || k.radial() }

// strength is how many MW the loss of k moves between its region's ports.
func (k *branch) strength(flowMW float64) float64 { return math.Abs(k.gain*flowMW) * k.size }

// lodf takes a line's flow for 1 MW sent between k's ends, while k is still in service.
func (k *branch) lodf(share float64) float64 {
	if factor := share * k.gain; math.Abs(factor) > noFactor {
		return factor
	}
	return 0
}

// outside reports whether a branch is not one of the lines of the region at an index.
func (k *branch) outside(regionIndex int) bool { return k.tie || k.regionIndex != regionIndex }
