package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// A lost unit's output is the flow on its lead: see grid.Lead. The surviving units of its island pick that up, in proportion
// to their capacities. Let U[l] be the flow on l if every unit of the island put in its capacity, and H[l,h] that for 1 MW from
// unit h. Both are taken out at one bus, and it does not matter which. For each MW of a lost unit g, the whole network moves l by
//
//	T[l,g] = (U[l] - sum over the island's lost h of capacity[h] * H[l,h]) / surviving capacity - H[l,g]
//
// and the branches k that open add factor[l,k] * T[k,g]. H lasts as long as the network, and U is the same for all the contingencies: see fleet.go.

// A Capacity is the sum of max(pmax, 0) over the units that are on at one of a region's buses, which goes by its index.
type Capacity struct {
	Bus int
	MW  float64
}

// Capacities are ascending, and leave out the buses that have none.
type Capacities []Capacity

// MaxCapacityMW bounds that of one bus.
const MaxCapacityMW = 100 * grid.MaxMW

// leastSurviving is a share of an island's capacity. What survives a contingency is a difference, so it has the rounding of the whole.
// A contingency that leaves less has a fleet of its own: see remnant.go.
const leastSurviving = 1e-10

// Valid checks those of a sender who may be hostile.
func (list Capacities) Valid() bool {
	for i, c := range list {
		if !(c.MW > 0 && c.MW <= MaxCapacityMW) || i > 0 && c.Bus <= list[i-1].Bus {
			return false
		}
	}
	return true
}

// ByBus lays them out for a region of so many buses.
func (list Capacities) ByBus(buses int) []float64 {
	mw := make([]float64, buses)
	for _, at := range list {
		if at.Bus < buses { // only a liar names another
			mw[at.Bus] = at.MW
		}
	}
	return mw
}

// Code implements wire.Value.
func (list *Capacities) Code(c *wire.Coder) {
	wire.Each(c, (*[]Capacity)(list), MaxLines, func(c *wire.Coder, at *Capacity) {
		wire.Uint(c, &at.Bus)
		c.Float(&at.MW)
	})
}

// A Pickup is what a contingency that loses a unit needs of one of its members.
type Pickup struct {
	Island int     // among the skeleton's pieces
	MW     float64 // U, which for a lead is its unit's capacity
}

// inject returns the region's angles if some buses put in so much, and what comes out at the boundary. held may be nil.
func (in *Inside) inject(injections Capacities, held []float64) (angles sparse.Vector, boundaryMW []float64) {
	angles = sparse.NewVector(injections.ByBus(in.paths.Nodes()), in.stiff)
	if in.stiff {
		return angles, angles.SolveHeavy(in.paths.Factor(), sparse.Plain(held))
	}
	return angles, angles.Solve(in.paths.Factor(), sparse.Plain(held)).Coarse
}

func (in *Inside) flowMW(l int, angles sparse.Vector) float64 {
	e := in.paths.Edges()[l]
	return float64(e.Weight * angles.Between(e.From, e.To))
}

// sending is 1 MW sent along a line, or put in at the far end of a lead. It is nil for a branch that in, which may be nil, does not have.
func (in *Inside) sending(branch int) []Capacity {
	if in == nil {
		return nil
	}
	l, own := in.line(branch)
	if !own {
		return nil
	}
	e := in.paths.Edges()[l]
	if grid.IsLead(branch) {
		return []Capacity{{e.From, 1}}
	}
	return []Capacity{{e.From, 1}, {e.To, -1}}
}

// leadMember describes 1 MW that is put in at the far end of a lead, as another member does 1 MW that is sent along it.
func (in *Inside) leadMember(lead int, lines []int) Member {
	m := Member{Line: Line{Branch: in.lines[lead].ID, MWPerRad: 1}, Couplings: in.paths.CarriedFrom(lead, lines, in.stiff)}
	for bus, mw := range in.paths.ReducedFrom(lead) {
		if mw != 0 {
			m.Terms = append(m.Terms, Term{bus, mw})
		}
	}
	return m
}

