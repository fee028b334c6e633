package dispatch

import (
	"cmp"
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

// A stand-in is made for one roster's equipment and settings. One that an amendment has outdated is
// refitted. It keeps all that the region last signed, and takes only what that lacks from the region's enrolled stand-in.
// The next saved dispatch names the result, which is then held like any other.

// A Basis is what a stand-in is made from, in the first dispatch that has it.
type Basis struct {
	Signed     *model.Frozen // the region's stand-in in the last dispatch; nil if it keeps no set points
	Past       past.StandIn  // in its place, if that dispatch is of a past format
	Key        pool.Hash     // of its enrolled stand-in; zero if that is not needed
	EarlierKey pool.Hash     // likewise, of the one that it had enrolled by the last dispatch
}

func (b *Basis) Code(c *wire.Coder) {
	wire.Optional(c, &b.Signed)
	b.Past.Code(c)
	b.Key.Code(c)
	b.EarlierKey.Code(c)
}

// Needs says what a Basis must have. With none of them, the region needs none.
type Needs struct{ Signed, Key, EarlierKey bool }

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
	// A member whose key the replicas have lost enrols the same equipment again, so that must need no earlier one.
	rebuilt := !g.now.Member(pool.Agent(region)).SameEquipment(g.then.Member(pool.Agent(region)))
	return Needs{Signed: true, Key: enrolled && hasNews, EarlierKey: enrolled && rebuilt && g.then.Enrolled(region) != nil}
}

// AddKeys gives an absent region's basis those that it Needs. It reports false if find lacks one.
func (g *Holding) AddKeys(b *Basis, kept *Part, find func(*pool.EnrolledStandIn) (pool.Hash, bool)) bool {
	needs, found := g.Needs(kept.Region, kept.Covered), true
	if needs.Key {
		b.Key, found = find(g.now.Enrolled(kept.Region))
	}
	if needs.EarlierKey && found {
		b.EarlierKey, found = find(g.then.Enrolled(kept.Region))
	}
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
// They cannot once something that made or took power has gone or moved. The region's enrolled stand-in is then the newer.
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
		!movesGen(then, now, was.Party) &&
		!slices.ContainsFunc(had.Links, linkMoved) &&
		sameOutside(was, is) &&
		(now.Enrolled(region) != nil || !NeedsMore(then, now, region))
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
	b, err := b.withPastRead()
	if err != nil {
		return kept, nil, err
	}
	needs := g.Needs(kept.Region, kept.Covered)
	if needs != (Needs{b.Signed != nil, !b.Key.IsZero(), !b.EarlierKey.IsZero()}) ||
		needs.EarlierKey && pool.StandInKeyDigest(b.EarlierKey) != g.then.Enrolled(kept.Region).KeyDigest {
		return kept, nil, errors.New("its stand-in is not made from those that the rosters call for")
	}
	if !needs.Signed {
		f, err := EnrolledUnder(g.now, kept.Region, b.Key)
		if err != nil {
			return kept, nil, err
		}
		part := undispatchedAs(f)
		part.Starts = kept.Starts
		return part, f, nil
	}
	x, err := interior.Thaw(b.Signed)
	r := &refit{Fixed: x, now: g.now, enrolled: new(interior.Fixed), earlier: g.earlier(kept.Region, b)}
	if err == nil && needs.Key {
		r.enrolled, r.units, err = g.now.OpenEnrolled(kept.Region, b.Key)
	}
	if err != nil {
		return kept, nil, err
	}
	r.GivesWay = r.GivesWay || g.strands()
	if g.now.Settings.Market.ShortagePrice == 0 {
		r.takeBack(&kept.Outputs.Shortages, 1)
	}
	if g.now.Settings.Market.SurplusPrice == 0 {
		r.takeBack(&kept.Outputs.Surpluses, -1)
	}
	anew := g.enrolsAnew(kept.Region)
	r.takeEquipment(g.then, anew)
	if anew {
		r.TakeChanges(r.earlier, r.enrolled)
		r.TakeInterfaceChanges(r.earlier, r.enrolled)
		r.takeOutsideLinks(r.earlier, b.Signed, &kept.Outputs)
	}
	r.takeSecurity(g.then.Settings.Market.Contingencies)
	setPointsMW := kept.Outputs.SetPointsMW()
	r.moveLeads(g.then.Leads(kept.Region), func(gen int) float64 { return setPointsMW[gen] })
	r.Awards, r.Equipment.Obligations = g.keptReserves(r.Awards, r.Equipment.Obligations)
	f, err := r.freeze()
	if err != nil {
		return kept, nil, err
	}
	f.Stranded, f.LinksRefitted = f.GivesWay, b.Signed.LinksRefitted || r.tookLinks
	kept.Outputs.Awards, kept.Outputs.Obligations = g.keptReserves(kept.Outputs.Awards, kept.Outputs.Obligations)
	kept.StandIn = StandInDigest(f)
	return kept, f, nil
}

