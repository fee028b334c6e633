package contingency

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
)

// An exposure is how the named contingencies move all of one region's branches. A replica screens with it, and an audit checks with it.
type exposure struct {
	*Patch
	inside  *Inside
	targets []target    // its lines, and then the patch's ties
	at      map[int]int // by ID
	effects map[int]*effect
	audited map[int]*fault // an agent keeps these from one audit to the next

	anglesFrom map[int]*portAngles // by region
	allLines   *route              // see routeFor
	shortlists [2]*shortlist       // a replica's, from its last screenings: for the scheduled flows, and for the published ones

	capacities   Capacities // the region's own
	fleet        *fleet     // the last that was asked about
	fleetFlowsMW []float64
	islands      []int // by target, once there is a fleet
}

// A target is a branch of the patch, or else one of the lines that the boundary cannot move.
type target struct {
	id            int
	index, hidden int // one is -1
}

// An effect is what is known of one trip's factors.
type effect struct {
	*trip
	factors   map[int][]float64 // by target, as they are asked for
	columns   [][]float64       // only for a trip that is felt everywhere: see columnsOf
	onTargets map[int][]float64 // see fromLeadsOf
}

// exposedTo returns the patch's exposure, which lasts as long as its region's network does. That is nil if the region is undispatched.
func (p *Patch) exposedTo(in *Inside, own Capacities) *exposure {
	if p.exposure != nil && p.exposure.inside == in {
		p.exposure.capacities = own
		return p.exposure
	}
	x, hidden := &exposure{Patch: p, inside: in, at: map[int]int{}, effects: map[int]*effect{}, audited: map[int]*fault{}, capacities: own}, 0
	for l := 0; in != nil && l < len(in.lines); l++ {
		if i, moves := p.line(in.lines[l].ID); moves {
			x.targets = append(x.targets, target{in.lines[l].ID, i, -1})
		} else {
			x.targets = append(x.targets, target{in.lines[l].ID, -1, hidden})
			hidden++
		}
	}
	for i := len(p.sheet); i < len(p.branches); i++ {
		x.targets = append(x.targets, target{p.branches[i].id, i, -1})
	}
	for at, t := range x.targets {
		x.at[t.id] = at
	}
	p.exposure = x
	return x
}

func (x *exposure) isTie(at int) bool { return x.targets[at].index >= len(x.sheet) }

// ratingMW is a target's emergency rating, or 0.
func (x *exposure) ratingMW(v *View, at int) float64 {
	switch t := x.targets[at]; {
	case t.index >= 0:
		return x.rateMW(v, t.index)
	case v.LineRateMW != nil:
		return v.LineRateMW(t.id)
	default:
		return entryOr(v.HiddenRatesMW, t.hidden, 0)
	}
}

// flow is a target's, given those of the patch's branches. It is NaN if a note does not give it.
func (x *exposure) flow(v *View, flows []carried, at int) carried {
	switch t := x.targets[at]; {
	case t.index >= 0:
		return flows[t.index]
	case v.FixedMW != nil:
		return v.fixed(t.id)
	default:
		return carried{entryOr(v.HiddenMW, t.hidden, math.NaN()), entryOr(v.HiddenBackMW, t.hidden, 0)}
	}
}

func entryOr(list []float64, i int, otherwise float64) float64 {
	if i < len(list) {
		return list[i]
	}
	return otherwise
}

func (x *exposure) effectOf(f *fault) *effect {
	e := x.effects[f.number]
	if e == nil || e.trip != f.trip {
		e = &effect{trip: f.trip, factors: map[int][]float64{}}
		x.effects[f.number] = e
	}
	return e
}

// factors returns a target's, for each member of a guarded fault.
func (x *exposure) factors(at int, f *fault) []float64 {
	if len(f.units) > 0 {
		return x.withUnits(at, f, x.openedFactors(at, f))
	}
	return x.openedFactors(at, f)
}

func (x *exposure) openedFactors(at int, f *fault) []float64 {
	e, t := x.effectOf(f), x.targets[at]
	if factors, known := e.factors[at]; known {
		return factors
	}
	shares := make([]float64, len(f.opened))
	if f.wide != nil {
		for i := range shares {
			shares[i] = x.columnsOf(e)[i][at]
		}
		return shares
	}
	if breakers := x.besideOpened(f.trip); slices.Contains(breakers, at) {
		x.findFactorsInKnots(e, breakers)
		return e.factors[at]
	}
	moves, coupled := x.movable(at)
	if moves {
		shares = f.carriedBy(&x.branches[t.index])
	}
	for i := 0; coupled && i < len(shares); i++ {
		if k, own := x.inside.line(f.opened[i].Branch); own {
			shares[i] += x.inside.paths.Carried(k, []int{at}, x.inside.stiff || f.angles != nil)[0]
		}
	}
	e.factors[at] = f.factorsFrom(shares, nil)
	return e.factors[at]
}

// movable reports whether an outage can move a target by way of the skeleton, and whether one of the region's own lines can directly.
func (x *exposure) movable(at int) (moves, coupled bool) {
	t := x.targets[at]
	moves = t.index >= 0 && !x.branches[t.index].unmoved()
	return moves, !x.isTie(at) && (moves || t.index < 0 && !x.inside.stub[at])
}

