package inputs

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A course is what becomes of the region's numbers, from those that the vault has noted to the last amendment that is
// to come. It is never modified.
type course struct {
	noted    numbering
	region   *grid.Region // the file that goes with that
	stages   []*stage
	changing map[subject]bool // all that some stage has otherwise than noted does
}

// A stage is one roster in a course.
type stage struct {
	numbering
	before  numbering // the last that had meanings
	version int
	from    uint64 // its first interval, or the next one if it came into force at once
	coming  bool
	standIn bool // as in Terms
	// missed says that it came and went while the agent was down. Its roster has only the numbers, not their meanings.
	missed bool
	// These have come with it from other regions.
	newBuses, newGens []int
	shifted           map[subject]bool // see twins.go
}

// An EarlierRoster is what a version of the pool before the present one says of the region.
type EarlierRoster struct {
	Version   int
	From      uint64 // as in Terms
	Territory *pool.Territory
	Reserves  grid.ReserveRules
	// MayBeUndone says that it was scheduled, and that a later amendment may have come before its first interval.
	MayBeUndone bool
}

// EarlierRosters lists those that may have been in force with an agent in them, oldest first.
func EarlierRosters(p *pool.Pool, agent pool.Party) (all []EarlierRoster) {
	present := p.Current()
	endedBy, laterHeldAtOnce := cmp.Or(present.FirstInterval, grid.MaxID), present.FirstInterval == 0
	for version := present.Version - 1; version >= 1; version-- {
		r, _ := p.Version(version)
		if r.FirstInterval >= endedBy {
			continue
		}
		if m := r.Member(agent); m != nil {
			undone := r.FirstInterval > 0 && laterHeldAtOnce
			all = append(all, EarlierRoster{version, r.FirstInterval, &m.Territory, r.Settings.Market.ReserveRules, undone})
		}
		endedBy, laterHeldAtOnce = cmp.Or(r.FirstInterval, endedBy), laterHeldAtOnce || r.FirstInterval == 0
	}
	slices.Reverse(all)
	return all
}

// missedRosters lists those that may have been in force since the inputs were last fitted.
func (s *Store) missedRosters() []EarlierRoster {
	var last fitting
	if !s.noted(fittingKey, &last) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.outlook.Earlier), func(r EarlierRoster) bool {
		return r.Version <= last.Version || r.From > max(s.past(), s.reached())
	})
}

// numbering has the numbers of a roster. Those that no roster lists are as they were.
func (r *EarlierRoster) numbering(was numbering) numbering {
	n := numbering{"interface": was["interface"], "network": was["network"]}
	ids := map[string][]int{"bus": r.Territory.Buses, "generator": r.Territory.Gens, "branch": slices.Clone(r.Territory.Lines)}
	for _, tie := range r.Territory.Ties {
		ids["branch"] = append(ids["branch"], tie.Branch)
	}
	for _, l := range r.Territory.Links {
		ids["link"] = append(ids["link"], l.ID)
	}
	for id, m := range was["link"] {
		if m.Kind == outsideLink {
			ids["link"] = append(ids["link"], id)
		}
	}
	maps.Copy(n, numberingUnder(new(grid.Region), r.Reserves))
	for noun := range ids {
		for _, id := range ids[noun] {
			n.add(noun, id, meaning{})
		}
	}
	return n
}

// courseFrom lays out the outlook, after a file with its numbering, and the rosters that have been missed since that.
func (s *Store) courseFrom(region *grid.Region, noted numbering, missed []EarlierRoster) *course {
	c := &course{noted: noted, region: region, changing: map[subject]bool{}}
	last, lastKnown := noted, noted
	add := func(st *stage) {
		ids := func(n numbering, noun string) []int { return slices.Sorted(maps.Keys(n[noun])) }
		st.from = cmp.Or(st.from, s.past()+1)
		st.newBuses = s.gained(ids(st.numbering, "bus"), ids(last, "bus"), busesOf)
		st.newGens = s.gained(ids(st.numbering, "generator"), ids(last, "generator"), gensOf)
		c.noteChanges(noted, st.numbering)
		c.noteChanges(st.numbering, noted)
		maps.Copy(c.changing, st.shifted)
		c.stages, last = append(c.stages, st), st.numbering
		st.before = lastKnown
		if !st.missed {
			lastKnown = st.numbering
		}
	}
	for _, r := range missed {
		if !r.MayBeUndone { // no input is set aside on a guess
			add(&stage{numbering: r.numbering(noted), version: r.Version, from: r.From, missed: true})
		}
	}
	for i, t := range slices.Concat([]Terms{s.outlook.Present}, s.outlook.Coming) {
		add(&stage{numbering: numberingUnder(t.Region, t.Reserves), shifted: shiftedTwins(region, t.Region),
			version: t.Version, from: t.From, coming: i > 0, standIn: t.StandIn})
		region = t.Region
	}
	return c
}

func (c *course) noteChanges(from, to numbering) {
	for noun, numbers := range from {
		for id, m := range numbers {
			if !reflect.DeepEqual(m, to[noun][id]) {
				c.changing[subject{noun, id}] = true
			}
		}
	}
}

