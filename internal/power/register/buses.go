package register

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A bus has no figures to be known by, and cases seldom renumber one. So it goes by its number, unless its name
// or its branches speak against that.

// A spoke is one branch of a bus.
type spoke struct {
	far   int // the bus at its other end, as the case numbers it
	build string
}

// busMatching has the branches of each bus.
type busMatching struct {
	*matching
	*table
	spokes     map[*piece][]spoke
	byLastCase map[int]*piece // the known buses, by their numbers in the last case
}

func (m *matching) matchBuses() {
	b := busMatching{matching: m, table: m.fill(grid.BusKind), spokes: map[*piece][]spoke{}, byLastCase: map[int]*piece{}}
	b.addFarBuses()
	for _, p := range slices.Concat(b.known, b.rows) {
		p.readName(grid.BusKind, nil)
	}
	for _, p := range b.known {
		if rival := b.byLastCase[p.inCase]; rival == nil || rival.retired {
			b.byLastCase[p.inCase] = p
		}
	}
	b.addSpokes(m.old, b.byID)
	b.addSpokes(m.next, b.byCase)

	m.takeAnswers(b.table)
	pairAlike(b.known, b.rows, mridOf)
	m.pairByNumber(b.table)
	b.askOfBars()
	for _, row := range only(b.rows, isOpen) {
		if p := b.byLastCase[row.inCase]; p != nil && p.open() && row.couldBe(p) && row.key != "" && row.key == p.key {
			pair(p, row)
		}
	}
	b.followNames()
	b.keepNumbers()
	b.placeTheRest()
	m.number(b.table)
	for _, row := range b.rows {
		m.far[row.id] = row.far
	}
	m.findParents()
}

// addFarBuses adds the other ends of ties and links. A bus that changes hands is far in one file, and near in the other.
func (b *busMatching) addFarBuses() {
	for _, id := range slices.Sorted(maps.Keys(farBuses(b.old))) {
		p := b.byID[id]
		if p == nil {
			p = &piece{id: id, inCase: id}
			b.known, b.byID[id] = append(b.known, p), p
		}
		at := slices.IndexFunc(b.old.Register.FarBuses, func(e grid.Entry) bool { return e.ID == id })
		if at >= 0 {
			p.inCase = b.old.Register.FarBuses[at].InCase
		}
		p.far, p.retired = true, true
	}
	regions := farBuses(b.next)
	for _, id := range slices.Sorted(maps.Keys(regions)) {
		row := &piece{inCase: id, far: true, owner: regions[id]}
		b.rows, b.byCase[id] = append(b.rows, row), row
	}
}

// farBuses has the region of each.
func farBuses(r *grid.Region) map[int]int {
	regions := map[int]int{}
	for _, t := range r.Ties {
		regions[t.From], regions[t.To] = t.Neighbour, t.Neighbour
	}
	for _, l := range r.InputLinks() {
		regions[l.From], regions[l.To] = l.FromRegion, l.ToRegion
	}
	maps.DeleteFunc(regions, func(bus, _ int) bool { return r.Has(grid.BusKind, bus) })
	return regions
}

func (b *busMatching) addSpokes(file *grid.Region, buses map[int]*piece) {
	for _, listed := range file.Places(grid.BranchKind) {
		from, to, branch := buses[listed.At[0]], buses[listed.At[1]], file.Branch(listed.ID)
		build := digest(branch.MWPerRad, branch.Resistance)
		b.spokes[from] = append(b.spokes[from], spoke{to.inCase, build})
		b.spokes[to] = append(b.spokes[to], spoke{from.inCase, build})
	}
}

// keepsABranch is true of a bus that has none to keep.
func (b *busMatching) keepsABranch(p, row *piece) bool {
	kept := func(was spoke) bool {
		return slices.ContainsFunc(b.spokes[row], func(is spoke) bool { return is.far == was.far || is.build == was.build })
	}
	return len(b.spokes[p]) == 0 || slices.ContainsFunc(b.spokes[p], kept)
}