func (x *exposure) coupled(at int) bool {
	_, coupled := x.movable(at)
	return coupled
}

// pair works out a target's limit for a guarded fault, and reports whether it is a real one.
func (x *exposure) pair(v *View, at int, f *fault) (p Pair, real bool) {
	t, s, line := x.targets[at], x.skeleton, &branch{regionIndex: x.regionIndex}
	if t.index >= 0 {
		line = &x.branches[t.index]
	}
	owner := s.regions[line.regionIndex].Region
	p = Pair{Name: Name{Line: t.id, Outage: grid.NamedOutage(f.number)}, Regions: [2]int{owner, owner}, RateMW: x.ratingMW(v, at)}
	if p.RateMW == 0 || f.opens(t.id) {
		return p, false
	}
	factors := x.factors(at, f)
	for i, factor := range factors {
		if k := &f.members[i].branch; factor != 0 {
			p.Regions[1] = s.regions[k.regionIndex].Region
			p.Shares = append(p.Shares, Share{p.Regions[1], k.id, factor})
		}
	}
	p.Factor = LargestShare(p.Shares)
	return p, within(maxFactor, factors...)
}

// afterMW is a target's flow after an event.
func (x *exposure) afterMW(at int, e *event, flowMW float64) float64 {
	for i, factor := range x.factors(at, e.fault) {
		flowMW += float64(factor * e.flowsMW[i])
	}
	return flowMW
}

// findColumns does so for each of some events that needs them here. It returns how many products that took.
func (x *exposure) findColumns(events []*event) int {
	var fresh []*effect
	for _, e := range events {
		if e.feltEverywhere() && x.inside != nil && x.effectOf(e.fault).columns == nil {
			fresh = append(fresh, x.effectOf(e.fault))
		}
	}
	if len(fresh) == 0 {
		return 0
	}
	products := 8 * (x.inside.paths.Factor().Size() + len(x.inside.lines))
	dense.InRuns(len(fresh), products, func(from, to int) {
		for _, e := range fresh[from:to] {
			x.columnsOf(e)
		}
	})
	return products * len(fresh)
}

// A search visits each pair of a target and an event that may take its flow above its floor, and some others.
type search struct {
	*exposure
	flowsMW, floorsMW []float64 // by target; a visit may raise its own floor
	visit             func(at int, e *event)
}

func (s *search) roomMW(at int) float64 { return s.floorsMW[at] - math.Abs(s.flowsMW[at]) }

// A roll is some events, as a search takes them. Each list is ascending unless it says otherwise.
type roll struct {
	unbounded []*event // those that are felt everywhere
	all       []*event // the others that lose only branches
	withUnits []*event // the rest
	splitting []*event // those among all that have lifts
	// byRegion has those of the last two in which each region has a part, the strongest first, and topsMW that strength.
	byRegion [kinds][][]*event
	topsMW   [kinds][]float32
	regions  []int // that have any which loses only branches

	grownMW []float32 // nil unless the events are a set that a replica has counted: see sighting.go

	fleet   *fleet
	islands map[int]*islandRoll
}

func newRoll(events []*event, regions int) *roll {
	r := &roll{islands: map[int]*islandRoll{}}
	for k := range kinds {
		r.byRegion[k], r.topsMW[k] = make([][]*event, regions), make([]float32, regions)
	}
	for _, e := range events {
		switch {
		case e.feltEverywhere():
			r.unbounded = append(r.unbounded, e)
			continue
		case e.kind == branchesOnly:
			r.all = append(r.all, e)
			if e.splits() {
				r.splitting = append(r.splitting, e)
			}
		default:
			r.addRises(e)
		}
		for i := range e.parts {
			list := &r.byRegion[e.kind][e.parts[i].Index]
			*list = append(*list, e)
		}
	}
	for k := range kinds {
		for j, list := range r.byRegion[k] {
			if len(list) == 0 {
				continue
			}
			slices.SortFunc(list, strongerFirst)
			r.topsMW[k][j] = topOf(list[0].strengthMW)
			if k == branchesOnly {
				r.regions = append(r.regions, j)
			}
		}
	}
	for _, island := range r.islands {
		island.sort()
	}
	return r
}

func strongerFirst(a, b *event) int {
	if a.strengthMW != b.strengthMW {
		return cmp.Compare(b.strengthMW, a.strengthMW)
	}
	return a.number - b.number
}

func (s *search) run(r *roll) {
	s.byColumns(r.unbounded)
	if len(r.all) > 0 {
		s.atHome(r.byRegion[branchesOnly][s.regionIndex])
		if s.sweepsAll() {
			s.atHome(slices.DeleteFunc(slices.Clone(r.all), func(e *event) bool { return e.partOf(s.regionIndex) != nil }))
		}
		s.atKnots(r.splitting)
		s.branchesAfar(r)
	}
	if len(r.withUnits) > 0 {
		s.atHome(slices.Concat(r.byRegion[producers][s.regionIndex], r.byRegion[anyUnits][s.regionIndex]))
		s.unitsAfar(r)
	}
}

