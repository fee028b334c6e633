package inputs

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// An offer overrules the pmax in the region's file. But one that is older than a file which lowers that pmax knows
// nothing of the derating, so it is bid at the file's figure. The store records which offers those are as the file comes
// into force, whether by an amendment or by an edit. A later offer counts as it is given: a wind farm's pmax in a
// network model may be no more than that day's forecast.

const (
	ratingsKey = "ratings"
	// maxOldFigures bounds what is recorded of one unit's plans. Beyond it, any figure is taken for one of theirs.
	maxOldFigures = 288
)

// ratings are what the vault says of the units' pmax. Its maps are replaced and never changed.
type ratings struct {
	// FiledMW is each unit's pmax in the last file that had it.
	FiledMW map[int]float64  `json:"filed_mw"`
	Lowered map[int]lowering `json:"lowered,omitempty"`
}

// A lowering says which offers were held when a unit's pmax fell.
type lowering struct {
	FromMW float64 `json:"from_mw"` // a file with this much again ends it
	// Those for the intervals up to Past are all old. So are any up to Through with one of the plans' figures,
	// since a feed that writes its whole file again says nothing new of them.
	Past      int       `json:"past"`
	Through   int       `json:"through"`
	PlannedMW []float64 `json:"planned_mw,omitempty"`
}

func (l lowering) covers(interval int, offered grid.Limits) bool {
	if interval <= l.Past {
		return true
	}
	return interval <= l.Through && (len(l.PlannedMW) > maxOldFigures || slices.Contains(l.PlannedMW, offered.MaxMW))
}

func ratedMW(g *grid.Gen) float64 {
	if g.Unrated {
		return grid.MaxMW
	}
	return g.MaxMW
}

func (r ratings) isLoweredBy(g *grid.Gen) bool {
	wasMW, known := r.FiledMW[g.ID]
	return known && ratedMW(g) < wasMW
}

// capOffers holds the old offers among some to the ratings of a file, which need not have come into force yet.
func (r ratings) capOffers(all *schedule.Schedule, file *grid.Region) {
	for i := range file.Gens {
		switch g := &file.Gens[i]; {
		case r.isLoweredBy(g):
			all.CapLimits(g.ID, g.MaxMW, func(int, grid.Limits) bool { return true })
		case r.isLowered(g):
			all.CapLimits(g.ID, g.MaxMW, r.Lowered[g.ID].covers)
		}
	}
}

func (r ratings) isLowered(g *grid.Gen) bool {
	l, lowered := r.Lowered[g.ID]
	return lowered && ratedMW(g) < l.FromMW
}

// noteRatings is for a file that comes into force.
func (c *contents) noteRatings(file *grid.Region) {
	was, is := c.ratings, ratings{map[int]float64{}, map[int]lowering{}}
	maps.Copy(is.FiledMW, was.FiledMW)
	maps.Copy(is.Lowered, was.Lowered)
	var held *schedule.Schedule
	for i := range file.Gens {
		g := &file.Gens[i]
		is.FiledMW[g.ID] = ratedMW(g)
		if !was.isLowered(g) {
			delete(is.Lowered, g.ID)
		}
		if !was.isLoweredBy(g) {
			continue
		}
		if held == nil {
			held = c.everything()
		}
		l := lowering{FromMW: max(was.FiledMW[g.ID], was.Lowered[g.ID].FromMW), Past: int(min(c.Past, grid.MaxID))}
		if l.addOffersAbove(g, held) {
			is.Lowered[g.ID] = l
		}
	}
	c.ratings = is
	c.note(ratingsKey, is)
}

// addOffersAbove records the held offers that are above a unit's rating, and reports whether there are any.
func (l *lowering) addOffersAbove(g *grid.Gen, held *schedule.Schedule) bool {
	for n, offered := range held.Limits(g.ID) {
		if offered.MaxMW <= g.MaxMW {
			continue
		}
		l.Through = n
		if n > l.Past && len(l.PlannedMW) <= maxOldFigures && !slices.Contains(l.PlannedMW, offered.MaxMW) {
			l.PlannedMW = append(l.PlannedMW, offered.MaxMW)
		}
	}
	return l.Through > 0
}

// capped describes, for each unit, the first offer that holds in a period and is bid at a lowered rating.
func (c *contents) capped(p period) (all []string) {
	var offered, bid *schedule.Schedule
	for i := range p.region.Gens {
		g := &p.region.Gens[i]
		if !c.ratings.isLoweredBy(g) && !c.ratings.isLowered(g) {
			continue
		}
		if offered == nil {
			offered, bid = c.everything(), c.counting(p.region, grid.MaxID)
		}
		asBid := maps.Collect(bid.Limits(g.ID))
		asOffered := maps.Collect(offered.Limits(g.ID))
		intervals := slices.Sorted(maps.Keys(asBid))
		begun, _ := slices.BinarySearch(intervals, p.first+1)
		for _, n := range intervals[max(begun-1, 0):] {
			if n <= p.last && asBid[n] != asOffered[n] {
				all = append(all, fmt.Sprintf("the offer of interval %d for %s has a pmax of %.10g MW, but is older than "+
					"the file that lowers that to %.10g MW, at which it is bid; give it new limits",
					n, p.region.Label(grid.GenKind, g.ID), asOffered[n].MaxMW, g.MaxMW))
				break
			}
		}
	}
	return all
}
