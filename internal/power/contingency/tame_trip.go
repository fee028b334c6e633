package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// Nearly every trip that opens a breaker is tame. Its gains are about 1e15, but all that leaves the breaker's substation
// for each MW sent along it is about 1e-15, and is known to 16 digits of its own. So only the couplings among the
// members need fine parts, and the breakers beside them. The rest goes as for any other trip, and the usual bounds rule it out.
//
// A breaker between two boundary buses is first given a lift: see lift.go. A trip that is not tame is wide: see wide_trip.go.

// solveTame is solve for a trip that opens a stiff branch. It changes nothing unless it finds the trip tame.
func (t *trip) solveTame() bool {
	if slices.ContainsFunc(t.opened, lost.lacksDigits) {
		return false
	}
	trial := &trip{skeleton: t.skeleton, opened: slices.Clone(t.opened)}
	for i, k := range t.opened {
		ordinary := !k.branch.stiffTerms
		if !ordinary && len(t.leads) == 0 { // no list is of those that split a knot and lose a unit too
			trial.opened[i], ordinary = t.skeleton.lifted(k)
		}
		if !ordinary {
			return false
		}
	}
	trails, giveBack := trial.borrowTrails()
	defer giveBack()
	w := trial.invert(func(i int) []sparse.Wide { return trial.withCouplings(i, trial.liftedAmongOpened(trails, i)) })
	if w == nil || trial.doubted {
		return false
	}
	gains := make([][]float64, len(t.opened))
	for j, row := range w.gains {
		for _, gain := range row {
			gains[j] = append(gains[j], gain.Coarse)
		}
	}
	if !trial.keepsDigits(gains, trails) {
		return false
	}
	copy(t.opened, trial.opened)
	t.tame, t.gains = w, gains
	return true
}

// keepsDigits reports whether some gains magnify the rounding of plain solves no more than those of a trip that needs no sharpening.
func (t *trip) keepsDigits(gains [][]float64, trails *tripTrails) bool {
	// The product of two trails rounds by a share of their lengths, and the gains magnify that.
	longest, sent := 0.0, 0.0
	for j := range t.opened {
		k, gain := &t.opened[j].branch, dense.Largest(gains[j])
		if !within(mostPlainRadians, gain/k.mwPerRad) || !sparse.Stiff(k.mwPerRad) && !within(1/sharpShare, gain) {
			return false
		}
		length := math.Sqrt(dense.Dot(trails.opened[j], trails.opened[j]))
		longest, sent = max(longest, length), sent+float64(length*math.Abs(gain/k.mwPerRad))
	}
	return within(1/sharpShare, longest*sent)
}

// blur is by how much a trip's factors magnify rounding. Fine parts have taken care of a breaker's gains.
func (t *trip) blur() float64 {
	if t.tame != nil {
		return 1
	}
	return dense.Largest(t.gains...)
}

// besideOpened lists the region's breakers that are in the same knot as one that a tame trip opens, ascending. Those
// carry shares of 1, whose products with the gains cancel.
func (x *exposure) besideOpened(t *trip) (breakers []int) {
	for i := 0; t.tame != nil && x.inside != nil && i < len(t.opened); i++ {
		if k, own := x.inside.line(t.opened[i].Branch); own && x.inside.knotOf(k) != nil {
			breakers = append(breakers, x.inside.knotOf(k).breakers...)
		}
	}
	slices.Sort(breakers)
	return slices.Compact(breakers)
}

// findFactorsInKnots does so for all such breakers at once, since it takes solves for each member.
func (x *exposure) findFactorsInKnots(e *effect, breakers []int) {
	couplings := make([][]sparse.Wide, len(e.opened))
	for j := range e.opened {
		couplings[j] = x.couplingsOn(breakers, e.opened[j].Branch)
	}
	for i, at := range breakers {
		shares := make([]sparse.Wide, len(e.opened))
		moves, coupled := x.movable(at)
		if moves {
			shares = e.carriedWithLifts(&x.branches[x.targets[at].index])
		}
		for j, coupling := range couplings {
			if coupled && coupling != nil {
				shares[j] = shares[j].Plus(coupling[i])
			}
		}
		e.factors[at] = e.tame.factorsFrom(shares)
	}
}

// couplingsOn returns those of a member on some of the region's lines. It is nil unless the member is one too.
func (x *exposure) couplingsOn(lines []int, branch int) (shares []sparse.Wide) {
	k, own := x.inside.line(branch)
	if !own {
		return nil
	}
	if !within(fineMWPerRad, x.inside.lines[k].MWPerRad) {
		shares, _ = x.inside.fineCouplings(k, lines)
	}
	if shares != nil {
		return shares
	}
	for _, share := range x.inside.paths.Carried(k, lines, true) {
		shares = append(shares, sparse.Wide{Coarse: share})
	}
	return shares
}
