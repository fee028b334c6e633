package dispatch

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A stand-in is made for one roster's equipment and settings. One that an amendment has outdated is refitted.
// It keeps the injections and the inputs that the region last signed. If the region has enrolled anew, those are put on
// the network of that file. The next saved dispatch names the result, which is then held like any other.

// A Basis is what a stand-in is made from, in the first dispatch that has it.
type Basis struct {
	Signed *model.Frozen // the region's stand-in in the last dispatch; nil if it keeps no set points
	Past   past.StandIn  // in its place, if that dispatch is of a past format
	Key    pool.Hash     // of its enrolled stand-in; zero if that is not needed
}

func (b *Basis) Code(c *wire.Coder) {
	wire.Optional(c, &b.Signed)
	b.Past.Code(c)
	b.Key.Code(c)
}

// Needs says what a Basis must have. With none of them, the region needs none.
type Needs struct{ Signed, Key bool }

// FromPast reports whether the last dispatch is of a past format.
func (g *Holding) FromPast() bool { return g.then.IsPast() }

// Needs takes the interval that last covered an absent region, which is 0 unless it Keeps its part.
func (g *Holding) Needs(region int, covered uint64) Needs {
	enrolled := g.now.Enrolled(region) != nil
	switch {
	case g.Keeps(region) && !g.outdates(region):
		return Needs{}
	case covered == 0:
		return Needs{Key: enrolled}
	}
	hasNews := g.enrolsAnew(region) || NeedsMore(g.then, g.now, region) || !keepsInterfaces(g.then, g.now, region)
	return Needs{Signed: true, Key: enrolled && hasNews}
}

// AddKey gives an absent region's basis the key that it Needs, if any. It reports false if find lacks that.
func (g *Holding) AddKey(b *Basis, kept *Part, find func(*pool.EnrolledStandIn) (pool.Hash, bool)) (found bool) {
	if !g.Needs(kept.Region, kept.Covered).Key {
		return true
	}
	b.Key, found = find(g.now.Enrolled(kept.Region))
	return found
}

// outdates reports whether amendments since the last dispatch have changed what the stand-in of a region in it must have.
func (g *Holding) outdates(region int) bool {
	if g.then.Hash == g.now.Hash {
		return false
	}
	was, is := g.then.Settings.Market, g.now.Settings.Market
	return g.then.IsPast() ||
		g.enrolsAnew(region) ||
		g.strands() ||
		was.Contingencies.On() != is.Contingencies.On() ||
		!losesGensAlike(g.then, g.now, region) ||
		!keepsProducts(was.Products, is.Products) ||
		!keepsZones(g.then, g.now) ||
		!keepsInterfaces(g.then, g.now, region)
}

// strands reports whether amendments may have left no dispatch that can hold a region as it signed: they have
// made some limit hard, or some is hard and they have changed the grid or what is guarded.
func (g *Holding) strands() bool {
	hard := func(m grid.Market) []bool {
		return []bool{m.ShortagePrice == 0, m.SurplusPrice == 0, m.LinePriceCap == 0, m.Contingencies.On() && m.ContingencyPriceCap == 0}
	}
	was, changed := hard(g.then.Settings.Market), g.changesLimits()
	for kind, is := range hard(g.now.Settings.Market) {
		if is && (changed || !was[kind]) {
			return true
		}
	}
	return false
}

// changesLimits reports whether held injections meet other limits than before, or reach them by other paths.
// Their flows cross the whole pool, so any member counts, however far away.
func (g *Holding) changesLimits() bool {
	was, is := g.then.Settings.Market, g.now.Settings.Market
	changed := func(m *pool.Member) bool { return g.now.Member(m.Party) == nil || g.enrolsAnew(m.Party.ID) }
	return len(g.then.Agents) != len(g.now.Agents) || slices.ContainsFunc(g.then.Agents, changed) ||
		!was.Contingencies.Equal(is.Contingencies) ||
		!slices.EqualFunc(was.Interfaces, is.Interfaces, grid.Interface.Equal)
}

func (g *Holding) enrolsAnew(region int) bool {
	was, is := g.then.Enrolled(region), g.now.Enrolled(region)
	if is != nil {
		return was == nil || was.Signature != is.Signature
	}
	return !g.now.Member(pool.Agent(region)).SameEquipment(g.then.Member(pool.Agent(region)))
}

// NeedsMore reports whether the pool's contingencies have come to need what no region signs without them:
// emergency ratings, the capacity at each bus, or that of one of its units.
func NeedsMore(then, now *pool.Roster, region int) bool {
	was, is := then.Settings.Market.Contingencies, now.Settings.Market.Contingencies
	isNew := func(lead grid.Branch) bool { return !slices.Contains(then.Leads(region), lead) }
	return is.On() && !was.On() || is.LosesGens() && !was.LosesGens() || slices.ContainsFunc(now.Leads(region), isNew)
}

