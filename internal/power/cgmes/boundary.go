package cgmes

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// Each operator has its half of a line, as far as a boundary point, and knows nothing of the other half. So no operator
// owns the point. Each has a bus of its own there, and the tie between those has no impedance.
// Both ends can describe that tie from the boundary set alone. See journal/decisions/cgmes.md.

// A point is a boundary node that some equipment is at.
type point struct {
	*object
	copies  []*node  // one for each region that has equipment at it
	names   []string // by which a Neighbour may mean just this point
	parties []string
	isDC    bool // it stands for a DC link, so its two sides are never one node
	// sharers are the regions that have more at it than an injection, and the neighbours that are said to.
	sharers []int
	// sides counts the EQ files that have both an injection and more. Two operators' files may name one authority, or none.
	sides int
}

// isJoined reports whether the other side is there, so that no injection need stand for it.
func (p *point) isJoined() bool { return !p.isDC && max(len(p.sharers), p.sides) > 1 }

func (n Neighbour) isIn(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, strings.TrimSpace(n.Name)) })
}

// assignRegions gives a region to each modelling authority. Those that no Neighbour names take the lowest that are free.
func (b *builder) assignRegions() {
	regionOf, taken := map[string]int{}, map[int]bool{}
	for _, e := range b.equipment {
		if e.role != busbarRole { // a boundary set may have busbars
			regionOf[e.origin.authority] = 0
		}
	}
	authorities := slices.Sorted(maps.Keys(regionOf))
	b.Neighbours = slices.DeleteFunc(slices.Clone(b.Neighbours), func(n Neighbour) bool {
		taken[n.Region] = true
		at := slices.IndexFunc(authorities, func(name string) bool { return n.isIn([]string{name}) })
		if at < 0 || len(authorities) == 1 || n.Region == 0 {
			return false
		}
		regionOf[authorities[at]] = n.Region
		return true
	})
	next := 1
	for _, name := range authorities {
		for taken[next] {
			next++
		}
		if len(authorities) == 1 {
			regionOf[name] = cmp.Or(b.Region, 1)
		} else {
			regionOf[name] = cmp.Or(regionOf[name], next)
			b.remarks.Add("each modelling authority is a region", fmt.Sprintf("%d is %s", regionOf[name], cmp.Or(name, "the one with no name")))
		}
		taken[regionOf[name]], b.regions = true, append(b.regions, regionOf[name])
	}
	for region := range taken {
		if region < 0 || region > maxRegion {
			b.err = fmt.Errorf("the regions of CGMES models are numbered from 1 to %d", maxRegion)
		}
	}
	for _, e := range b.equipment {
		e.region = regionOf[e.origin.authority]
	}
	b.equipment = slices.DeleteFunc(b.equipment, func(e *equipment) bool { return e.region == 0 })
	if len(b.equipment) == 0 {
		b.err = fmt.Errorf("%s has no line, load or unit: add the EQ file of an operator", b.files[0].name)
	}
}

// findPoints takes a node for a boundary point if the files say so, or if two regions have equipment at it.
func (b *builder) findPoints() {
	described := map[*object][]*object{}
	for _, o := range b.objects {
		if v := o.first(pointNode); v != nil {
			described[v.to] = append(described[v.to], o)
		}
	}
	for copies := range runs(b.nodes, func(n *node) *object { return n.object }) {
		o := copies[0].object
		about := slices.Concat([]*object{o}, o.all(nodeBus), described[o])
		isFlagged := slices.ContainsFunc(about, func(o *object) bool { return b.flag(o, isBoundary, false) })
		if isFlagged || len(described[o]) > 0 || len(copies) > 1 {
			b.points = append(b.points, b.newPoint(copies, about))
		}
	}
	b.findSharers()
	b.addNeighbours()
}

func (b *builder) findSharers() {
	type presence struct {
		*point
		*file
		isInjection bool
	}
	present := map[presence]bool{}
	for _, e := range b.equipment {
		for _, t := range e.terminals {
			p, isInjection := t.node.point, e.class == "EquivalentInjection"
			if p == nil || e.role == busbarRole {
				continue
			}
			if !isInjection {
				p.sharers = with(p.sharers, e.region)
			}
			if !present[presence{p, e.origin, isInjection}] && present[presence{p, e.origin, !isInjection}] {
				p.sides++
			}
			present[presence{p, e.origin, isInjection}] = true
		}
	}
}

