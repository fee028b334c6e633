package referee

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// undispatched is a region as the roster has it run while it has no set points, or nil if nothing of it stays.
// now is its true data.
func (f *facts) undispatched(roster *pool.Roster, now *grid.Region) *grid.Region {
	e := roster.Enrolled(now.ID)
	if e == nil {
		return gatewaysOf(now)
	}
	r := f.Enrolled(e).WithInterfaces(roster.LimitableBy(now.ID))
	r.Penalties, r.Links = now.Penalties, nil
	loopMW := map[int]float64{}
	for _, l := range r.LoopFlow() {
		loopMW[l.Bus] = l.MW
	}
	takenMW := map[int]float64{}
	for _, b := range r.Buses {
		takenMW[b.ID] = b.LoadMW + b.ShuntMW - loopMW[b.ID]
	}
	madeMW := map[int]float64{}
	for _, piece := range piecesOf(r) {
		serveItself(r, piece, loopMW, takenMW, madeMW)
	}
	for i, b := range r.Buses {
		r.Buses[i] = grid.Bus{ID: b.ID, LoadMW: takenMW[b.ID] + loopMW[b.ID]}
	}
	gridtest.AddLeads(r, roster.Settings.Market.Contingencies)
	return gridtest.Hold(r, madeMW)
}

// addUnlisted adds to d those units of an absent region that its part does not list. Their leads have no published
// price either, so it marks them as unpriced, and counts them.
func addUnlisted(held *grid.Region, p *dispatch.Part, d gridtest.Dispatch, unpriced map[int]bool) (leads int) {
	listedMW := p.Outputs.SetPointsMW()
	for _, g := range held.Gens {
		if _, listed := listedMW[g.ID]; listed || g.ID < 0 { // a held shortage is no unit
			continue
		}
		d.MW[g.ID] = g.MaxMW
		if grid.IsLead(g.Bus) {
			unpriced[g.Bus], leads = true, leads+1
		}
	}
	return leads
}

// lacksStandIn reports whether the pool must wait for a region that has no set points, because of a closed tie to it.
func lacksStandIn(roster *pool.Roster, regions []*grid.Region, region int) bool {
	tied := func(r *grid.Region) bool {
		return slices.ContainsFunc(r.Ties, func(t grid.Tie) bool { return t.InService && t.Neighbour == region })
	}
	return roster.Enrolled(region) == nil && !roster.DeclaresTiesOpen(region) && slices.ContainsFunc(regions, tied)
}

func capacityMW(g grid.Gen) float64 {
	if g.InService {
		return max(g.MaxMW, 0)
	}
	return 0
}

