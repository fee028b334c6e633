package rerun

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// held returns the stand-in that an absent region had in the saved dispatch.
func (c *Case) held(bid *grid.Region, part *dispatch.Part) (*model.StandIn, error) {
	then := c.roster
	if heads := c.heldIn[bid.ID]; heads != nil {
		then, _ = c.pool.Roster(heads[0].Roster) // NewCase has found it
	}
	left := c.asLeft(*part)
	data := c.under(then, part.Outputs.Offered(bid, then.Settings.StoreRules()))
	data.Date(part.Covered)
	data = data.Ruled(grid.Terms{Interchange: left.Outputs.Ruled})
	standIn, err := standInOf(c.roster, data, &left, c.lastBid[bid.ID])
	if err != nil {
		return nil, err
	}
	if then.IsPast() && part.Covered != 0 {
		standIn.Unmarked = true
	}
	return c.refitted(&left, standIn)
}

// asLeft puts a held region's part back on the outside's schedules of its last bid, if its losses are to be
// worked out, or a piece of it may not have followed them. Otherwise any will do, since the solve moves its stand-in to its own.
func (c *Case) asLeft(part dispatch.Part) dispatch.Part {
	if last := c.lastBid[part.Region]; last != nil {
		was := last.Parts[slices.IndexFunc(last.Parts, func(p dispatch.Part) bool { return p.Region == part.Region })].Outputs
		part.Outputs.Ruled, part.Outputs.Shortages, part.Outputs.Surpluses = was.Ruled, was.Shortages, was.Surpluses
	}
	return part
}

// standInOf makes an absent region's stand-in from its last bid and its held outputs, since no ledger keeps the
// one that it signed. That also had its boundary's angles, which only say whether it may be left unguarded.
// lastBid may be nil unless the region took losses.
func standInOf(roster *pool.Roster, data *grid.Region, part *dispatch.Part, lastBid *signed.Outcome) (*model.StandIn, error) {
	if part.Covered == 0 {
		return roster.UndispatchedStandIn(part.Region), nil
	}
	r := region.New()
	if _, _, err := r.Open(data); err != nil {
		return nil, err
	}
	n := r.Network
	f := &model.Frozen{
		Equivalent: *n.Equivalent, Ratings: interior.Ratings(data, n), BusMW: n.Withdrawals(data),
		Angles: make([]float64, len(n.Equivalent.Buses)), Wiring: r.Wiring(), HVDC: part.Listing.HVDC, Awards: part.Outputs.Awards,
		Trade: part.Outputs.HeldTrade(data.Trade()),
	}
	f.Idle, f.Capacities = interior.Idle(data, n), interior.Capacities(data, n)
	setMW := part.Outputs.SetPointsMW()
	for _, g := range data.Gens {
		f.BusMW[n.Index(g.Bus)] += setMW[g.ID]
	}
	for _, v := range part.Outputs.Shortages {
		f.BusMW[n.Index(v.Bus)] += v.MW
	}
	for _, v := range part.Outputs.Surpluses {
		f.BusMW[n.Index(v.Bus)] -= v.MW
	}
	if lastBid != nil && part.Outputs.LossMW != 0 {
		takeLosses(f.BusMW, n, data, lastBid.Parts)
	}
	f.InjectionsMW = n.Spread(n.Vector(slices.Clone(f.BusMW)), sparse.Vector{})
	for _, l := range f.Wiring.Lines {
		f.LineRatings = append(f.LineRatings, model.RatingOf(data.Branch(l.ID)))
	}
	f.AwardsPerH = f.Awards.CostsPerH(data.Reserves)
	f.SetGiven(data.Given)
	return interior.Open(f)
}

// takeLosses subtracts those that a region's buses took in a dispatch. That publishes only their sum, though the region may
// have been in several islands. But it has the MW of each closed tie and each link, and each piece took what it had left over.
func takeLosses(busMW []float64, n *interior.Network, data *grid.Region, parts []dispatch.Part) {
	leftMW, importsMW, told := slices.Clone(busMW), tieImportsMW(data.ID, parts), new(model.Losses)
	for i := range data.Ties {
		mw, closed := importsMW[data.Ties[i].ID]
		if !closed {
			told.Open = append(told.Open, i)
			continue
		}
		at, _ := model.OwnEnd(n.Buses, &data.Ties[i])
		leftMW[at] += mw
	}
	for i := range parts {
		if parts[i].Region == data.ID {
			addLinksMW(leftMW, n, data, parts[i].Listing.HVDC)
			addLoopFlowMW(leftMW, n, data, parts[i].Outputs.LossMW)
		}
	}
	for bus, mw := range n.Surpluses(leftMW, nil) {
		told.PieceOf = append(told.PieceOf, bus)
		told.Pieces = append(told.Pieces, model.PieceLosses{IslandLosses: model.IslandLosses{MW: mw}})
	}
	n.Losses().Take(busMW, told, func(p model.PieceLosses) float64 { return p.MW })
}

// tieImportsMW returns what each of a region's closed ties brought it.
func tieImportsMW(region int, parts []dispatch.Part) map[int]float64 {
	byTie := map[int]float64{}
	for i := range parts {
		for _, x := range parts[i].Exchanges {
			for _, t := range x.Ties {
				switch region {
				case parts[i].Region:
					byTie[t.Branch] = t.ImportMW
				case x.Neighbour:
					byTie[t.Branch] = -t.ImportMW
				}
			}
		}
	}
	return byTie
}

// addLoopFlowMW adds the outside's own flow, which the equivalent ties' MW leave out. It is all that the region's losses do not explain.
func addLoopFlowMW(leftMW []float64, n *interior.Network, data *grid.Region, lossMW float64) {
	tie := slices.IndexFunc(data.Ties, func(t grid.Tie) bool { return grid.IsEquivalent(t.ID) })
	if !data.TakesRulings() || tie < 0 {
		return
	}
	for _, mw := range leftMW {
		lossMW -= mw
	}
	at, _ := model.OwnEnd(n.Buses, &data.Ties[tie])
	leftMW[at] += lossMW
}

func addLinksMW(busMW []float64, n *interior.Network, data *grid.Region, links model.LinksMW) {
	for _, l := range links {
		for side, mw := range data.Link(l.Link).InjectionsMW(l.MW) {
			if l.InService && l.Regions[side] == data.ID {
				busMW[n.Index(l.Buses[side])] += mw + l.ReliefMW[side]
			}
		}
	}
}