// allAnchors gives each line a boundary bus to which the region's lines join it.
func (in *Inside) allAnchors() (anchors []int) {
	piece, firsts := sparse.Pieces(in.paths.Edges(), in.paths.Nodes())
	byPiece := make([]int, len(firsts))
	for at, bus := range slices.Backward(in.paths.Factor().Kept) {
		byPiece[piece[bus]] = at
	}
	for _, e := range in.paths.Edges() {
		anchors = append(anchors, byPiece[piece[e.From]])
	}
	return anchors
}

// pickingUp returns a copy of one of the region's parts, with its pickups if its contingency has generators.
func (x *exposure) pickingUp(part Part, number int, f *fleet) Part {
	if len(x.under.Named[number-1].Gens) == 0 {
		return part
	}
	for _, m := range part.Members {
		at := x.at[m.Branch]
		part.Pickups = append(part.Pickups, Pickup{x.islandOf(at), x.fleetMW(f)[at]})
	}
	return part
}

// driven is a branch's flow by way of the skeleton, for 1 MW that is sent along another or put in at a lead.
func (s *Skeleton) driven(l, k *branch) float64 {
	switch {
	case len(l.terms) == 0 || len(k.terms) == 0:
		return 0
	case l.stiffTerms:
		return flowOf(k.terms, l.shares()) / k.mwPerRad
	}
	return s.byTrails(l, k)
}

// measureLeads completes a trip that has some.
func (t *trip) measureLeads() {
	for i := range t.opened {
		k, shares := &t.opened[i], make([]float64, len(t.leads))
		for h := range t.leads {
			lead := &t.leads[h]
			shares[h] = t.skeleton.driven(&k.branch, &lead.branch)
			if lead.part == k.part {
				shares[h] += entryOr(lead.Couplings, k.at, 0)
			}
		}
		t.fromLeads = append(t.fromLeads, shares)
	}
}

// A lostUnit is what the capacities make of one of a trip's leads.
type lostUnit struct {
	island                  int
	capacityMW, survivingMW float64
	onOpened                []float64 // T, for each branch that opens
}

func (f *fault) pickupOf(k *lost) Pickup { return f.parts[k.part].Pickups[k.at] }

// loseUnits reports false if one of the units has nothing left in its island to pick it up.
func (f *fault) loseUnits(leads []lost) bool {
	lostMW := map[int]float64{}
	for i := range leads {
		own := f.pickupOf(&leads[i])
		f.units = append(f.units, lostUnit{island: own.Island, capacityMW: own.MW})
		lostMW[own.Island] += own.MW
	}
	for i := range f.units {
		u, totalMW := &f.units[i], entryOr(f.fleet.islandsMW, f.units[i].island, 0)
		u.survivingMW = totalMW - lostMW[u.island]
	}
	return f.survives()
}

// survives reports whether more than the rounding of the fault's fleet does, in each island that loses a unit.
func (f *fault) survives() bool {
	return !slices.ContainsFunc(f.units, func(u lostUnit) bool {
		return !(u.survivingMW > leastSurviving*f.fleet.scaleMW(entryOr(f.fleet.islandsMW, u.island, 0)))
	})
}

// moveOpened follows loseUnits, once the fault has a regular trip.
func (f *fault) moveOpened() {
	for k := range f.fromLeads {
		own := f.pickupOf(&f.opened[k])
		for g := range f.units {
			f.units[g].onOpened = append(f.units[g].onOpened, f.moved(g, own.Island, own.MW, f.fromLeads[k]))
		}
	}
}

// moved is T for one of the fault's units, and a branch that has this island, U and H.
func (f *fault) moved(g, island int, fleetMW float64, fromLeads []float64) float64 {
	if island != f.units[g].island {
		return 0
	}
	for h, u := range f.units {
		fleetMW -= float64(u.capacityMW * fromLeads[h]) // which is 0 for a unit in another island
	}
	return fleetMW/f.units[g].survivingMW - fromLeads[g]
}