// piecesOf lists the sets of buses that a region's own lines join.
func piecesOf(r *grid.Region) (pieces []map[int]bool) {
	next, seen := map[int][]int{}, map[int]bool{}
	for _, l := range r.Lines {
		if l.InService {
			next[l.From], next[l.To] = append(next[l.From], l.To), append(next[l.To], l.From)
		}
	}
	for _, b := range r.Buses {
		piece := map[int]bool{}
		for queue := []int{b.ID}; len(queue) > 0; queue = queue[1:] {
			if bus := queue[0]; !seen[bus] {
				seen[bus], piece[bus], queue = true, true, append(queue, next[bus]...)
			}
		}
		if len(piece) > 0 {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// serveItself fills in what a piece's units make. If it has no closed tie, its buses take no more than that.
// If it has one, its gateways are left to the pool.
func serveItself(r *grid.Region, piece map[int]bool, loopMW, takenMW, unitsMW map[int]float64) {
	tied := slices.ContainsFunc(r.Ties, func(t grid.Tie) bool { return t.InService && (piece[t.From] || piece[t.To]) })
	var loadMW, mostMW float64
	for _, b := range r.Buses {
		if _, isGateway := loopMW[b.ID]; piece[b.ID] && (!isGateway || !tied) {
			loadMW += takenMW[b.ID]
		}
	}
	units := slices.DeleteFunc(slices.Clone(r.Gens), func(g grid.Gen) bool { return !piece[g.Bus] || g.Equivalent || capacityMW(g) == 0 })
	for _, g := range units {
		mostMW += g.MaxMW
	}
	madeMW := min(max(loadMW, 0), mostMW)
	for bus := range piece {
		if !tied && loadMW != 0 {
			takenMW[bus] *= madeMW / loadMW
		}
	}
	for _, g := range units {
		unitsMW[g.ID] = madeMW * g.MaxMW / mostMW
	}
}

// lastSigned is a held region's data as of the interval that last covered it, with what each roster since has changed.
func (f *facts) lastSigned(now *pool.Roster, interval, covered uint64, region int) *grid.Region {
	then := f.roster(f.history[covered].Head.Roster)
	r := f.region(covered, region).WithInterfaces(then.LimitableBy(region))
	rated := false // it has had emergency ratings since
	for n := covered + 1; n <= interval; n++ {
		next := now
		if n < interval && !f.history[n].Saved() {
			continue
		} else if n < interval {
			next = f.roster(f.history[n].Head.Roster)
		}
		rated = rated || then.Settings.Market.Contingencies.On()
		if e := next.Enrolled(region); next != then && e != nil {
			anew := then.Enrolled(region) == nil || then.Enrolled(region).Signature != e.Signature
			amend(r, withInputs(f.Enrolled(e), r.Given, covered), anew, rated)
			takeCapacities(r, f.Enrolled(e), then.Settings.Market, next.Settings.Market)
		}
		r, then = r.WithInterfaces(next.LimitableBy(region)), next
	}
	return r
}

// withInputs is a file with those inputs of some interval that it can take.
func withInputs(file *grid.Region, given grid.Given, interval uint64) *grid.Region {
	r := file.Clone()
	branch := func(id int) *grid.Branch {
		if r.Register.Entry(grid.BranchKind, id).InputsFrom > interval {
			return new(grid.Branch)
		}
		return cmp.Or(r.Branch(id), new(grid.Branch))
	}
	for _, o := range given.Outages {
		b := branch(o.Branch)
		b.InService = o.InService && b.CanSwitchIn() == nil
	}
	for _, rating := range given.Ratings {
		b := branch(rating.Branch)
		b.LimitMW, b.EmergencyMW = *cmp.Or(rating.RateA, &b.LimitMW), *cmp.Or(rating.RateC, &b.EmergencyMW)
	}
	for _, l := range given.Interfaces {
		for i, f := range r.Interfaces {
			if next := f.With(l); f.ID == l.Interface && next.MinMW <= next.MaxMW {
				r.Interfaces[i] = next
			}
		}
	}
	return r
}

// amend gives a held region the network that it would bid, if it has enrolled anew.
// If not, it gives only the figures that its markets have had no use for.
func amend(r, bid *grid.Region, anew, rated bool) {
	if anew {
		r.Lines, r.Ties, r.Interfaces = bid.Lines, bid.Ties, slices.Clone(bid.Interfaces)
	}
	for _, place := range bid.Places(grid.BranchKind) {
		if b := r.Branch(place.ID); b != nil && !rated {
			b.EmergencyMW = bid.Branch(b.ID).EmergencyMW
		}
	}
	for _, f := range bid.Interfaces {
		if !slices.ContainsFunc(r.Interfaces, func(old grid.LimitedInterface) bool { return old.ID == f.ID }) {
			r.Interfaces = append(r.Interfaces, f)
		}
	}
	slices.SortFunc(r.Interfaces, func(a, b grid.LimitedInterface) int { return a.ID - b.ID })
	for _, b := range bid.Buses {
		if !slices.ContainsFunc(r.Buses, func(old grid.Bus) bool { return old.ID == b.ID }) {
			r.Buses = append(r.Buses, grid.Bus{ID: b.ID})
		}
	}
	for _, g := range bid.Gens {
		if i := slices.IndexFunc(r.Gens, func(old grid.Gen) bool { return old.ID == g.ID }); i >= 0 {
			r.Gens[i].Bus = g.Bus
		}
	}
}

// takeCapacities gives a held region's units those that it enrolled, once the pool comes to need them.
func takeCapacities(r, enrolled *grid.Region, was, is grid.Market) {
	for _, g := range enrolled.Gens {
		i := slices.IndexFunc(r.Gens, func(old grid.Gen) bool { return old.ID == g.ID })
		if i >= 0 && !was.Contingencies.LosesGens() && is.Contingencies.LosesGens() {
			r.Gens[i].MaxMW = capacityMW(g)
		}
	}
}
