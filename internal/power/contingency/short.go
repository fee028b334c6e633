package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/sparse"
)

// A very short line carries nearly all of what is sent between its ends, so 1 less its Self has few digits, and its LODFs are
// quotients by that. Its region therefore adds up what leaves one end by the other lines, which has them all. It then sends a hair
// over 1 MW, so that just 1 less the Self that it states goes round. Its couplings grow by that hair, and its stated weight shrinks.

// A transfer is what a region sends between the ends of one of its lines, to measure that line's loss.
type transfer struct {
	self, sentMW float64
	wide         bool // it is solved with fine parts
}

// transferAlong takes a line whose loss is not that of a breaker.
func (in *Inside) transferAlong(k int) transfer {
	plain := transfer{in.paths.Carried(k, []int{k}, in.stiff)[0], 1, in.stiff}
	if !within(shortShare, 1-plain.self) || !in.loses(k) {
		return plain
	}
	round := in.roundShare(k)
	if !(round > leastShortShare) {
		return plain
	}
	self := 1 - round
	if 1-self < round { // a weight that grew could pass for a breaker's
		self = math.Nextafter(self, 0)
	}
	return transfer{self, (1 - self) / round, true}
}

// roundShare is how much of 1 MW sent between a line's ends takes the other lines, while the boundary's angles are held.
func (in *Inside) roundShare(k int) (share float64) {
	edges, linesAt := in.paths.Edges(), in.linesAt()
	end, outward := edges[k].From, 1.0
	if there := linesAt[edges[k].To]; linesAt[end] == nil || there != nil && len(there) < len(linesAt[end]) {
		end, outward = edges[k].To, -1
	}
	for i, mw := range in.paths.Carried(k, linesAt[end], true) {
		switch l := linesAt[end][i]; {
		case l == k:
		case edges[l].From == end:
			share += mw
		default:
			share -= mw
		}
	}
	return float64(outward * share)
}

// linesAtInnerBuses lists them by node. A boundary bus has nil.
func linesAtInnerBuses(paths *sparse.Paths) [][]int {
	lines := make([][]int, paths.Nodes())
	for l, e := range paths.Edges() {
		lines[e.From], lines[e.To] = append(lines[e.From], l), append(lines[e.To], l)
	}
	for _, bus := range paths.Factor().Kept {
		lines[bus] = nil
	}
	return lines
}

// wideShares returns what some lines carry of 1 MW sent along one while the region's ties are open, less what their terms and the
// links make of that. So it is a coupling that also makes up for the rounding of those. It is nil if the region cannot be solved alone.
func (in *Inside) wideShares(k int, alone sparse.Vector, lines []int) (shares []sparse.Wide) {
	shareOf := in.wideTransfer(k, alone)
	for i := 0; shareOf != nil && i < len(lines); i++ {
		shares = append(shares, shareOf(lines[i], in.interior.Terms(lines[i])))
	}
	return shares
}

// sentAlone returns the angles when a line's weight is sent along it while the region's ties are open, if those can be told.
func (in *Inside) sentAlone(k int) (angles sparse.Vector) {
	if in.alone() == nil {
		return angles
	}
	return in.alone().along(k)
}

// wideTransfer returns a function that gives one of those shares, for a line and its terms. It is nil when they are.
func (in *Inside) wideTransfer(k int, angles sparse.Vector) func(l int, terms []Term) sparse.Wide {
	own, linked := in.alone(), in.linked()
	if own == nil || linked == nil {
		return nil
	}
	lost := own.edges[k]
	var boundary sparse.Vector
	if in.hasFineTerms(k) {
		boundary = in.atBoundary(angles)
	} else {
		boundary = linked.angles(in.interior.Terms(k))
	}
	return func(l int, terms []Term) sparse.Wide {
		e := own.edges[l]
		mw := angles.At(e.From).Minus(angles.At(e.To)).Times(e.Weight)
		return mw.Minus(wideFlowMW(terms, boundary, 0)).Over(lost.Weight)
	}
}

// fineSelf completes a line's entry in the sheet. With large terms, what goes round it is a small difference of the links that stand for it.
func (in *Inside) fineSelf(k int, entry Line) float64 {
	large := func(t Term) bool { return !within(fineMWPerRad, t.MWPerRad) }
	if !slices.ContainsFunc(entry.Terms, large) || !in.loses(k) || in.losesBreaker(k) {
		return 0
	}
	shares := in.wideShares(k, in.sentAlone(k), []int{k})
	if shares == nil {
		return 0
	}
	rest := sparse.Wide{Coarse: 1}.Minus(shares[0]).Times(in.lines[k].MWPerRad).Over(entry.MWPerRad)
	return 0 - finePart(rest, 1-entry.Self)
}

// finePart is what a stated share leaves out. It is 0 if that is more than rounding, as when the region alone nearly resonates.
func finePart(share sparse.Wide, stated float64) float64 {
	if fine := share.Minus(sparse.Wide{Coarse: stated}).Coarse; within(maxFineShare, fine) {
		return fine + 0
	}
	return 0
}