// flowsOf returns those of the targets. It takes what the region's buses put in, its boundary's angles,
// and what the skeleton drives through a branch.
func (x *exposure) flowsOf(own Capacities, boundary []float64, drivenMW func(*branch) float64) []float64 {
	var angles, local sparse.Vector
	if x.inside != nil {
		angles, _ = x.inside.inject(own, boundary)
	}
	mw := make([]float64, len(x.targets))
	for at, t := range x.targets {
		switch {
		case x.isTie(at):
			mw[at] = drivenMW(&x.branches[t.index])
		case t.index >= 0 && x.branches[t.index].stiffTerms: // the angles at the boundary have too few digits for it
			if local.Coarse == nil {
				local, _ = x.inside.inject(own, nil)
			}
			mw[at] = x.inside.flowMW(at, local) + drivenMW(&x.branches[t.index])
		default:
			mw[at] = x.inside.flowMW(at, angles)
		}
	}
	return mw
}

// columnsOf is H, by target, for each member of a trip.
func (x *exposure) columnsOf(e *effect) [][]float64 {
	s := x.skeleton
	if e.columns != nil {
		return e.columns
	}
	if e.wide != nil {
		e.columns = x.wideColumns(e.trip)
	}
	for i := len(e.columns); i < len(e.members); i++ {
		k := &e.members[i].branch
		drivenMW := func(l *branch) float64 { return s.driven(l, k) }
		e.columns = append(e.columns, x.flowsOf(x.inside.sending(k.id), x.boundaryAngles(k), drivenMW))
	}
	return e.columns
}

// boundaryAngles are the region's, for 1 MW that is sent along a branch or put in at a lead.
func (x *exposure) boundaryAngles(k *branch) []float64 {
	s := x.skeleton
	angles := make([]float64, len(s.regions[x.regionIndex].Buses))
	if k.stiffTerms {
		dense.AddScaled(angles, 1/k.mwPerRad, k.shares()[s.start[x.regionIndex]:][:len(angles)])
	} else if len(k.terms) > 0 {
		dense.AddScaled(angles, 1/k.mwPerRad, s.sharesAt(k, x.regionIndex)[:len(angles)])
	}
	return angles
}

// fromLeadsOf is a target's H, for each of a guarded fault's leads.
func (x *exposure) fromLeadsOf(at int, f *fault) []float64 {
	shares, known := x.effectOf(f).onTargets[at]
	if !known {
		shares = x.leadShares(at, f)
		x.effectOf(f).keepFromLeads(at, shares)
	}
	return shares
}

func (e *effect) keepFromLeads(at int, shares []float64) {
	if len(shares) == 0 {
		return
	}
	if e.onTargets == nil {
		e.onTargets = map[int][]float64{}
	}
	e.onTargets[at] = shares
}

// leadShares works out fromLeadsOf. It changes nothing.
func (x *exposure) leadShares(at int, f *fault) []float64 {
	shares := make([]float64, len(f.leads))
	for h := range f.leads {
		lead := &f.leads[h].branch
		if x.hasTerms(at) {
			shares[h] = x.skeleton.driven(&x.branches[x.targets[at].index], lead)
		}
		if !x.isTie(at) && lead.regionIndex == x.regionIndex {
			k, _ := x.inside.line(lead.id)
			shares[h] += x.inside.paths.CarriedFrom(k, []int{at}, x.inside.stiff)[0]
		}
	}
	return shares
}

func (x *exposure) islandOf(at int) int {
	s := x.skeleton
	if x.isTie(at) {
		return s.piece[x.branches[x.targets[at].index].terms[0].Bus]
	}
	return s.piece[s.start[x.regionIndex]+x.inside.anchors()[at]]
}

