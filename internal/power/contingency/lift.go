package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/sparse"
)

// A breaker between two boundary buses has terms t of about 1e18, so no reach bounds what its opening moves. But those terms only
// pull apart the buses of one knot. Let α be the angles that they make in the knot's own breakers, and 0 at every other bus. Then
//
//	X t = α + X q,   where q = t - L α
//
// and L is the skeleton's Laplacian. The vast parts of q cancel, and leave ordinary injections at the knot and its neighbours, which are
// all ports of its region. So the breaker counts as a member whose terms are q, and its trip is tame. Call α its lift.
// That moves only the region's own lines and the ties that end in the knot. Those ties are searched whatever the reach says, and
// the regions at their far ends are shown the trip whatever its grade: see splitsKnot.

// A boundaryKnot is some of one region's boundary buses that stiff links join, and that no stiff tie joins to another region's.
type boundaryKnot struct {
	buses []int         // ascending
	stiff []sparse.Edge // by places among those
	edges []sparse.Edge // all of the skeleton's that end in it
	ties  []*branch     // those among them
}

// findKnots takes the skeleton's edges. The far end of each tie that ends in a knot becomes a port of the knot's region.
func (s *Skeleton) findKnots(edges []sparse.Edge) {
	var stiff []sparse.Edge
	for _, e := range edges {
		if sparse.Stiff(e.Weight) {
			stiff = append(stiff, e)
		}
	}
	if stiff == nil {
		return
	}
	piece, firsts := sparse.Pieces(stiff, s.buses())
	byPiece := make([]*boundaryKnot, len(firsts))
	for _, e := range stiff {
		byPiece[piece[e.From]] = new(boundaryKnot)
	}
	for _, e := range stiff {
		if s.owner(e.From) != s.owner(e.To) {
			byPiece[piece[e.From]] = nil
		}
	}
	s.knots = make([]*boundaryKnot, s.buses())
	for bus := range s.knots {
		if k := byPiece[piece[bus]]; k != nil {
			s.knots[bus], k.buses = k, append(k.buses, bus)
		}
	}
	for _, e := range edges {
		s.knots[e.From].add(e)
		if s.knots[e.To] != s.knots[e.From] {
			s.knots[e.To].add(e)
		}
	}
	for _, owned := range s.ties {
		for i := range owned {
			s.noteKnotsOf(&owned[i])
		}
	}
}

// add takes an edge that ends in a knot, which may be nil.
func (k *boundaryKnot) add(e sparse.Edge) {
	if k == nil {
		return
	}
	k.edges = append(k.edges, e)
	if sparse.Stiff(e.Weight) {
		k.stiff = append(k.stiff, sparse.Edge{From: slices.Index(k.buses, e.From), To: slices.Index(k.buses, e.To), Weight: e.Weight})
	}
}

func (s *Skeleton) noteKnotsOf(tie *branch) {
	for side, end := range tie.terms {
		k := s.knots[end.Bus]
		if k == nil {
			continue
		}
		k.ties = append(k.ties, tie)
		if j, far := s.owner(end.Bus), tie.terms[1-side].Bus; !slices.Contains(s.ports[j], far) {
			s.ports[j] = append(s.ports[j], far)
		}
	}
}

// A lift is a member's α.
type lift struct {
	*boundaryKnot
	angles sparse.Vector // by the knot's buses
	terms  []Term        // the member's own, for which its branch now has q
}

// lifted returns a member with stiff terms as one that has ordinary terms and a lift. It reports false if there is no such member.
func (s *Skeleton) lifted(k lost) (_ lost, ok bool) {
	terms, j := k.branch.terms, k.branch.regionIndex
	if s.knots == nil || s.knots[terms[LargestTerm(terms)].Bus] == nil {
		return k, false
	}
	k.lift = &lift{boundaryKnot: s.knots[terms[LargestTerm(terms)].Bus], terms: terms}
	if !k.lift.solve() {
		return k, false
	}
	left := sparse.NewVector(make([]float64, s.buses()), true)
	angles := sparse.NewVector(make([]float64, s.buses()), true)
	for at, bus := range k.lift.buses {
		angles.Set(bus, k.lift.angles.At(at))
	}
	addPull(left, terms)
	addPull(left.From(s.start[j]), k.FineTerms)
	left.Drain(k.lift.edges, angles)
	k.branch.terms, k.branch.stiffTerms, k.branch.shares = nil, false, nil
	for _, bus := range s.ports[j] {
		mw := left.Coarse[bus]
		if !within(sparse.StiffWeight, mw) {
			return k, false
		}
		if mw != 0 {
			k.branch.terms = append(k.branch.terms, Term{bus, mw})
		}
	}
	return k, true
}