// refittable reports whether the set points that a member of two rosters signed under one can be held under the other.
// They cannot once a bus, a generator or a link has gone, or a link has moved. Its enrolled stand-in is then the newer.
func refittable(then, now *pool.Roster, region int) bool {
	was, is := then.Member(pool.Agent(region)), now.Member(pool.Agent(region))
	had, has := &was.Territory, &is.Territory
	wasAnothers := func(bus int) bool {
		return !had.HasBus(bus) && slices.ContainsFunc(then.Agents, func(m *pool.Member) bool { return m.Territory.HasBus(bus) })
	}
	linkMoved := func(old grid.LinkOutline) bool {
		l := has.Link(old.ID)
		return l == nil || l.Buses() != old.Buses() || l.Across(region) != old.Across(region)
	}
	return !then.IsFormat1or2() && // their stand-ins had no network
		Subset(had.Buses, has.Buses) &&
		!slices.ContainsFunc(has.Buses, wasAnothers) &&
		Subset(had.Gens, has.Gens) &&
		!slices.ContainsFunc(had.Links, linkMoved) &&
		sameOutside(was, is) &&
		(now.Enrolled(region) != nil || !NeedsMore(then, now, region) && len(movedGens(had, has)) == 0)
}

// sameOutside reports whether the loads that a member signed for its gateways still add up with the others'.
func sameOutside(was, is *pool.Member) bool {
	equivalents := func(m *pool.Member) []pool.Tie {
		return slices.DeleteFunc(slices.Clone(m.Territory.Ties), func(t pool.Tie) bool { return !grid.IsEquivalent(t.Branch) })
	}
	return was.OutsideModel == is.OutsideModel && slices.Equal(equivalents(was), equivalents(is))
}

// Refit returns the part and the stand-in of an absent region that Needs a basis. kept is its part
// of the last dispatch, or has just its number. The caller must have compared the digest of the signed stand-in.
func (g *Holding) Refit(kept Part, b *Basis) (Part, *model.Frozen, error) {
	return g.refit(kept, b, interior.CheckHoldable)
}

// refit takes the check that says whether a signed stand-in can be held once it is refitted.
func (g *Holding) refit(kept Part, b *Basis, checkHoldable func(*model.Frozen) error) (Part, *model.Frozen, error) {
	b, err := b.withPastRead()
	if err != nil {
		return kept, nil, err
	}
	needs := g.Needs(kept.Region, kept.Covered)
	if needs != (Needs{b.Signed != nil, !b.Key.IsZero()}) {
		return kept, nil, errors.New("its stand-in is not made from those that the rosters call for")
	}
	var enrolled *pool.OpenedStandIn
	if needs.Key {
		enrolled, err = g.now.OpenEnrolled(kept.Region, b.Key)
		if err != nil {
			return kept, nil, err
		}
	}
	if needs.Signed {
		part, f, err := g.refitSigned(kept, b.Signed, enrolled)
		if !needs.Key {
			return part, f, err
		}
		// Nobody has tried these inputs on this file. If the two cannot be held, that must stop no interval.
		if err == nil && part.Outputs.Validate() == nil && checkHoldable(f) == nil {
			return part, f, nil
		}
	}
	f, err := fitEnrolled(g.now, enrolled)
	if err != nil {
		return kept, nil, err
	}
	part := undispatchedAs(f)
	part.Starts, part.StartEnergies = kept.Starts, kept.StartEnergies
	if g.now.Settings.Market.RampMinutes > 0 {
		part.Starts = slices.Concat(kept.Starts, model.Starts(kept.Outputs.Gens))
		slices.SortFunc(part.Starts, func(a, b model.Output) int { return a.Gen - b.Gen })
		part.StartEnergies = energiesOf(part.Starts, &kept)
	}
	return part, f, nil
}

// EnrolledUnder fits the stand-in that a region has enrolled to the roster's settings.
func EnrolledUnder(roster *pool.Roster, region int, key pool.Hash) (*model.Frozen, error) {
	enrolled, err := roster.OpenEnrolled(region, key)
	if err != nil {
		return nil, err
	}
	return fitEnrolled(roster, enrolled)
}

// CheckEnrolled sees that the pool could hold a region at the stand-in that it has enrolled, and returns that one's equivalent.
func CheckEnrolled(roster *pool.Roster, region int, key pool.Hash) (*model.Equivalent, error) {
	f, err := EnrolledUnder(roster, region, key)
	if err == nil {
		err = interior.CheckHoldable(f)
	}
	if err != nil {
		return nil, fmt.Errorf("region %d could not be held at the stand-in that it enrols: %w", region, err)
	}
	return &f.Equivalent, nil
}
