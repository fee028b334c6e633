package contingency

import (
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
	e := x.effectOf(f)
	if factors, known := e.factors[at]; known {
		return factors
	}
	if f.wide != nil {
		shares := make([]float64, len(f.opened))
		for i := range shares {
			shares[i] = x.columnsOf(e)[i][at]
		}
		return shares
	}
	if breakers := x.besideOpened(f.trip); slices.Contains(breakers, at) {
		x.findFactorsInKnots(e, breakers)
	} else {
		e.factors[at] = x.plainFactors(at, f)
	}
	return e.factors[at]
}

// plainFactors works out openedFactors for a target that takes no fine parts. It changes nothing.
func (x *exposure) plainFactors(at int, f *fault) []float64 {
	shares := make([]float64, len(f.opened))
	moves, coupled := x.movable(at)
	if moves {
		shares = f.carriedBy(&x.branches[x.targets[at].index])
	}
	for i := 0; coupled && i < len(shares); i++ {
		if k, own := x.inside.line(f.opened[i].Branch); own {
			shares[i] += x.inside.paths.Carried(k, []int{at}, x.inside.stiff || f.angles != nil)[0]
		}
	}
	return f.factorsFrom(shares, nil)
}

// A meeting is a target and a guarded fault.
type meeting struct {
	at int
	*fault
}

// prepare works out on several cores the factors of some pairs that are about to be asked for one by one. In a large region each takes a millisecond.
func (x *exposure) prepare(pairs []meeting) {
	pairs = slices.DeleteFunc(pairs, func(m meeting) bool {
		_, known := x.effectOf(m.fault).factors[m.at]
		return known || m.wide != nil || slices.Contains(x.besideOpened(m.trip), m.at)
	})
	opened, fromLeads := make([][]float64, len(pairs)), make([][]float64, len(pairs))
	dense.InRuns(len(pairs), x.skeleton.tripNs(x.regionIndex), func(from, to int) {
		for i, m := range pairs[from:to] {
			opened[from+i], fromLeads[from+i] = x.plainFactors(m.at, m.fault), x.leadShares(m.at, m.fault)
		}
	})
	for i, m := range pairs {
		x.effectOf(m.fault).factors[m.at] = opened[i]
		x.effectOf(m.fault).keepFromLeads(m.at, fromLeads[i])
	}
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
