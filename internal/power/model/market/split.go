package market

import (
	"math"

	"tieline.dev/tieline/internal/power/model"
)

// split goes on from a group's least curtailment, and its shares, to the split that model/split.go describes.
//
// Each column's price is measured from the worths that the least curtailment has. The vast terms then cancel before any digit is lost.
func split(s *simplex, g group, pieces []linkPiece, islands []totals, shares []float64) {
	d := descent{simplex: s, prices: make([]float64, len(s.columns)), rises: make([]float64, len(s.columns))}
	for row := range g.islands {
		first := islandColumns * row
		d.prices[first+exportsColumn] = priceOf(0, s.worth(row))
		for k, sign := range signs {
			j := first + importGivesWayColumn + k
			d.prices[j] = priceOf(1, -sign*s.worth(row))
			if mostMW := s.columns[j].high; mostMW > leastCost {
				d.rises[j] = model.ShareRise / mostMW
			}
		}
	}
	for k, p := range pieces {
		j := islandColumns*len(g.islands) + k
		d.prices[j] = priceOf(-s.worth(p.rows[0]), float64(p.ShiftFactors[1]*s.worth(p.rows[1])))
		if shares[g.islands[p.rows[0]]] != 0 && shares[g.islands[p.rows[1]]] != 0 { // no split moves any other link
			d.prices[j], d.rises[j] = d.prices[j]+p.Price, p.Rise
		}
	}
	d.run()
	for row, island := range g.islands {
		sign := math.Copysign(1, shares[island])
		if worth := sign * s.worth(row) / model.WorthPrice; shares[island] != 0 && worth > leastCost {
			shares[island] = sign * model.SplitShareFor(worth, s.curtailedMW(row, sign), islands[island].heldMW(sign))
		} else {
			shares[island] = 0
		}
	}
}

// priceOf is that of two worths together. It is 0 if they cancel but for rounding.
func priceOf(a, b float64) float64 {
	const roundedShare = 1e-14
	if math.Abs(a+b) <= roundedShare*math.Abs(a) {
		return 0
	}
	return float64(model.WorthPrice * (a + b))
}
