package rerun

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// A gateway's holder is held on the schedules that the pool ruled in its last interval. No ledger keeps those.
// All the holders' exports for that interval give them exactly. Any other source must match the load that the region signed.

// isBesideHeldBid reports whether an export is no part of the saved dispatch, but is of a held region's last interval.
func (c *Case) isBesideHeldBid(b *document.Bid) bool {
	i, member := c.roster.Index(b.Region)
	if member && c.saved.Parts[i].Covered == b.Interval {
		return false
	}
	return slices.ContainsFunc(c.saved.Parts, func(p dispatch.Part) bool { return p.Covered == b.Interval })
}

// asRuled gives a held region's last bid, which was made under a roster, the schedules on which it was dispatched.
func (c *Case) asRuled(roster *pool.Roster, data *grid.Region, part *dispatch.Part) (*grid.Region, error) {
	const roundingMW = 1e-5
	if !data.TakesRulings() {
		return data, nil
	}
	ofItsInterval := slices.DeleteFunc(slices.Clone(c.exports), func(b *document.Bid) bool { return b.Interval != part.Covered })
	for _, schedules := range [][]grid.Interchange{
		c.ruledAmong(roster, ofItsInterval, data.ID),
		nil, // its own
		shownByLoad(data, part),
		c.ruledAmong(roster, c.exports, data.ID), // the others may not have changed theirs since
	} {
		if ruled := data.Ruled(grid.Terms{Interchange: schedules}); math.Abs(excessLoadMW(ruled, part)) < roundingMW {
			return ruled, nil
		}
	}
	return nil, fmt.Errorf("it was last dispatched on other schedules for the networks outside the pool than it bid: "+
		"give the export of interval %d too, for each other region that holds a gateway", part.Covered)
}

// ruledAmong returns the schedules that replace a region's own, if just those exports have a say.
func (c *Case) ruledAmong(roster *pool.Roster, exports []*document.Bid, region int) []grid.Interchange {
	var holders []grid.Holder
	for _, id := range roster.RuledWith(region) {
		i := slices.IndexFunc(exports, func(b *document.Bid) bool { return b.Region == id })
		h := grid.Holder{Region: id, Absent: i < 0}
		if !h.Absent {
			h.Stated = c.under(roster, exports[i].Data).StatedOutside()
		}
		for _, t := range roster.Member(pool.Agent(id)).Territory.Ties {
			h.Ties = append(h.Ties, grid.Tie{Branch: grid.Branch{ID: t.Branch}, Neighbour: t.Neighbour})
		}
		holders = append(holders, h)
	}
	return grid.Rule(holders)[region].Interchange
}

// shownByLoad returns the schedule that explains a region's signed load, if it has only one figure that a ruling could change.
func shownByLoad(data *grid.Region, part *dispatch.Part) []grid.Interchange {
	network, share := data.Outside[0], 0.0
	for _, g := range network.Gateways {
		share += g.Share
	}
	if len(data.StatedInterchange()) > 1 || share == 0 {
		return nil
	}
	return []grid.Interchange{{Network: network.ID, ExportMW: network.ExportMW + excessLoadMW(data, part)/share}}
}

func excessLoadMW(data *grid.Region, part *dispatch.Part) float64 {
	mw := -part.Outputs.LoadMW
	for _, b := range data.Buses {
		mw += b.LoadMW + b.ShuntMW
	}
	return mw
}