// solve finds the angles, and reports false if the knot's breakers cancel.
func (f *lift) solve() bool {
	breakers := newNetwork(f.stiff, len(f.buses))
	if breakers == nil {
		return false
	}
	var pull []Term
	for _, t := range f.terms {
		if at, in := slices.BinarySearch(f.buses, t.Bus); in {
			pull = append(pull, Term{at, t.MWPerRad})
		}
	}
	f.angles = breakers.angles(pull)
	return true
}

func (f *lift) at(bus int) sparse.Wide {
	if at, in := slices.BinarySearch(f.buses, bus); in {
		return f.angles.At(at)
	}
	return sparse.Wide{}
}

// drivenMW is wideFlowMW at the angles of a lift, which may be nil.
func (f *lift) drivenMW(terms []Term) (mw sparse.Wide) {
	if f == nil || len(terms) == 0 {
		return mw
	}
	origin := f.at(terms[LargestTerm(terms)].Bus)
	for _, t := range terms {
		if angle := f.at(t.Bus); angle != origin {
			mw = mw.Plus(angle.Minus(origin).Times(t.MWPerRad))
		}
	}
	return mw
}

// withLifts takes what a branch with some terms carries by way of the skeleton, for each member that opens, and adds their lifts.
func (t *trip) withLifts(terms []Term, plain []float64) []sparse.Wide {
	shares := make([]sparse.Wide, len(plain))
	for j, share := range plain {
		shares[j].Coarse = share
		if k := &t.opened[j]; k.lift != nil {
			shares[j] = shares[j].Plus(k.lift.drivenMW(terms).Over(k.branch.mwPerRad))
		}
	}
	return shares
}

// liftedAmongOpened is a row of Φ but for the couplings. By the formula above, t' X q is α' q plus what the two q's give.
func (t *trip) liftedAmongOpened(trails *tripTrails, i int) []sparse.Wide {
	l := &t.opened[i]
	plain := t.carriedAlong(trails, &l.branch)
	if l.lift == nil {
		return t.withLifts(l.branch.terms, plain)
	}
	for j := range plain {
		k := &t.opened[j].branch
		plain[j] += l.lift.drivenMW(k.terms).Coarse / k.mwPerRad
	}
	return t.withLifts(l.lift.terms, plain)
}

// splits reports whether any of a trip's members has a lift.
func (t *trip) splits() bool {
	return slices.ContainsFunc(t.opened, func(k lost) bool { return k.lift != nil })
}

// liftedTies lists those that a trip's lifts move.
func (t *trip) liftedTies() (ties []*branch) {
	for i := range t.opened {
		if f := t.opened[i].lift; f != nil {
			for _, tie := range f.ties {
				if !t.opens(tie.id) && !slices.Contains(ties, tie) {
					ties = append(ties, tie)
				}
			}
		}
	}
	return ties
}

// addLifts adds an event's to the angles of some buses, which begin with the skeleton's first.
func (e *event) addLifts(angles []float64, first int) {
	for i := range e.opened {
		k := &e.opened[i]
		if k.lift == nil {
			continue
		}
		for at, bus := range k.lift.buses {
			if first <= bus && bus < first+len(angles) {
				angles[bus-first] += float64(k.lift.angles.Coarse[at] * (e.sentMW[i] / k.branch.mwPerRad))
			}
		}
	}
}

// atKnots visits each tie that the lifts of some events move.
func (s *search) atKnots(events []*event) {
	for _, e := range events {
		for _, tie := range e.liftedTies() {
			if at, found := s.at[tie.id]; found && !math.IsInf(s.floorsMW[at], 1) {
				s.visit(at, e)
			}
		}
	}
}

// knotFears takes what Patch.fears gives, and returns the same for the lists of contingencies that split a knot.
// No bound rules those out in a region that has a knot at the far end of one of the patch's ties.
func (p *Patch) knotFears(feared []dread) []dread {
	s := p.skeleton
	feared = slices.Clone(feared)
	for i := len(p.sheet); s.knots != nil && i < len(p.branches); i++ {
		for _, end := range p.branches[i].terms {
			if s.knots[end.Bus] != nil {
				feared[s.owner(end.Bus)] = boundless
			}
		}
	}
	return feared
}