// isSteady reports whether every number keeps its meaning. Contents from the vault's history have no course.
func (c *course) isSteady() bool { return c == nil || len(c.changing) == 0 }

// hasAllIn reports whether every stage has all that some rows are about.
func (c *course) hasAllIn(rows schedule.Rows) bool {
	in, seen := new(grid.Inputs), map[topic]bool{}
	for _, *in = range rows {
		for i := range lists {
			for _, ids := range lists[i].topics(in) {
				seen[topic{i, ids}] = true
			}
		}
	}
	for t := range seen {
		if slices.ContainsFunc(c.stages, func(st *stage) bool { return !st.has(t) }) {
			return false
		}
	}
	return true
}

// through returns the stages that have begun by an interval.
func (c *course) through(interval uint64) []*stage {
	if c == nil {
		return nil
	}
	begun := len(c.stages)
	for c.stages[begun-1].coming && c.stages[begun-1].from > interval {
		begun--
	}
	return c.stages[:begun]
}

// at returns the stage of an interval.
func (c *course) at(interval uint64) *stage { return c.stages[len(c.through(interval))-1] }

// fateOf says what a stage makes of all that an input was given for, and names the subject with the gravest fate.
func (st *stage) fateOf(t topic, was [2]*meaning) (worst fate, of subject) {
	for i, s := range t.subjects() {
		f := st.numbering.fateOf(s, was[i])
		if f == replaced && st.followsATurn(s, was[i]) {
			f = stays
		}
		switch {
		case st.missed && st.of(s) != nil:
			f = stays
		case f == stays && was[i] != nil && (st.hasMovedUp(s, was[i]) || st.turns(t, was)):
			f = replaced
		}
		if f > worst {
			worst, of = f, s
		}
	}
	return worst, of
}

// shifts reports whether a stage gives a topic's equipment the number of a twin, or its number to a twin.
func (st *stage) shifts(t topic) bool { return st.shifted[t.subjects()[0]] }

// turns reports whether a stage gives the other sign to a loss point.
func (st *stage) turns(t topic, was [2]*meaning) bool {
	return lists[t.List].name == "flows" && st.of(t.subjects()[0]).isTurnedFrom(was[0])
}

// followsATurn reports whether an interface has the other sign for a branch which a stage turns round.
func (st *stage) followsATurn(s subject, was *meaning) bool {
	return s.noun == "interface" && slices.ContainsFunc(was.At, func(signed int) bool {
		branch := subject{"branch", max(signed, -signed)}
		return slices.Contains(st.of(s).At, -signed) && st.of(branch).isTurnedFrom(st.before.of(branch))
	})
}

// has reports whether a topic's numbers are in use.
func (st *stage) has(t topic) bool {
	fate, _ := st.fateOf(t, [2]*meaning{})
	return fate == stays
}

// hasAll is has, but makes no exception for products and zones.
func (st *stage) hasAll(t topic) bool {
	return !slices.ContainsFunc(t.subjects(), func(s subject) bool { return s.id != 0 && st.of(s) == nil })
}

// hasMovedUp reports whether what looks like a new name or shape for something was there before, under another number.
func (st *stage) hasMovedUp(s subject, was *meaning) bool {
	is := st.of(s)
	if is.Name == "" && s.noun != "product" || is.isCalledAs(was) {
		return false
	}
	for id, old := range st.before[s.noun] {
		if id != s.id && is.isCalledAs(old) && !is.isCalledAs(st.numbering[s.noun][id]) {
			return true
		}
	}
	return false
}

// corrects reports whether a branch may be one that was announced with another bus at one end. Neither has a name to go by.
// If some branch does have the ends that were announced, the rows of the case may only have moved.
func (st *stage) corrects(s subject, announced *meaning) bool {
	is := st.of(s)
	if is.Name != "" || announced.Name != "" || !is.touches(announced) {
		return false
	}
	return st.numberOf(s.noun, announced) == 0
}

// numberOf is the lowest number under which a stage has something, or 0.
func (st *stage) numberOf(noun string, m *meaning) (lowest int) {
	for id, other := range st.numbering[noun] {
		if m.isCalledAs(other) && (lowest == 0 || id < lowest) {
			lowest = id
		}
	}
	return lowest
}

// bringsAnew reports whether a topic that returns with a stage has had a life elsewhere, of which old inputs know
// nothing. A line that was only left out of the model for a while has not.
func (st *stage) bringsAnew(t topic, was [2]*meaning) bool {
	return len(t.subjects()) > 1 || st.bringsFromElsewhere(t.subjects()[0], was[0]) // a product is bought anew
}

func (st *stage) bringsFromElsewhere(s subject, was *meaning) bool {
	switch {
	case s.noun == "bus":
		return has(st.newBuses, s.id)
	case s.noun == "generator":
		return has(st.newGens, s.id)
	case was != nil && (s.noun == "branch" || s.noun == "link"):
		return slices.ContainsFunc(was.At, func(bus int) bool { return has(st.newBuses, bus) })
	}
	return len(st.newBuses) > 0
}
