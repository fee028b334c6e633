package dispatch

import (
	"fmt"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
)

// CheckTiesTo sees that each of a member region's ties counts as open only if one of its ends says so. A tie that an
// end does not list is left out of the dispatch, and an absent member from format 3 may have no stand-in that lists it.
// listed returns the ties in a region's report or stand-in, or nil if the caller has neither.
func CheckTiesTo(r *pool.Roster, region int, listed func(region int) []grid.Tie) error {
	own, enrolled := listed(region), r.Member(pool.Agent(region)).Territory.Ties
	if r.DeclaresTiesOpen(region) || len(own) == len(enrolled) {
		return nil
	}
	for _, tie := range enrolled {
		if _, found := model.FindTie(own, tie.Branch); found {
			continue
		}
		theirs := listed(tie.Neighbour)
		if i, found := model.FindTie(theirs, tie.Branch); found && theirs[i].InService {
			return fmt.Errorf("region %d is absent and has enrolled no stand-in, but region %d has tie %d to it closed",
				region, tie.Neighbour, tie.Branch)
		}
	}
	return nil
}

// CheckTies sees that no region of a draft lacks a neighbour with which it shares a closed tie or an outside network.
func (d *Draft) CheckTies(r *pool.Roster) error {
	listed := func(region int) []grid.Tie {
		if i, member := r.Index(region); member {
			return d.Boundaries[i].Ties
		}
		return nil
	}
	for _, region := range d.Head.Absent {
		if err := CheckTiesTo(r, region, listed); err != nil {
			return err
		}
	}
	return r.CheckGateways(func(region int) bool {
		i, _ := r.Index(region)
		return d.Parts[i].Covered != 0
	})
}

// CheckTies is the same for one region.
func (v Neighbourhood) CheckTies(r *pool.Roster, region int) error {
	listed := func(near int) []grid.Tie {
		if o := v[near]; o != nil {
			return o.Boundary.Ties
		}
		return nil
	}
	for _, near := range Surroundings(r, region) {
		if err := CheckTiesTo(r, near, listed); err != nil {
			return err
		}
	}
	return r.CheckGatewaysOf(region, func(near int) bool { return v[near].Leaf.Covered != 0 })
}