// withUnits follows a target's factors for the branches that a guarded fault opens with those for the units that it loses.
func (x *exposure) withUnits(at int, f *fault, opened []float64) []float64 {
	factors, fromLeads := slices.Clip(opened), x.fromLeadsOf(at, f)
	for g, u := range f.units {
		factor := f.moved(g, x.islandOf(at), x.fleetMW(f.fleet)[at], fromLeads)
		for k, moved := range u.onOpened {
			factor += float64(opened[k] * moved)
		}
		if math.Abs(factor) <= noFactor {
			factor = 0
		}
		factors = append(factors, factor)
	}
	return factors
}

// feltEverywhere reports whether no bound rules out what a guarded fault moves. What a stiff branch sends
// to other regions is lost in the rounding of their reach, and the levers are for the whole fleet.
func (f *fault) feltEverywhere() bool {
	return f.wide != nil || len(f.units) > 0 && f.fleet.without != 0
}

// pickUp adds an event's units to what it sends. Each island's survivors rise by one share of their capacities.
// The fleet has the lost units rise with them, so they give that back.
func (e *event) pickUp() {
	if len(e.units) == 0 {
		return
	}
	lostMW, sentMW := e.flowsMW[len(e.opened):], e.sentMW[len(e.opened):]
	e.risen, e.kind = make([]float64, len(e.units)), producers
	for g, u := range e.units {
		for h, other := range e.units {
			if other.island == u.island {
				e.risen[g] += lostMW[h] / other.survivingMW
			}
		}
		sentMW[g] = -lostMW[g] - float64(e.risen[g]*u.capacityMW)
		if sentMW[g] > 0 {
			e.kind = anyUnits
		}
		for k := range e.opened {
			e.sentMW[k] += float64(lostMW[g] * dense.Dot(e.gains[k], u.onOpened))
		}
	}
}

// byColumns searches every target, for some events that are felt everywhere.
func (s *search) byColumns(events []*event) {
	s.findColumns(events)
	const atOnce = 64 // each visit may raise a floor, which spares the later events
	for some := range slices.Chunk(events, atOnce) {
		columns, fleetsMW := make([][][]float64, len(some)), make([][]float64, len(some))
		for i, e := range some {
			columns[i] = s.columnsOf(s.effectOf(e.fault))
			if len(e.units) > 0 {
				fleetsMW[i] = s.fleetMW(e.fleet)
			}
		}
		s.visitSighted(dense.MapRuns(len(some), 3*len(s.targets), func(from, to int) (found []sighted) {
			afterMW := make([]float64, len(s.targets))
			for i := from; i < to; i++ {
				found = s.sightByColumns(some[i], columns[i], fleetsMW[i], afterMW, found)
			}
			return found
		}))
	}
}

// sightByColumns adds to a list the pairs of one event that may be over their floors. afterMW is scratch space.
func (s *search) sightByColumns(e *event, columns [][]float64, fleetMW, afterMW []float64, found []sighted) []sighted {
	copy(afterMW, s.flowsMW)
	for i, column := range columns {
		dense.AddScaled(afterMW, e.sentMW[i], column)
	}
	for _, at := range s.besideOpened(e.trip) { // the columns have too few digits for those
		afterMW[at] = math.Inf(1)
	}
	const smallFactor = 1e-3 // more than the columns can be off by
	island, share, doubtMW := -1, 0.0, smallFactor*e.sizeMW+signedMW
	for at, mw := range afterMW {
		if fleetMW != nil {
			if own := s.islands[at]; own != island {
				island, share = own, e.risenIn(own)
			}
			mw += share * fleetMW[at]
		}
		if mostMW := math.Abs(mw) + doubtMW; !(mostMW <= s.floorsMW[at]) && !math.IsInf(s.floorsMW[at], 1) {
			found = append(found, sighted{at, e, mostMW})
		}
	}
	return found
}

func (e *event) risenIn(island int) float64 {
	for g, u := range e.units {
		if u.island == island {
			return e.risen[g]
		}
	}
	return 0
}