func (b *busMatching) builds(p *piece) (all []string) {
	for _, s := range b.spokes[p] {
		all = append(all, s.build)
	}
	slices.Sort(all)
	return all
}

// followNames is for rows that have the name of a bus with another number.
func (b *busMatching) followNames() {
	had, has := group(only(b.known, isListed), keyOf), group(b.rows, keyOf)
	for _, row := range only(b.rows, isOpen) {
		named := only(had[row.key], func(p *piece) bool { return p.open() && row.couldBe(p) })
		if len(named) == 0 {
			continue
		}
		p, numbered := named[0], b.byLastCase[row.inCase]
		unique := len(had[row.key]) == 1 && len(has[row.key]) == 1
		numbersFree := numbered == nil && b.byCase[p.inCase] == nil
		if unique && (numbersFree || slices.Equal(b.builds(p), b.builds(row))) {
			pair(p, row)
			continue
		}
		if numbered != nil && numbered.open() {
			named = append(named, numbered)
		}
		b.askWhich(b.table, row, "Its name was that of a bus with another number.", named...)
	}
}

func (b *busMatching) keepNumbers() {
	for _, row := range only(b.rows, isOpen) {
		p := b.byLastCase[row.inCase]
		if p == nil || !p.open() || !row.couldBe(p) {
			continue
		}
		renamed := p.key != "" && row.key != "" && p.key != row.key
		switch {
		case p.retired && renamed:
			b.askWhich(b.table, row, "Its number was that of a bus with another name.", p)
		case !p.far && !row.far && !b.keepsABranch(p, row):
			b.askWhich(b.table, row, "It has none of the branches that its number had.", append(b.vanishedLike(row), p)...)
		default:
			pair(p, row)
		}
	}
}

// vanishedLike lists the unmatched buses that had a branch like one of the row's.
func (b *busMatching) vanishedLike(row *piece) []*piece {
	builds := b.builds(row)
	return only(b.known, func(p *piece) bool {
		if !p.open() || p.far != row.far || !row.couldBe(p) {
			return false
		}
		return slices.ContainsFunc(b.spokes[p], func(s spoke) bool { return slices.Contains(builds, s.build) })
	})
}

// placeTheRest is for rows whose numbers are new to the region.
func (b *busMatching) placeTheRest() {
	foreign, members := b.table.foreign, map[int]bool{}
	for id, p := range foreign {
		b.busOwners[id], members[p.owner] = p.owner, true
		p.readName(grid.BusKind, nil)
	}
	unknown := only(slices.Collect(maps.Values(foreign)), func(p *piece) bool { return b.byID[p.id] == nil })
	slices.SortFunc(unknown, func(a, b *piece) int { return a.id - b.id })
	named := group(unknown, keyOf)
	for _, row := range only(b.rows, isOpen) {
		row.name = cmp.Or(row.name, b.BusNames.Of(row.inCase))
		row.readName(grid.BusKind, nil)
		theirs, vanished := foreign[row.inCase], b.vanishedLike(row)
		switch isTheirs := theirs != nil && b.byID[theirs.id] == nil; {
		case isTheirs && (row.key == theirs.key || row.key == "" || theirs.key == ""):
			row.id, row.settled = theirs.id, true
		case isTheirs:
			const why = "Its number is that of another region's bus, with another name."
			b.askWhich(b.table, row, why, append(named[row.key], theirs)...)
		case row.far && members[row.owner]:
			why := fmt.Sprintf("A tie or a link ends at it, and region %d has enrolled no such bus.", row.owner)
			b.askWhich(b.table, row, why, append(named[row.key], vanished...)...)
		case len(vanished) > 0:
			b.askWhich(b.table, row, "It has a branch like that of a bus which has gone.", append(vanished, named[row.key]...)...)
		}
	}
}