// sweepsAll reports whether the region's plain lines are swept for other regions' events too. An agent is
// shown few of those, and has no list of the regions that are near to each line.
func (s *search) sweepsAll() bool { return s.reach != nil && s.inside != nil }

// A sighted pair is one that an estimate has not ruled out.
type sighted struct {
	at int
	*event
	mostMW float64 // that the target may carry
}

// visitSighted passes over each pair that the visits before it have ruled out.
func (s *search) visitSighted(runs [][]sighted) {
	for _, run := range runs {
		for _, pair := range run {
			if !(pair.mostMW <= s.floorsMW[pair.at]) {
				s.visit(pair.at, pair.event)
			}
		}
	}
}

// A scout estimates the pairs of some targets, beside other scouts. So it changes nothing of its search.
type scout struct {
	*search
	shares, byPort []float64 // scratch
	found          []sighted
}

// note takes a pair, and the most that its target may carry.
func (s *scout) note(at int, e *event, mostMW float64) {
	if !(mostMW <= s.floorsMW[at]) {
		s.found = append(s.found, sighted{at, e, mostMW})
	}
}

// eachTarget has scouts look at all that have a floor, and visits what they find. A large region takes several cores.
func (s *search) eachTarget(look func(s *scout, at int)) {
	const targetNs, atOnce = 2000, 2048 // the second bounds the pairs that wait for a visit
	for first := 0; first < len(s.targets); first += atOnce {
		s.visitSighted(dense.MapRuns(min(atOnce, len(s.targets)-first), targetNs, func(from, to int) []sighted {
			shares, giveBack := s.skeleton.borrow()
			defer giveBack()
			scout := &scout{search: s, shares: shares}
			for at := first + from; at < first+to; at++ {
				if !math.IsInf(s.floorsMW[at], 1) {
					look(scout, at)
				}
			}
			return scout.found
		}))
	}
}

// branchesAfar searches every target, for the events that lose only branches and reach it through the skeleton.
func (s *search) branchesAfar(r *roll) {
	away := slices.IndexFunc(r.all, func(e *event) bool { return e.partOf(s.regionIndex) == nil })
	s.eachTarget(func(s *scout, at int) {
		first := away // of those that leave the target alone, which stands for them all
		switch t := s.targets[at]; {
		case t.index >= 0 && !s.branches[t.index].unmoved():
			if !s.sweepsAll() || s.isTie(at) || s.branches[t.index].needsFineParts() {
				s.fromAllAfar(at, r)
			}
			return
		case s.roomMW(at) >= 0:
			return
		case !s.coupled(at):
			first = slices.IndexFunc(r.all, func(e *event) bool { return !e.opens(t.id) })
		}
		if first >= 0 {
			s.note(at, r.all[first], math.Inf(1))
		}
	})
}

// fromAllAfar takes the shorter list: an agent is shown the events of few regions, and few are near to one of a replica's branches.
func (s *scout) fromAllAfar(at int, r *roll) {
	i, byRegion := s.targets[at].index, r.byRegion[branchesOnly]
	if s.reach != nil {
		for _, j := range r.regions {
			s.fromAfar(at, j, float64(s.reach[i][j]), byRegion[j])
		}
		return
	}
	roomMW, topsMW := s.roomMW(at), r.topsMW[branchesOnly]
	near := s.watchOf(i).near
	for k := range near {
		n, j := &near[k], int(near[k].index)
		if float64(n.reach)*float64(topsMW[j]) <= roomMW || r.grownMW != nil && n.seenNamed.spares(n.reach, float32(roomMW), r.grownMW[j]) {
			continue
		}
		movedMW := s.fromAfar(at, j, float64(n.reach), byRegion[j])
		if r.grownMW != nil {
			n.seenNamed = sightingOf(movedMW, r.grownMW[j])
		}
	}
}

// fromAfar searches one target, for the events that have a part in the region at an index, and reach it only through the skeleton.
// If none of an event's parts moves the target by its share of the room, then all together do not fill it.
// It returns the most that any part may move the target, times the number of its event's parts.
func (s *scout) fromAfar(at, regionIndex int, reach float64, events []*event) (mostMW float64) {
	var shares []float64
	stale, roomMW, isLine := -1.0, s.roomMW(at), !s.isTie(at)
	if isLine && regionIndex == s.regionIndex {
		return 0
	}
	for _, e := range events {
		if restMW := reach * e.strengthMW; restMW <= lookShare*roomMW {
			return max(mostMW, restMW)
		}
		if isLine && e.partOf(s.regionIndex) != nil {
			continue
		}
		if stale < 0 {
			shares, stale = s.portShares(s.targets[at].index, regionIndex)
		}
		movedMW, doubtMW := float64(len(e.parts))*e.movedBy(regionIndex, shares), (stale+noFactor)*e.strengthMW+signedMW
		s.note(at, e, math.Abs(s.flowsMW[at]+movedMW)+doubtMW)
		mostMW = max(mostMW, math.Abs(movedMW)+doubtMW)
	}
	return mostMW
}
