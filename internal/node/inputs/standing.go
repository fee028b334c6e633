package inputs

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
)

// region.json may have offers of reserve, and obligations, under the numbers of the pool's products and zones.
// These standing figures have claims, as inputs do. The file cannot be sifted, since a bid names it by its digest.
// So a bid has changes that set such a figure to nothing.

const standingClaimsKey = "claims/region"

// standingFigures returns those of a region's file, as inputs.
func standingFigures(r *grid.Region) (in grid.Inputs) {
	for _, o := range r.Reserves {
		in.Reserves = append(in.Reserves, grid.ReserveSetting{Gen: o.Gen, Product: o.Product, MW: &o.MW, Price: &o.Price})
	}
	for _, o := range r.Obligations {
		in.Obligations = append(in.Obligations, grid.ObligationSetting{Region: r.ID, Obligation: o})
	}
	return in
}

// standingClaims lists those of a file's figures that do not count as they stand, under the roster of an interval.
func (c *contents) standingClaims(r *grid.Region, interval uint64) (all []span) {
	if c.course.isSteady() && c.notes[standingClaimsKey] == nil {
		return nil
	}
	held, figures := c.claims(standingClaimsKey), standingFigures(r)
	claimOf := func(e entry) claim {
		obligations, _ := listIndex("obligations")
		requirement := topic{obligations, e.IDs}
		if !e.isObligation() { // the file says for itself which unit is meant
			requirement.IDs[0] = 0
		}
		return c.course.follow(standingClaimsKey, c.course.through(interval), held.of(e.topic, 0), requirement, grid.MaxID)
	}
	var before grid.Inputs
	isNew, isEdit := c.course != nil && c.course.region != r, false
	if isNew {
		before, isEdit = standingFigures(c.course.region), new(pool.TerritoryOf(r)).Equal(new(pool.TerritoryOf(c.course.region)))
	}
	for _, e := range entriesOf(0, figures) {
		is := claimOf(e)
		switch {
		case !isNew || e.isAmong(before):
		case isEdit:
			continue
		default: // an enrolled file may have been written under the old numbers, or under the new
			is = doubtAbout(e.topic, is, held)
		}
		if is.Standing == doubted && !e.isObligation() {
			is.Or[0] = e.IDs[0]
		}
		if is.Standing != counts {
			all = append(all, span{topic: e.topic, claim: is})
		}
	}
	return all
}

// doubtAbout is the claim of a figure that is new in an enrolled file. It is doubted if its own claim has not lasted,
// or that of any of the last file's figures for its product.
func doubtAbout(t topic, own claim, held claims) claim {
	for _, other := range slices.SortedFunc(maps.Keys(held), topic.compare) {
		if own.Standing == counts && other.IDs[1] == t.IDs[1] {
			own = held.of(other, 0)
			own.Or[0] = t.IDs[0]
		}
	}
	switch own.Standing {
	case doubted:
		return own
	case lapsed:
		return claim{Standing: doubted, Or: t.IDs}
	}
	return claim{}
}

func ofReserves(in grid.Inputs) grid.Inputs {
	return grid.Inputs{Reserves: in.Reserves, Obligations: in.Obligations}
}

func (e entry) isObligation() bool { return lists[e.List].name == "obligations" }

// overStanding returns some inputs on top of the changes that undo those of a file's standing figures that do not count.
func (c *contents) overStanding(r *grid.Region, interval uint64, in grid.Inputs) grid.Inputs {
	held := byTopic(c.standingClaims(r, interval))
	if len(held) == 0 {
		return in
	}
	claimOf := func(t topic) claim { return held.of(t, 0) }
	displaced := sift(standingFigures(r), func(t topic) bool { return claimOf(t).Standing != counts })
	var all schedule.Schedule
	all.Add(1, ofNothing(displaced))
	all.Add(2, ofReserves(in))
	merged := all.Inputs(r, 2)
	in.Reserves, in.Obligations = merged.Reserves, merged.Obligations
	return in
}

// ofNothing has 0 in place of each offer of reserve, and of each obligation.
func ofNothing(in grid.Inputs) (none grid.Inputs) {
	for _, o := range in.Reserves {
		o.MW, o.Price = new(0.0), new(0.0)
		none.Reserves = append(none.Reserves, o)
	}
	for _, o := range in.Obligations {
		o.MW = 0
		none.Obligations = append(none.Obligations, o)
	}
	return none
}

// standingLapses describes the figures of the region's file that have lapsed or will, unless an input takes their place.
func (s *Store) standingLapses() (all []string) {
	var given map[topic]uint64
	for _, c := range s.standingClaims(s.outlook.At(grid.MaxID).Region, grid.MaxID) {
		if given == nil {
			given = s.newestCounting(grid.MaxID)
		}
		if c.Standing == lapsed && given[c.topic] == 0 {
			all = append(all, fmt.Sprintf("the %s in region.json for %v are from before a change of meaning, and do not count "+
				"from interval %d; remove them, or give them as an input if they still hold", lists[c.List].name, c.topic, c.Since))
		}
	}
	return all
}
