package region

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// An aggregate has a shift factor for each monitored line, and those are most of what a large region says in a round. But none
// is taken in a round that may be the last, so no dispatch rests on their digits. They need only price the aggregate well enough
// that it is seldom taken unless a member wants to move. The further a band is from its price, the fewer digits that takes.
// If one is taken all the same, the price has come near its members, whose next band then has more digits.

const (
	manyColumns  = 64          // fewer are not worth any loss of digits
	coarsestStep = 1.0 / 65536 // of a shift factor: 0.015 MW for each 1,000 that are taken
)

// aggregates are those of a state's pools, without their effects on rooms and requirements. Each takes a solve of the whole region.
func (r *Region) aggregates(s *state, prices []float64) (bids []model.Bid) {
	const entryNs = 5
	bids = slices.Grow(bids, len(s.pools))[:len(s.pools)]
	dense.InRuns(len(bids), entryNs*r.Network.Factor().Size(), func(from, to int) {
		for k := from; k < to; k++ {
			bids[k] = r.aggregate(s.pools[k], s.monitored)
		}
	})
	r.coarsen(bids, s, prices)
	return bids
}

// coarsen rounds the shift factors of a state's aggregates.
func (r *Region) coarsen(aggregates []model.Bid, s *state, prices []float64) {
	dearest := max(dense.Largest(prices), dense.Largest(s.shadows), model.OrdinaryPrice)
	for k := range aggregates {
		factors := aggregates[k].ShiftFactors
		if len(factors) < manyColumns {
			return
		}
		// Were every column priced at the dearest, the errors would add up to a tenth of the distance, or so.
		_, exponent := math.Frexp(r.distance(s.pools[k], s.book, prices) / (dearest * math.Sqrt(float64(len(factors)))))
		step := min(math.Ldexp(1, exponent-2), coarsestStep)
		for i, factor := range factors {
			factors[i] = model.InSteps(factor, step)
		}
	}
}

// distance is how far the price must move before it reaches what any of a pool's members asks for. It is firstBand at least.
func (r *Region) distance(p pool, b *book, prices []float64) float64 {
	nearest := model.MaxPrice
	for _, m := range p.members {
		u := &r.Bidders[m.unit]
		worth := m.injects * prices[u.BusIndex]
		if m.unit >= len(r.Units) {
			worth += u.Worth(prices, b.paid)
		}
		nearest = min(nearest, p.side*(m.price-worth))
	}
	return max(nearest, firstBand)
}