func with[T comparable](set []T, x T) []T {
	if slices.Contains(set, x) {
		return set
	}
	return append(set, x)
}

// newPoint takes the node, and then whatever else describes it.
func (b *builder) newPoint(copies []*node, about []*object) *point {
	p := &point{object: about[0], copies: copies}
	for _, n := range copies {
		n.point = p
	}
	for _, o := range about {
		p.names = append(p.names, o.name, o.mrid)
		p.isDC = p.isDC || o.has(description) || b.flag(o, directCurrent, false)
		for _, holder := range append(o.all(pointBorder), o) {
			for _, name := range holder.all(party) {
				p.parties = with(p.parties, name.id)
			}
		}
	}
	return p
}

func (b *builder) addNeighbours() {
	for _, n := range b.Neighbours {
		if !slices.ContainsFunc(b.points, func(p *point) bool { return n.isIn(p.names) || n.isIn(p.parties) }) {
			b.err = fmt.Errorf("--neighbour: the model reaches no boundary point that is called %q, or is that party's. %s", n.Name, b.listParties())
		} else if len(b.regions) == 1 && n.Region == b.regions[0] {
			b.err = fmt.Errorf("--neighbour: region %d is the model's own", n.Region)
		}
	}
	tiedBefore := b.lastTies()
	for _, p := range b.points {
		if len(p.sharers) == 0 {
			continue
		}
		for _, region := range b.neighboursAt(p, tiedBefore[p.mrid]) {
			if region != 0 && !slices.Contains(b.regions, region) { // one whose files are here shows for itself where it is
				p.sharers = with(p.sharers, region)
			}
		}
		slices.Sort(p.sharers)
		if len(p.sharers) > maxSharers {
			b.fail(p.object, "%d regions may meet at one point", maxSharers)
		}
	}
}

// neighboursAt takes what is said of the point itself, or else of its parties, or else what held before.
func (b *builder) neighboursAt(p *point, before []int) (regions []int) {
	for _, names := range [][]string{p.names, p.parties} {
		for _, n := range b.Neighbours {
			if n.isIn(names) {
				regions = append(regions, n.Region)
			}
		}
		if len(regions) > 0 {
			return regions
		}
	}
	return before
}

// lastTies has the neighbours that the last file had at each point, by its mRID.
func (b *builder) lastTies() map[string][]int {
	neighbours := map[string][]int{}
	if b.Last == nil {
		return neighbours
	}
	for _, t := range b.Last.Ties {
		for _, end := range []int{t.From, t.To} {
			if mrid := b.Last.Register.Entry(grid.BusKind, end).MRID; mrid != "" && b.Last.Has(grid.BusKind, end) {
				neighbours[mrid] = append(neighbours[mrid], t.Neighbour)
			}
		}
	}
	return neighbours
}

func (b *builder) listParties() string {
	var parties []string
	for _, p := range b.points {
		parties = append(parties, p.parties...)
	}
	if len(parties) == 0 {
		return "Its boundary set names no parties"
	}
	slices.Sort(parties)
	return "The parties are " + strings.Join(slices.Compact(parties), ", ")
}

// addTies joins each pair of regions at each point.
func (b *builder) addTies() {
	for _, p := range b.points {
		if !p.isJoined() {
			continue
		}
		ends := make([]*bus, len(p.sharers))
		for i, region := range p.sharers {
			if at := slices.IndexFunc(p.copies, func(n *node) bool { return n.region == region }); at >= 0 {
				ends[i] = b.busOf(p.copies[at])
			} else {
				ends[i] = b.newBus(pointItem(p, region))
			}
			for _, earlier := range ends[:i] {
				b.branches = append(b.branches, newTie(p, earlier, ends[i]))
			}
		}
	}
}

func pointItem(p *point, region int) item {
	it := itemOf(p.object, region)
	it.shared = fmt.Sprint(it.key, "/", region)
	return it
}

func newTie(p *point, from, to *bus) *branch {
	tie := &branch{item: itemOf(p.object, from.region), from: from, to: to, CaseBranch: grid.CaseBranch{InService: true}}
	tie.shared = fmt.Sprintf("%s/%d-%d", tie.key, from.region, to.region)
	if len(p.sharers) > 2 {
		tie.key = tie.shared
	}
	return tie
}
