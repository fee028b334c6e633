package contingency

import (
	"math"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A named contingency opens several branches. Let H[l,k] be what l carries of 1 MW sent along k, and Φ that
// among the branches that open. Sending (I - Φ)⁻¹ times their flows along them leaves them nothing to carry, so
//
//	factor[l,k] = sum over j of H[l,j] * (I - Φ)⁻¹[j,k]
//
// Whoever has the skeleton and the regions' Parts works out the same bits.

// A Fate is what a dispatch makes of a named contingency that has a branch in service.
type Fate = byte

// These are counted as the fields of a Count.
const (
	guarded Fate = iota
	skipped
	singular
)

// A named contingency is singular if less than this share of a transfer along one of its ordinary branches goes round it, once those
// before it are open. It is doubted if all the ways round weigh less than this. Rounding could then move a flow by more than a kW.
const leastRoundShare, leastRoundMWPerRad = 1e-10, 1

// A fault is a named contingency in one network.
type fault struct {
	number int
	parts  []Part // ascending by index
	fate   Fate
	*trip  // nil if it is skipped
	fleet  *fleet
	units  []lostUnit // by lead
	// magnified says that its pairs are kept, but that it does not count as checked: see MostFactor.
	magnified bool
}

// A trip is the branches that a fault opens, and the leads of the units that it loses. It outlasts any change of
// idle buses or capacities that leaves those the same.
type trip struct {
	skeleton      *Skeleton
	members       []lost
	opened, leads []lost      // the members are these, in that order
	gains         [][]float64 // (I - Φ)⁻¹
	wide          *wideTrip   // nil unless it opens a stiff branch, and is not tame
	tame          *wideTrip   // nil unless it is
	regular       bool
	doubted       bool            // likewise, because too little goes round it
	vetting       sync.Once       // sets the next
	onTies        float64         // see tieFactor
	angles        []sparse.Vector // nil unless it is sharpened: the skeleton's, when the weight of each that opens is sent along it
	fromLeads     [][]float64     // H, by branch that opens and then by lead: see pickup.go
}

// A lost branch is a member of one of a fault's parts.
type lost struct {
	*Member
	part, at int // its place among the parts, and among that one's members
	branch   branch
	lift     *lift // nil unless it is a breaker between boundary buses, in a tame trip
}

// newFault takes valid parts, each region's holding's busy buses, and the pool's fleet. last is the same contingency as it was before, or nil.
func (s *Skeleton) newFault(number int, under grid.Contingencies, parts []Part, busy []Bitmap, all *fleet, last *fault) *fault {
	f := &fault{number: number, parts: parts, fate: skipped, fleet: all}
	named := under.Named[number-1]
	var members, leads []lost
	for _, id := range named.Members() {
		for i, part := range parts {
			at := slices.IndexFunc(part.Members, func(m Member) bool { return m.Branch == id && part.inService(m) })
			if at < 0 {
				continue
			}
			k := lost{&part.Members[at], i, at, s.tieOrBlank(part.Index, id), nil}
			if grid.IsLead(id) {
				leads = append(leads, k)
			} else {
				members = append(members, k)
			}
		}
	}
	var graph Graph
	if len(members) > 0 {
		graph = s.graphAround(parts, members, busy)
	}
	places, whole := graph.Open()
	if !whole || !f.loseUnits(leads) {
		return f
	}
	var opened []lost
	for _, at := range places {
		opened = append(opened, members[at])
	}
	before := last.tripIfAny()
	f.trip, f.fate = before, guarded
	members = append(opened, leads...)
	if before == nil || before.skeleton != s || !slices.EqualFunc(before.members, members, lost.same) {
		f.trip = s.newTrip(members, len(opened))
	}
	if !f.regular {
		f.fate = singular
		return f
	}
	f.moveOpened()
	return f
}

// vetted has a new fault's fate allow for what it does to the ties, which may take solves on the whole skeleton. The replicas
// and the regions that have a part do so. Any other is shown only what those have found to be guarded.
// longestTie is no less than the length of any tie's trail. It only spares work.
func (f *fault) vetted(longestTie float64) *fault {
	if f.fate == guarded {
		f.vetting.Do(func() { f.onTies = f.tieFactor(longestTie) })
		f.magnified = !within(MostFactor, f.onTies)
		if !within(maxFactor, f.onTies) {
			f.fate = singular
		}
	}
	return f
}

// tieOrBlank returns one of the closed ties that the region at an index owns, or else a branch that has only that index.
func (s *Skeleton) tieOrBlank(regionIndex, id int) branch {
	if i, found := slices.BinarySearchFunc(s.ties[regionIndex], id, func(t branch, id int) int { return t.id - id }); found {
		return s.ties[regionIndex][i]
	}
	return branch{regionIndex: regionIndex}
}

func (k lost) same(other lost) bool {
	samePlace := k.part == other.part && k.at == other.at && k.branch.regionIndex == other.branch.regionIndex
	return samePlace && k.sameNetwork(other.Member)
}

// newTrip takes n branches that open, and then some leads.
func (s *Skeleton) newTrip(members []lost, n int) *trip {
	for i, k := range members {
		if !k.branch.tie {
			members[i].branch = s.newBranch(k.branch.regionIndex, k.Line)
		}
	}
	opened := members[:n]
	t := &trip{skeleton: s, members: members, opened: opened, leads: members[n:]}
	unfit := func(k lost) bool {
		return k.branch.spans || !within(maxShare, k.Couplings...) || !within(maxFineShare, k.FineCouplings...)
	}
	if slices.ContainsFunc(members, unfit) {
		return t
	}
	solve := t.solve
	if slices.ContainsFunc(opened, func(k lost) bool { return sparse.Stiff(k.branch.mwPerRad) }) {
		solve = func() bool { return t.solveTame() || t.solveWide() }
	}
	if !solve() {
		return t
	}
	t.regular = true
	if len(t.leads) > 0 {
		t.measureLeads()
	}
	return t
}

// solve finds the gains, and reports false if the trip leaves no power flow.
func (t *trip) solve() bool {
	opened, n := t.opened, len(t.opened)
	rows := make([][]float64, n) // I - Φ, and then I
	trails, giveBack := t.borrowTrails()
	defer giveBack()
	for i := range opened {
		l := &opened[i]
		rows[i] = make([]float64, 2*n)
		rows[i][i], rows[i][n+i] = 1, 1
		for j, share := range t.carriedAlong(trails, &l.branch) {
			if k := &opened[j]; k.part == l.part && l.at < len(k.Couplings) {
				rows[i][j] -= k.Couplings[l.at]
			}
			rows[i][j] -= share
		}
	}
	for i, row := range rows { // each pivot is what goes round a branch once those before it are open
		share := row[i]
		if !(math.Abs(share) > leastRoundShare) || !t.goesRound(i, share) {
			return false
		}
		for j := range row {
			row[j] /= share
		}
		for j, other := range rows {
			if j != i {
				dense.AddScaled(other, -other[i], row)
			}
		}
	}
	for _, row := range rows {
		t.gains = append(t.gains, row[n:])
	}
	if !within(1/sharpShare, dense.Largest(t.gains...)) {
		t.sharpen()
	}
	return true
}

// goesRound takes the share of a transfer that goes round the i-th branch to open. It reports whether
// the ways round weigh anything, and doubts the trip if that is little.
func (t *trip) goesRound(i int, share float64) bool {
	weight, along := math.Abs(share*t.opened[i].branch.mwPerRad), math.Abs(1-share)
	t.doubted = t.doubted || !(weight > leastRoundMWPerRad*along)
	return weight > bridgeMWPerRad*along
}

// sharpen corrects the gains of a trip that little goes round, by what they leave of I when Φ has fine parts.
func (t *trip) sharpen() {
	for i := range t.opened {
		t.angles = append(t.angles, t.skeleton.whole.angles(t.opened[i].branch.terms))
	}
	left := make([][]float64, len(t.opened))
	for i := range left {
		left[i] = t.leftOver(i)
	}
	if !within(sharpShare, dense.Largest(left...)) { // a correction would not converge
		return
	}
	for _, gains := range t.gains {
		for j, gain := range slices.Clone(gains) {
			dense.AddScaled(gains, gain, left[j])
		}
	}
}

// leftOver returns a row of I - (I - Φ) gains.
func (t *trip) leftOver(i int) []float64 {
	row := sparse.NewVector(make([]float64, len(t.opened)), true)
	row.Coarse[i] = 1
	for j, share := range t.amongOpened(i) {
		if i == j {
			share = share.Minus(sparse.Wide{Coarse: 1})
		}
		for at, gain := range t.gains[j] {
			row.Set(at, row.At(at).Plus(share.Times(gain)))
		}
	}
	return row.Coarse
}

// carriedBy returns a branch's flow, by way of the skeleton, for 1 MW sent along each that opens. It uses no opening,
// since only some parties have those.
func (t *trip) carriedBy(l *branch) []float64 {
	shares := make([]float64, len(t.opened))
	for j, share := range t.carriedWithLifts(l) {
		shares[j] = share.Coarse
	}
	return shares
}

// carriedWithLifts is carriedBy with the fine parts that lifts have.
func (t *trip) carriedWithLifts(l *branch) []sparse.Wide {
	trails, giveBack := t.borrowTrails()
	defer giveBack()
	return t.withLifts(l.terms, t.carriedAlong(trails, l))
}

// tripTrails has the trail of each branch that a trip opens, or an empty one until that is needed.
type tripTrails struct {
	opened [grid.MaxMembers][]float64
	signed []float64 // this and the next are scratch
	shared []sparse.Stretch
}

var spareTrails = sync.Pool{New: func() any { return new(tripTrails) }}

func (t *trip) borrowTrails() (trails *tripTrails, giveBack func()) {
	trails = spareTrails.Get().(*tripTrails)
	for i := range t.opened {
		trails.opened[i] = trails.opened[i][:0]
	}
	return trails, func() { spareTrails.Put(trails) }
}

// carriedAlong is carriedBy without the lifts, for a caller that asks about several branches.
func (t *trip) carriedAlong(trails *tripTrails, l *branch) []float64 {
	s, shares := t.skeleton, make([]float64, len(t.opened))
	var trail []float64
	for i := range t.opened {
		switch k := &t.opened[i].branch; {
		case len(l.terms) == 0 || len(k.terms) == 0:
		case t.angles != nil:
			shares[i] = FlowAt(l.terms, t.angles[i]) / k.mwPerRad
		case k.stiffTerms: // by reciprocity, which keeps the digits of a share that is next to nothing
			shares[i] = FlowAt(l.terms, sparse.Plain(k.shares())) / k.mwPerRad
		case l.stiffTerms:
			shares[i] = FlowAt(k.terms, sparse.Plain(l.shares())) / k.mwPerRad
		default:
			if trail == nil {
				trail = t.signedTrail(trails, l)
			}
			trails.shared = s.trails[l.regionIndex]().Shared(s.trails[k.regionIndex](), trails.shared[:0])
			shares[i] = sparse.Product(trail, t.trailOf(trails, i), trails.shared) / k.mwPerRad
		}
	}
	return shares
}

// trailOf returns that of the i-th branch to open.
func (t *trip) trailOf(trails *tripTrails, i int) []float64 {
	if len(trails.opened[i]) == 0 {
		trails.opened[i] = t.skeleton.trail(&t.opened[i].branch, trails.opened[i])
	}
	return trails.opened[i]
}

// signedTrail returns that of a branch, which is often one that opens.
func (t *trip) signedTrail(trails *tripTrails, l *branch) []float64 {
	for i := range t.opened {
		if l == &t.opened[i].branch {
			trails.signed = append(trails.signed[:0], t.trailOf(trails, i)...)
			return t.skeleton.trails[l.regionIndex]().Sign(trails.signed)
		}
	}
	trails.signed = t.skeleton.signedTrail(l, trails.signed)
	return trails.signed
}

// factorsFrom takes what a branch carries of 1 MW sent along each that opens.
func (t *trip) factorsFrom(shares, factors []float64) []float64 {
	for k := range t.opened {
		factor := 0.0
		for j, share := range shares {
			factor += float64(share * t.gains[j][k])
		}
		if math.Abs(factor) <= noFactor {
			factor = 0
		}
		factors = append(factors, factor)
	}
	return factors
}

// tieFactor is the largest on any tie, or 0 if that is known to be ordinary. It is large if the trip leaves a capacitor nearly cancelling a loop.
func (t *trip) tieFactor(longestTie float64) (largest float64) {
	const usualStrength = 30 // a transformer's is under 10, and it takes a solve for each branch to look at the ties
	s, strength := t.skeleton, 0.0
	for j := range t.opened {
		strength += float64(t.opened[j].branch.leaving() * dense.Largest(t.gains[j]))
	}
	if !s.capacitors && !within(maxMW, strength) {
		return math.Inf(1)
	}
	lifted := t.liftedTies()
	for i := 0; s.capacitors && i < len(lifted); i++ {
		largest = max(largest, dense.Largest(t.factorsFrom(t.carriedBy(lifted[i]), nil)))
	}
	if !s.capacitors || t.wide == nil && (strength <= usualStrength || t.netStrength() <= usualStrength) {
		return largest
	}
	if t.wide == nil && !math.IsInf(longestTie, 1) && within(MostFactor/2, t.length()*longestTie) {
		return largest
	}
	var angles [][]float64
	for j := range t.opened {
		angles = append(angles, s.along(&t.opened[j].branch))
	}
	var shares, factors []float64
	for _, ties := range s.ties {
		for i := range ties {
			switch tie := &ties[i]; {
			case t.opens(tie.id), slices.Contains(lifted, tie):
				continue
			case t.wide != nil:
				factors = t.wide.factorsFrom(t.widelyCarriedBy(tie))
			case tie.stiffTerms:
				factors = t.factorsFrom(t.carriedBy(tie), factors[:0])
			default:
				shares = shares[:0]
				for _, each := range angles {
					shares = append(shares, flowOf(tie.terms, each))
				}
				factors = t.factorsFrom(shares, factors[:0])
			}
			for _, factor := range factors {
				largest = max(largest, math.Abs(factor))
			}
		}
	}
	return largest
}

// inflowsOf returns each part's, if one of the branches that open carries 1 MW.
func (t *trip) inflowsOf(k int, each func(regionIndex int, inflow []float64)) {
	sentMW := make([]float64, len(t.members))
	for j := range t.opened {
		sentMW[j] = t.gains[j][k]
	}
	for i := range t.opened {
		l := &t.opened[i]
		if !slices.ContainsFunc(t.opened[:i], func(other lost) bool { return other.part == l.part }) {
			each(l.branch.regionIndex, t.inflow(sentMW, l.part))
		}
	}
}

// netStrength is how many MW the trip moves among the skeleton's buses, if each branch that opens carries 1 MW.
// Branches that meet at a bus have large gains, but most of what those send cancels.
func (t *trip) netStrength() (mw float64) {
	for k := range t.opened {
		byBus := map[int]float64{}
		var buses []int
		t.inflowsOf(k, func(j int, inflow []float64) {
			if t.isInOnePart() {
				mw += transferMW(inflow)
				return
			}
			for port, more := range inflow {
				bus := t.skeleton.ports[j][port]
				byBus[bus], buses = byBus[bus]+more, append(buses, bus)
			}
		})
		for _, bus := range buses {
			mw, byBus[bus] = mw+math.Abs(byBus[bus])/2, 0
		}
	}
	return mw
}

func (t *trip) isInOnePart() bool {
	return !slices.ContainsFunc(t.opened, func(k lost) bool { return k.part != t.opened[0].part })
}

// length bounds that of the trail of the trip's inflow, if one of the branches that open carries 1 MW.
// No branch's factor is more than that times the length of its own trail, but for the lifts.
func (t *trip) length() (longest float64) {
	var trail []float64
	for k := range t.opened {
		length := 0.0
		t.inflowsOf(k, func(j int, inflow []float64) {
			trail = t.skeleton.trails[j]().Sum(trail, inflow)
			length += math.Sqrt(dense.Dot(trail, trail))
		})
		longest = max(longest, length)
	}
	return longest
}

// inflow is what comes out at the ports of one part's region, when so much is sent along each of the members or put in at a lead.
// It is nil if none of that part's members has terms.
func (t *trip) inflow(sentMW []float64, part int) (byPort []float64) {
	s := t.skeleton
	for i := range t.members {
		k := &t.members[i].branch
		if t.members[i].part != part || len(k.terms) == 0 {
			continue
		}
		if byPort == nil {
			byPort = make([]float64, len(s.ports[k.regionIndex]))
		}
		perTerm, first, end := sentMW[i]/k.mwPerRad, s.start[k.regionIndex], s.start[k.regionIndex+1]
		for _, term := range k.terms {
			port := term.Bus - first
			if port < 0 || term.Bus >= end {
				port = s.port(k.regionIndex, term.Bus)
			}
			byPort[port] += float64(perTerm * term.MWPerRad)
		}
	}
	return byPort
}

// transferMW is how much an inflow moves from some buses to others, if it adds up to nothing.
func transferMW(inflow []float64) (mw float64) {
	for _, more := range inflow {
		mw += math.Abs(more)
	}
	return mw / 2
}

func (t *trip) opens(branch int) bool {
	for i := range t.opened {
		if t.opened[i].Branch == branch {
			return true
		}
	}
	return false
}

// partOf returns that of the region at an index, or nil.
func (f *fault) partOf(regionIndex int) *Part {
	for i := range f.parts {
		if f.parts[i].Index == regionIndex {
			return &f.parts[i]
		}
	}
	return nil
}

// countIn adds the fault to the count of the region at an index, if that is the first which has a part.
func (f *fault) countIn(n *Count, regionIndex int) {
	if f.parts[0].Index != regionIndex {
		return
	}
	switch {
	case f.fate == skipped:
		n.Skipped++
	case f.fate == singular, f.doubted, f.magnified:
		n.Singular++
	default:
		n.Checked++
	}
}

// WithNamed adds a region's count of named contingencies to that of its single ones.
func (n Count) WithNamed(named Count) Count {
	return n.plus(named)
}
