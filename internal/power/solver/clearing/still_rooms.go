package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/takeback"
)

// A full room is still if none of its bids is marginal. Its price may then lie anywhere in a range, and an auction leaves it at
// one end, where some bid is just content. The least move of that bid's price would pass for a jump, and so leave watts in.
// So the room's price moves with it. A central solve needs none of this, since it ends inside the range.

// repriceStillRooms takes the breaches of the last Solve, and returns those that are left. It changes nothing unless they are fewer.
func (t *roundBack) repriceStillRooms(breaches []market.Breach) []market.Breach {
	const passes = 3 // to reprice one room can unsettle a bid that another holds
	if len(breaches) == 0 || len(t.rooms) == 0 {
		return breaches
	}
	still := map[int]bool{}
	for _, j := range t.rooms {
		still[j] = true
	}
	for _, v := range t.movers {
		for _, u := range t.problem.UsesOf(v.Index) {
			delete(still, u.Row)
		}
	}
	best, left := slices.Clone(t.back.Multipliers), breaches
	for pass := 0; pass < passes && t.followBids(left, still); pass++ {
		left = t.problem.Breaches(t.point, t.back, takeback.Tolerance)
		if len(left) < len(breaches) {
			best, breaches = slices.Clone(t.back.Multipliers), left
		}
	}
	copy(t.back.Multipliers, best)
	return breaches
}

// followBids has a still room take up each breach of a bid's price, and reports whether any could. No room is used again.
func (t *roundBack) followBids(breaches []market.Breach, still map[int]bool) bool {
	moves := map[int]float64{}
	for _, b := range breaches {
		if b.Kind != market.BidMargin {
			continue
		}
		uses := t.problem.UsesOf(b.Index)
		at := slices.IndexFunc(uses, func(u market.Use) bool { return still[u.Row] && math.Abs(u.PerMW) == 1 })
		if at >= 0 && math.Abs(b.By) > math.Abs(moves[uses[at].Row]) {
			moves[uses[at].Row] = b.By / uses[at].PerMW
		}
	}
	for j, move := range moves {
		t.back.Multipliers[j] += move
		delete(still, j)
	}
	return len(moves) > 0
}
