package takeback

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model/market"
)

// A full room is still if none of its bids is marginal. Its price may then lie anywhere in a range, and a solver may leave it at
// one end, where some bid is just content. The least move of that bid's price would pass for a jump, and so leave watts in.
// So the room's price moves with it.

// Rooms are those of some Equations that have a price.
type Rooms struct {
	Rows     []int
	UsesOf   func(bid int) market.Uses
	Reprice  func(byRow map[int]float64) // adds to their prices in the last Solve
	Breaches func() []market.Breach      // of the last Solve
}

// Settle reprices the still rooms, if that leaves fewer breaches. It returns those that are left.
func (r Rooms) Settle(movers []Mover) []market.Breach {
	const passes = 3 // to reprice one room can unsettle a bid that another holds
	fewest := r.Breaches()
	if len(fewest) == 0 || len(r.Rows) == 0 {
		return fewest
	}
	still := map[int]bool{}
	for _, j := range r.Rows {
		still[j] = true
	}
	for _, v := range movers {
		for _, u := range r.UsesOf(v.Index) {
			delete(still, u.Row)
		}
	}
	left, undo := fewest, map[int]float64{}
	for range passes {
		moves := r.following(left, still)
		if len(moves) == 0 {
			break
		}
		for j, move := range moves {
			undo[j], still[j] = -move, false
		}
		r.Reprice(moves)
		left = r.Breaches()
		if len(left) < len(fewest) {
			fewest = left
			clear(undo)
		}
	}
	r.Reprice(undo)
	return fewest
}

// following has a still room take up each breach of a bid's price.
func (r Rooms) following(breaches []market.Breach, still map[int]bool) map[int]float64 {
	moves := map[int]float64{}
	for _, b := range breaches {
		if b.Kind != market.BidMargin {
			continue
		}
		uses := r.UsesOf(b.Index)
		at := slices.IndexFunc(uses, func(u market.Use) bool { return still[u.Row] && math.Abs(u.PerMW) == 1 })
		if at >= 0 && math.Abs(b.By) > math.Abs(moves[uses[at].Row]) {
			moves[uses[at].Row] = b.By / uses[at].PerMW
		}
	}
	return moves
}
