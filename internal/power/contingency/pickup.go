package contingency

import (
	"math"
	"slices"
	"sync"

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
	angles, boundaryMW := in.inject(in.sending(lead), nil)
	m := Member{Line: Line{Branch: lead, MWPerRad: 1}}
	for bus, mw := range boundaryMW {
		if mw != 0 {
			m.Terms = append(m.Terms, Term{bus, mw})
		}
	}
	for _, l := range lines {
		m.Couplings = append(m.Couplings, in.flowMW(l, angles))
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

// An inflow is what is put in at each of the skeleton's buses, with the angles that follow.
type inflow struct{ mw, angles []float64 }

// sent is the inflow of 1 MW that is sent along a branch.
func (s *Skeleton) sent(k *branch) inflow {
	mw := make([]float64, s.buses())
	for _, t := range k.terms {
		mw[t.Bus] += t.MWPerRad / k.mwPerRad
	}
	angles := slices.Clone(mw)
	s.factor.Solve(angles, nil)
	return inflow{mw, angles}
}

// A knownInflow is that of the last branch of some number that a skeleton was asked about.
type knownInflow struct {
	branch
	inflow func() inflow
}

// sentOnce is sent, for all the agents of a process. Each is shown the same units.
func (s *Skeleton) sentOnce(k *branch) inflow {
	fresh := &knownInflow{*k, sync.OnceValue(func() inflow { return s.sent(k) })}
	last, _ := s.inflows.LoadOrStore(k.id, fresh)
	if known := last.(*knownInflow); known.mwPerRad == k.mwPerRad && slices.Equal(known.terms, k.terms) {
		return known.inflow()
	}
	s.inflows.Store(k.id, fresh)
	return fresh.inflow()
}

// drivenMW is a branch's flow by way of the skeleton.
func (x inflow) drivenMW(l *branch) float64 {
	if l.stiffTerms {
		return dense.Dot(l.shares(), x.mw)
	}
	return FlowAt(l.terms, sparse.Plain(x.angles))
}

// measureLeads completes a trip that has some.
func (t *trip) measureLeads() {
	t.inflows = sync.OnceValue(func() (all []inflow) {
		for i := range t.members {
			all = append(all, t.skeleton.sentOnce(&t.members[i].branch))
		}
		return all
	})
	for i := range t.opened {
		k, shares := &t.opened[i], make([]float64, len(t.leads))
		for h, lead := range t.leads {
			shares[h] = t.inflows()[len(t.opened)+h].drivenMW(&k.branch)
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

// flowsOf returns every target's, given what the region's buses put in, its boundary's angles, and what the skeleton drives through a branch.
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

// columnsOf is H, by target, for each member of a trip that is felt everywhere.
func (x *exposure) columnsOf(e *effect) [][]float64 {
	if e.wide != nil && e.columns == nil {
		e.columns = x.wideColumns(e.trip)
	}
	for i := len(e.columns); i < len(e.members); i++ {
		sent, start := e.inflows()[i], x.skeleton.start[x.regionIndex:]
		e.columns = append(e.columns, x.flowsOf(x.inside.sending(e.members[i].Branch), sent.angles[start[0]:start[1]], sent.drivenMW))
	}
	return e.columns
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
	var fromLeads []float64
	for _, column := range x.columnsOf(x.effectOf(f))[len(f.opened):] {
		fromLeads = append(fromLeads, column[at])
	}
	factors := slices.Clip(opened)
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

// feltEverywhere reports whether no bound would rule out much of what a trip moves. A unit's pickup moves
// a whole island, and what a stiff branch sends to other regions is lost in the rounding of their reach.
func (t *trip) feltEverywhere() bool { return len(t.leads) > 0 || t.wide != nil }

// everywhere searches all the targets for an event that is felt everywhere. afterMW is scratch space.
func (s *search) everywhere(e *event, afterMW []float64) {
	// Each island's survivors rise by one share of their capacities. The fleet has the lost units rise with them, so they give that back.
	risen, sentMW := map[int]float64{}, append(slices.Clone(e.sentMW), make([]float64, len(e.units))...)
	lostMW := e.flowsMW[len(e.opened):]
	for g, u := range e.units {
		risen[u.island] += lostMW[g] / u.survivingMW
	}
	for g, u := range e.units {
		sentMW[len(e.opened)+g] = -lostMW[g] - float64(risen[u.island]*u.capacityMW)
		for k := range e.opened {
			sentMW[k] += float64(lostMW[g] * dense.Dot(e.gains[k], u.onOpened))
		}
	}
	copy(afterMW, s.flowsMW)
	fleetMW := s.fleetMW(e.fleet)
	for i, column := range s.columnsOf(s.effectOf(e.fault)) {
		dense.AddScaled(afterMW, sentMW[i], column)
	}
	island, share, doubtMW := -1, 0.0, smallFactor*e.sizeMW+signedMW
	for at, mw := range afterMW {
		if math.IsInf(s.floorsMW[at], 1) {
			continue
		}
		if len(e.units) > 0 {
			if own := s.islands[at]; own != island {
				island, share = own, risen[own]
			}
			mw += share * fleetMW[at]
		}
		if !(math.Abs(mw)+doubtMW <= s.floorsMW[at]) {
			s.visit(at, e)
		}
	}
}
