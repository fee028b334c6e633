package takeback

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// Where the data lie within a few watts of a jump in price, a whole take-back would cross that jump. Any agent can
// arrange that with its own data. So only the causes that lead across are cut back, and all the others stay whole.

const (
	// A cut can lead to another breach, by ending a push against it. The first passes cut just enough. The later ones
	// drop whole causes, so that two breaches cannot take turns for ever.
	gentlePasses, cuttingPasses = 6, 24
	// passNs bounds the work of a pass. Thousands of breaches that have one cause all end with the first.
	passNs = 1.4e8
	// A price that moves by so much for each MW of a debt has no offer to hold it: limits that bound the same flow pull it apart.
	runawayPerMW = 1e9
)

// cutBack cuts causes until the take-back passes no bound. It returns the breaches that it could not end.
func (t *Taker) cutBack(breaches []market.Breach) []market.Breach {
	for pass := 0; pass < cuttingPasses && len(breaches) > 0; pass++ {
		solvedMW := slices.Clone(t.causesMW)
		for _, b := range t.fairShare(breaches, 1+int(passNs/t.equations.SensitivitiesNs())) {
			t.cut(b, solvedMW, pass >= gentlePasses)
		}
		if slices.Equal(solvedMW, t.causesMW) {
			break
		}
		breaches = t.solve()
	}
	return breaches
}

// fairShare picks up to so many breaches. The regions that have the fewest come first, so that one with thousands keeps no other waiting.
func (t *Taker) fairShare(breaches []market.Breach, most int) []market.Breach {
	if len(breaches) <= most {
		return breaches
	}
	counts := map[int]int{}
	for _, b := range breaches {
		counts[t.equations.Owner(b.Figure)]++
	}
	slices.SortStableFunc(breaches, func(a, b market.Breach) int {
		return counts[t.equations.Owner(a.Figure)] - counts[t.equations.Owner(b.Figure)]
	})
	return breaches[:most]
}

// cut ends a breach that was measured with some earlier causes. It begins with the causes that push hardest.
func (t *Taker) cut(b market.Breach, earlierMW []float64, wholly bool) {
	const enough = 1e-9 // of the breach: what is left is rounding
	byPush, byDebt := t.equations.Sensitivities(b.Figure)
	for n, mw := range t.heldMW {
		if mw != 0 {
			byPush[n] = 0
		}
	}
	if dense.Largest(byDebt) > runawayPerMW { // the figure jumps, so none of its move is real
		b.By = b.Move
	}
	left, shares, pushers := 1.0, make([]float64, len(t.causesMW)), []int(nil)
	for c, perMW := range slices.Concat(byPush, byDebt) {
		left -= perMW * (earlierMW[c] - t.causesMW[c]) / b.By
		shares[c] = perMW * t.causesMW[c] / b.By
		if shares[c] > enough {
			pushers = append(pushers, c)
		}
	}
	slices.SortStableFunc(pushers, func(x, y int) int { return cmp.Compare(shares[y], shares[x]) })
	for _, c := range pushers {
		if !(left > enough) {
			return
		}
		if wholly || left >= shares[c] {
			t.causesMW[c] = 0
		} else {
			t.causesMW[c] *= 1 - left/shares[c]
		}
		left -= shares[c]
	}
}
