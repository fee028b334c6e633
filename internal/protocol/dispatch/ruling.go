package dispatch

import (
	"errors"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

var errRuling = errors.New("its ruling on the networks outside the pool does not follow from the figures of those who hold their gateways")

// checkRuling works a region's ruling out again, so that no replica has a say in it. v must hold the region, its neighbours and its partners.
func (v Neighbourhood) checkRuling(r *pool.Roster, head *Head, region int) error {
	var holders []grid.Holder
	for _, holder := range r.RuledWith(region) {
		b := &v[holder].Boundary
		holders = append(holders, grid.Holder{Region: holder, Ties: b.Ties, Stated: b.Ratings.Outside, Absent: !head.Covers(holder)})
	}
	if !v[region].Boundary.Ruling.Equal(grid.Rule(holders)[region]) {
		return errRuling
	}
	return nil
}