// earlier is the stand-in that a region had enrolled by the last dispatch. It is empty if there was none that can be used.
func (g *Holding) earlier(region int, b *Basis) *interior.Fixed {
	if !b.EarlierKey.IsZero() {
		if x, _, err := g.then.OpenEnrolled(region, b.EarlierKey); err == nil {
			return x
		}
	}
	return new(interior.Fixed)
}

// EnrolledUnder fits the stand-in that a region has enrolled to the roster's settings.
func EnrolledUnder(roster *pool.Roster, region int, key pool.Hash) (*model.Frozen, error) {
	x, units, err := roster.OpenEnrolled(region, key)
	if err != nil {
		return nil, err
	}
	r := &refit{Fixed: x, now: roster, enrolled: x, units: units}
	r.takeCapacities()
	r.moveLeads(nil, func(gen int) float64 { return units[gen].MW })
	r.takeGuesses()
	return r.freeze()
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

// A refit is a stand-in that is being fitted to a roster.
type refit struct {
	*interior.Fixed
	now *pool.Roster

	enrolled *interior.Fixed            // empty if there is none, or it is not needed
	earlier  *interior.Fixed            // see Holding.earlier
	units    map[int]interior.FixedUnit // the enrolled ones, by generator

	tookLinks bool // see takeOutsideLinks
}

func (r *refit) territory() *pool.Territory {
	return &r.now.Member(pool.Agent(r.Equipment.ID)).Territory
}

// takeBack puts shortages, or with a sign of -1 surpluses, back on their buses. What the pool still cannot bear is then listed as a cut.
func (r *refit) takeBack(list *[]model.Unbalance, sign float64) {
	byBus := map[int]float64{}
	for _, v := range *list {
		byBus[v.Bus] = sign * v.MW
	}
	var rest []grid.Load
	for _, l := range r.Trade.Unserved { // these are as signed, like the injections, whatever has been ruled since
		if sign*l.MW > 0 {
			byBus[l.Bus] = l.MW
		} else {
			rest = append(rest, l)
		}
	}
	for id, bus := range r.Buses {
		bus.NetMW -= byBus[id]
		r.Buses[id] = bus
	}
	*list, r.Trade.Unserved = nil, rest
}

// takeEquipment adds what the region has enrolled since it signed, and drops the branches that it has given up.
// Unless it has enrolled anew, the ends that it signed for a line are the newer.
func (r *refit) takeEquipment(then *pool.Roster, anew bool) {
	had, has, own, filed := then.Modelled(r.Equipment.ID), r.territory(), &r.Equipment, r.enrolled.Branches()
	for _, bus := range has.Buses {
		if !had.HasBus(bus) {
			r.Buses[bus] = interior.FixedBus{Idle: true}
		}
	}
	lines := slices.DeleteFunc(slices.Clone(own.Lines), func(l grid.Branch) bool {
		return !grid.IsLead(l.ID) && !Subset([]int{l.ID}, has.Lines)
	})
	for i, signed := range lines {
		if l := filed[signed.ID]; anew && l != nil && (l.From != signed.From || l.To != signed.To) {
			lines[i] = r.enrolled.WithInputs(*l, &signed, r.earlier) // as when a new bus is cut into it
		}
	}
	for _, l := range slices.Concat(r.enrolled.Equipment.Lines, r.enrolled.Out) {
		if Subset([]int{l.ID}, had.Lines) {
			continue
		}
		if held := r.enrolled.WithInputs(l, own.Branch(l.ID), r.earlier); l.InService || held.InService { // it may have been a tie
			lines = append(lines, held)
		}
	}
	slices.SortFunc(lines, func(a, b grid.Branch) int { return a.ID - b.ID })
	var ties []grid.Tie
	for _, tie := range has.Ties {
		ties = append(ties, r.tie(tie, had.Lines))
	}
	own.Lines, own.Ties = lines, ties
	for i, l := range own.Links {
		own.Links[i].LinkOutline = *has.Link(l.ID)
	}
}

// tie gives one of the roster's the status and ratings that the region signed, or else those that it enrolled.
func (r *refit) tie(t pool.Tie, hadLines []int) grid.Tie {
	said := r.Equipment.Branch(t.Branch)
	if said == nil || said.From != t.From || said.To != t.To {
		signed := said
		said, r.Supplies[t.Branch] = r.enrolled.Equipment.Branch(t.Branch), r.enrolled.Supplies[t.Branch]
		if said != nil {
			said = new(r.enrolled.WithInputs(*said, signed, r.earlier))
			if signed == nil && Subset([]int{t.Branch}, hadLines) { // a signed stand-in leaves out its open lines
				said.InService = false
			}
		}
	}
	b := *cmp.Or(said, &grid.Branch{ID: t.Branch, From: t.From, To: t.To})
	b.MWPerRad, b.ShiftMW = t.MWPerRad, t.ShiftMW
	return grid.Tie{Branch: b, Neighbour: t.Neighbour}
}

// takeSecurity adds what the region did not sign, because the pool's contingencies then had no use for it.
func (r *refit) takeSecurity(was grid.Contingencies) {
	if !was.On() {
		r.takeEmergencyRatings()
		for id, bus := range r.Buses {
			bus.Idle = r.enrolled.Buses[id].Idle && model.Rounded(bus.NetMW+bus.LossesMW, 1e3) == 0
			r.Buses[id] = bus
		}
	}
	if !was.LosesGens() {
		r.takeCapacities()
	}
}

func (r *refit) takeEmergencyRatings() {
	filed := r.enrolled.Branches()
	take := func(b *grid.Branch) {
		if enrolled := filed[b.ID]; enrolled != nil && b.EmergencyMW == 0 { // or else it is from an earlier time with contingencies
			b.EmergencyMW = enrolled.EmergencyMW
		}
	}
	for i := range r.Equipment.Lines {
		take(&r.Equipment.Lines[i])
	}
	for i := range r.Equipment.Ties {
		take(&r.Equipment.Ties[i].Branch)
	}
}

func (r *refit) takeCapacities() {
	t, byBus := r.territory(), map[int]float64{}
	for i, gen := range t.Gens {
		byBus[t.GenBuses[i]] += r.units[gen].CapacityMW
	}
	for id, bus := range r.Buses {
		bus.CapacityMW, bus.Idle = byBus[id], bus.Idle && byBus[id] == 0
		r.Buses[id] = bus
	}
}

// takeGuesses lets an enrolled stand-in give way.
func (r *refit) takeGuesses() {
	r.GivesWay = true
	for id, bus := range r.Buses {
		bus.Guess = model.Guess{}
		r.Buses[id] = bus
	}
	t := r.now.Modelled(r.Equipment.ID)
	for i, gen := range t.Gens {
		bus, unit := r.Buses[t.GenBuses[i]], r.units[gen]
		bus.Guess = model.Guess{MW: bus.Guess.MW + unit.MW, SpareMW: bus.Guess.SpareMW + (unit.CapacityMW - unit.MW)}
		r.Buses[t.GenBuses[i]] = bus
	}
}

// moveLeads puts each unit that may no longer be lost back on its real bus, and each that now may on a lead.
func (r *refit) moveLeads(had []grid.Branch, outputMW func(gen int) float64) {
	has := r.now.Leads(r.Equipment.ID)
	for _, lead := range had {
		if !slices.Contains(has, lead) {
			unit, bus := r.Buses[lead.From], r.Buses[lead.To]
			bus.NetMW += unit.NetMW
			bus.CapacityMW += unit.CapacityMW
			bus.Idle = bus.Idle && unit.Idle
			r.Buses[lead.To] = bus
			delete(r.Buses, lead.From)
		}
	}
	for _, lead := range has {
		if !slices.Contains(had, lead) {
			gen, bus := grid.GenOfLead(lead.ID), r.Buses[lead.To]
			unit := interior.FixedBus{NetMW: outputMW(gen), CapacityMW: min(r.units[gen].CapacityMW, bus.CapacityMW)}
			bus.NetMW -= unit.NetMW
			bus.CapacityMW -= unit.CapacityMW
			r.Buses[lead.From], r.Buses[lead.To] = unit, bus
		}
	}
	isLead := func(l grid.Branch) bool { return grid.IsLead(l.ID) }
	r.Equipment.Lines = append(slices.DeleteFunc(r.Equipment.Lines, isLead), has...)
}

// freeze first gives the stand-in the region's part of the map of interfaces, with the limits that it signed or enrolled.
func (r *refit) freeze() (*model.Frozen, error) {
	limits := slices.Concat(r.Equipment.Interfaces, r.enrolled.Equipment.Interfaces)
	slices.SortStableFunc(limits, func(a, b grid.LimitedInterface) int { return a.ID - b.ID })
	r.Equipment.Interfaces = slices.CompactFunc(limits, func(a, b grid.LimitedInterface) bool { return a.ID == b.ID })
	mapped := r.now.LimitableBy(r.Equipment.ID)
	r.Equipment = *r.Equipment.WithInterfaces(mapped)
	r.LiftOpenAngleLimits(mapped)
	return r.Freeze(r.now.Settings.Market.Contingencies)
}
