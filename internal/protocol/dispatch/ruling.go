package dispatch

import (
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/pool"
)

var errRuling = errors.New("its ruling on the networks outside the pool does not follow from the figures of those who hold their gateways")

// checkRuling works a region's ruling out again, so that no replica has a say in it. v must hold the region, its neighbours and its partners.
func (v Neighbourhood) checkRuling(r *pool.Roster, head *Head, region int) error {
	var holders []grid.Holder
	for _, holder := range r.RuledWith(region, v[region].Boundary.Ratings.Outside) {
		b := &v[holder].Boundary
		holders = append(holders, grid.Holder{Region: holder, Ties: b.Ties, Stated: b.Ratings.Outside, Absent: !head.Covers(holder)})
	}
	if !v[region].Boundary.Ruling.Equal(grid.Rule(holders)[region]) {
		return errRuling
	}
	return nil
}

// rescheduled returns a held region's outputs on the schedules of its boundary values. s is its stand-in as it was signed, or nil.
func rescheduled(held model.Outputs, s *model.StandIn, b *model.Boundary) model.Outputs {
	if s == nil {
		return held
	}
	return held.Rescheduled(&s.Frozen, &interior.Rescheduled(s, b.Ruling).Frozen)
}

// checkRescheduled is the part of repeats that needs the stand-in open, if that has a trade with the outside.
func checkRescheduled(now *Leaf, s *model.StandIn, due *model.Outputs) error {
	if !s.Trade.IsZero() && now.Outputs != QuantitiesDigest(due) {
		return fmt.Errorf("absent region %d is not held as it last signed, on the schedules that were ruled for the outside", now.Region)
	}
	return nil
}
