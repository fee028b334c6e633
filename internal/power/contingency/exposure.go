package contingency

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// An exposure is how the named contingencies move all of one region's branches. A replica screens with it, and an audit checks with it.
type exposure struct {
	*Patch
	inside  *Inside
	targets []target    // its lines, and then the patch's ties
	at      map[int]int // by ID
	effects map[int]*effect
	audited map[int]*fault // an agent keeps these from one audit to the next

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
	factors map[int][]float64 // by target, as they are asked for
	// Only a region that has a part has these: its lines with a factor over smallFactor, and their factors roughly.
	swept bool
	moved []int32
	rough []float32
	// A trip that has leads has these in their place, and so has every region for one that is felt everywhere: see columnsOf.
	columns   [][]float64
	onTargets map[int][]float64 // see fromLeadsOf
}

const smallFactor = 1e-3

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
			shares[i] = x.columnsOf(e, true)[i][at]
		}
		return shares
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

// sweepAll finds the lines that each of some faults moves, if the region has a part in it or it is felt everywhere.
// It returns how many products that took.
func (x *exposure) sweepAll(events []*event) int {
	var fresh []*effect
	for _, e := range events {
		felt := e.partOf(x.regionIndex) != nil || e.feltEverywhere() && x.inside != nil
		if felt && !x.effectOf(e.fault).swept {
			fresh = append(fresh, x.effectOf(e.fault))
		}
	}
	if len(fresh) == 0 {
		return 0
	}
	products := 8 * (x.inside.paths.Factor().Size() + len(x.inside.lines))
	dense.InRuns(len(fresh), products, func(from, to int) {
		for _, e := range fresh[from:to] {
			x.sweep(e)
		}
	})
	return products * len(fresh)
}

// sweep solves the region's network for 1 MW sent along each branch that opens.
func (x *exposure) sweep(e *effect) {
	e.swept = true
	if e.wide != nil || len(e.leads) > 0 {
		x.columnsOf(e, false)
		return
	}
	in := x.inside
	angles := make([]sparse.Vector, len(e.opened))
	for i := range e.opened {
		k := &e.opened[i].branch
		angles[i] = sparse.NewVector(make([]float64, in.paths.Nodes()), in.stiff)
		if l, own := in.line(k.id); own {
			angles[i].Move(in.paths.Edges()[l].From, in.paths.Edges()[l].To, 1, -1)
		}
		angles[i].Solve(in.paths.Factor(), sparse.Plain(x.boundaryAngles(k)))
	}
	shares, factors := make([]float64, len(angles)), []float64(nil)
	for l, edge := range in.paths.Edges() {
		for i := range angles {
			shares[i] = edge.Weight * angles[i].Between(edge.From, edge.To)
		}
		factors = e.factorsFrom(shares, factors[:0])
		if i := x.targets[l].index; i >= 0 && x.branches[i].stiffTerms { // the angles at the boundary have too few digits for it
			factors = slices.Repeat([]float64{math.NaN()}, len(factors))
		}
		if in.stub[l] || within(smallFactor/2, factors...) {
			continue
		}
		e.moved = append(e.moved, int32(l))
		for _, factor := range factors {
			e.rough = append(e.rough, float32(factor))
		}
	}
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
	// byRegion has those of the last two in which each region has a part, the strongest first, and topsMW that strength.
	byRegion [kinds][][]*event
	topsMW   [kinds][]float32
	regions  []int // that have any which loses only branches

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
	dear := slices.Concat(r.unbounded, r.byRegion[producers][s.regionIndex], r.byRegion[anyUnits][s.regionIndex])
	s.sweepAll(dear)
	afterMW := make([]float64, len(s.targets))
	for _, e := range dear {
		s.byColumns(e, afterMW)
	}
	shares, giveBack := s.skeleton.borrow()
	defer giveBack()
	if len(r.all) > 0 {
		s.atHome(r.byRegion[branchesOnly][s.regionIndex])
		s.branchesAfar(r, shares)
	}
	if len(r.withUnits) > 0 {
		s.unitsAfar(r, shares)
	}
}

// branchesAfar searches every target, for the events that lose only branches and reach it through the skeleton.
func (s *search) branchesAfar(r *roll, shares []float64) {
	away := slices.IndexFunc(r.all, func(e *event) bool { return e.partOf(s.regionIndex) == nil })
	for at, t := range s.targets {
		switch {
		case math.IsInf(s.floorsMW[at], 1):
		case t.index >= 0 && !s.branches[t.index].unmoved():
			s.fromAllAfar(at, r, shares)
		case s.roomMW(at) >= 0:
		case s.isTie(at): // nothing moves it, so the first stands for all
			s.visit(at, r.all[0])
		case away >= 0:
			s.visit(at, r.all[away])
		}
	}
}

// atHome searches the region's lines, for the events in which it has a part.
func (s *search) atHome(events []*event) {
	s.sweepAll(events)
	mostMW := 0.0
	for _, e := range events {
		effect := s.effectOf(e.fault)
		for n, at := range effect.moved {
			mw, doubtMW := s.flowsMW[at], smallFactor*e.sizeMW
			for i, factor := range effect.rough[n*len(e.opened):][:len(e.opened)] {
				mw += float64(factor) * e.flowsMW[i]
			}
			if !math.IsInf(s.floorsMW[at], 1) && !(math.Abs(mw)+doubtMW <= s.floorsMW[at]) {
				s.visit(int(at), e)
			}
		}
		mostMW = max(mostMW, smallFactor*e.sizeMW)
	}
	for at := range s.targets {
		if s.isTie(at) || !(s.roomMW(at) < mostMW) {
			continue
		}
		for _, e := range events {
			if _, seen := slices.BinarySearch(s.effectOf(e.fault).moved, int32(at)); !seen && s.roomMW(at) < smallFactor*e.sizeMW {
				s.visit(at, e)
			}
		}
	}
}

// fromAllAfar takes the shorter list: an agent is shown the events of few regions, and few are near to one of a replica's branches.
func (s *search) fromAllAfar(at int, r *roll, shares []float64) {
	i := s.targets[at].index
	if s.reach != nil {
		for _, j := range r.regions {
			s.fromAfar(at, j, float64(s.reach[i][j]), r.byRegion[branchesOnly][j], shares)
		}
		return
	}
	for _, n := range s.watchOf(i).near {
		if events := r.byRegion[branchesOnly][n.index]; len(events) > 0 {
			s.fromAfar(at, int(n.index), float64(n.reach), events, shares)
		}
	}
}

// fromAfar searches one target, for the events that have a part in the region at an index, and reach it only through the skeleton.
// If none of an event's parts moves the target by its share of the room, then all together do not fill it.
func (s *search) fromAfar(at, regionIndex int, reach float64, events []*event, shares []float64) {
	stale := -1.0
	for _, e := range events {
		if reach*e.strengthMW <= s.roomMW(at) {
			return
		}
		if !s.isTie(at) && e.partOf(s.regionIndex) != nil {
			continue
		}
		if stale < 0 {
			stale = s.fill(shares, s.targets[at].index, regionIndex, true)
		}
		movedMW := e.movedBy(regionIndex, shares)
		doubtMW := (stale+noFactor)*e.strengthMW + signedMW
		if !(math.Abs(s.flowsMW[at]+float64(len(e.parts))*movedMW)+doubtMW <= s.floorsMW[at]) {
			s.visit(at, e)
		}
	}
}
