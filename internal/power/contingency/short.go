package contingency

import (
	"math"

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
