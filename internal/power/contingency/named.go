package contingency

import (
	"math"
	"slices"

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
	// guardedWide is guarded, in the entry of one whose trip is wide. No grade bounds that, so every region is shown it.
	guardedWide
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

	busy  []Bitmap
	graph Graph
}

// A trip is the branches that a fault opens, and the leads of the units that it loses. It outlasts any change of
// idle buses or capacities that leaves those the same.
type trip struct {
	skeleton      *Skeleton
	members       []lost
	opened, leads []lost      // the members are these, in that order
	gains         [][]float64 // (I - Φ)⁻¹
	wide          *wideTrip   // nil unless it opens a stiff branch
	regular       bool
	doubted       bool            // its pairs are kept, but it does not count as checked: see MostFactor
	angles        []sparse.Vector // nil unless it is sharpened: the skeleton's, when the weight of each that opens is sent along it
	// Only one that has leads has these: see pickup.go.
	fromLeads [][]float64     // H, by branch that opens
	inflows   func() []inflow // by member
}

// A lost branch is a member of one of a fault's parts.
type lost struct {
	*Member
	part, at int // its place among the parts, and among that one's members
	branch   branch
}

// newFault takes valid parts, each region's holding's busy buses, and the pool's fleet. last is the same contingency as it was before, or nil.
func (s *Skeleton) newFault(number int, under grid.Contingencies, parts []Part, busy []Bitmap, all *fleet, last *fault) *fault {
	f := &fault{number: number, parts: parts, fate: skipped, fleet: all, busy: busy}
	named := under.Named[number-1]
	var members, leads []lost
	for _, id := range named.Members() {
		for i, part := range parts {
			at := slices.IndexFunc(part.Members, func(m Member) bool { return m.Branch == id && part.inService(m) })
			if at < 0 {
				continue
			}
			k := lost{&part.Members[at], i, at, s.tieOrBlank(part.Index, id)}
			if grid.IsLead(id) {
				leads = append(leads, k)
			} else {
				members = append(members, k)
			}
		}
	}
	if f.hasGraphOf(last) {
		f.graph = last.graph
	} else if len(members) > 0 {
		f.graph = s.graphAround(parts, members, busy)
	}
	places, whole := f.graph.Open()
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

// hasGraphOf takes a fault on the same skeleton, or nil. To find a graph afresh may take a pass over the whole skeleton.
func (f *fault) hasGraphOf(last *fault) bool {
	sameEnds := func(a, b Member) bool { return a.Branch == b.Branch && a.Ends == b.Ends }
	samePiece := func(a, b Piece) bool { return a.Busy == b.Busy && slices.Equal(a.Buses, b.Buses) }
	samePart := func(a, b Part) bool {
		return a.Index == b.Index && slices.EqualFunc(a.Members, b.Members, sameEnds) && slices.EqualFunc(a.Pieces, b.Pieces, samePiece)
	}
	return last != nil && slices.EqualFunc(f.parts, last.parts, samePart) && slices.EqualFunc(f.busy, last.busy, slices.Equal)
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
	return samePlace && SameSheet([]Line{k.Line}, []Line{other.Line}) && slices.Equal(k.FineTerms, other.FineTerms) &&
		slices.Equal(k.Couplings, other.Couplings) && slices.Equal(k.FineCouplings, other.FineCouplings)
}

// A Graph has a fault's members for its edges. Each node is all that stays joined without them.
type Graph struct {
	Ends [][2]int
	Busy []bool // by node
}

func (s *Skeleton) graphAround(parts []Part, members []lost, busy []Bitmap) (g Graph) {
	var first []int // of each part's pieces
	nodeAt, bordering, outside := map[int]int{}, 0, false
	for _, part := range parts {
		first = append(first, len(g.Busy))
		for _, piece := range part.Pieces {
			g.Busy = append(g.Busy, piece.Busy)
			if len(piece.Buses) > 0 {
				bordering++
				outside = outside || !piece.Busy
			}
		}
	}
	for _, k := range members {
		g.Ends = append(g.Ends, [2]int{first[k.part] + k.Ends[0], first[k.part] + k.Ends[1]})
		outside = outside || k.branch.tie
	}
	if bordering <= 1 && !outside { // as for most transformers, nothing beyond the region has a say
		return g
	}
	for i, part := range parts {
		for k, piece := range part.Pieces {
			for _, bus := range piece.Buses {
				nodeAt[s.start[part.Index]+bus] = first[i] + k
			}
		}
	}
	return s.joinOutside(g, nodeAt, members, busy)
}

// joinOutside merges a graph's nodes with the rest of the pool. nodeAt has those of some of the skeleton's buses.
func (s *Skeleton) joinOutside(g Graph, nodeAt map[int]int, members []lost, busy []Bitmap) Graph {
	pieceOf, firsts := s.ownPieces()
	inner := len(g.Busy)
	cut := make([]bool, len(firsts))
	for bus := range nodeAt {
		cut[pieceOf[bus]] = true
	}
	node := func(bus int) int {
		if cut[pieceOf[bus]] {
			return nodeAt[bus]
		}
		return inner + pieceOf[bus]
	}
	for piece, bus := range firsts {
		j := s.owner(bus)
		g.Busy = append(g.Busy, !cut[piece] && busy[j].Has(bus-s.start[j]))
	}
	var edges []sparse.Edge
	for _, ties := range s.ties {
		for i := range ties {
			from, to := node(ties[i].terms[0].Bus), node(ties[i].terms[1].Bus)
			if at := indexOfTie(members, ties[i].id); at >= 0 {
				g.Ends[at] = [2]int{from, to}
			} else {
				edges = append(edges, sparse.Edge{From: from, To: to})
			}
		}
	}
	merged, kept := sparse.Pieces(edges, len(g.Busy))
	whole := Graph{Busy: make([]bool, len(kept))}
	for n, isBusy := range g.Busy {
		whole.Busy[merged[n]] = whole.Busy[merged[n]] || isBusy
	}
	for _, ends := range g.Ends {
		whole.Ends = append(whole.Ends, [2]int{merged[ends[0]], merged[ends[1]]})
	}
	return whole
}

func indexOfTie(members []lost, id int) int {
	for i := range members {
		if members[i].branch.id == id {
			return i
		}
	}
	return -1
}

// piecesOfRegions numbers the skeleton's buses by what the regions' own links join, as sparse.Pieces does.
func (s *Skeleton) piecesOfRegions() (pieceOf, firsts []int) {
	for i, e := range s.regions {
		own, first := sparse.Pieces(e.Links, len(e.Buses))
		for _, piece := range own {
			pieceOf = append(pieceOf, len(firsts)+piece)
		}
		for _, bus := range first {
			firsts = append(firsts, s.start[i]+bus)
		}
	}
	return pieceOf, firsts
}

// Open takes the edges in order, and leaves closed any that would cut off only idle buses. It reports false if one would part two that are busy.
func (g Graph) Open() (opened []int, whole bool) {
	isOpen := make([]bool, len(g.Ends))
	isBusy := func(node int) bool { return g.Busy[node] }
	for i, ends := range g.Ends {
		isOpen[i] = true
		switch near := g.reach(ends[0], isOpen); {
		case slices.Contains(near, ends[1]):
			opened = append(opened, i)
		case slices.ContainsFunc(near, isBusy) && slices.ContainsFunc(g.reach(ends[1], isOpen), isBusy):
			return nil, false
		default:
			isOpen[i] = false
		}
	}
	return opened, true
}

// reach lists the nodes that the closed edges join to one.
func (g Graph) reach(from int, isOpen []bool) []int {
	nodes := []int{from}
	for at := 0; at < len(nodes); at++ {
		for i, ends := range g.Ends {
			if side := slices.Index(ends[:], nodes[at]); side >= 0 && !isOpen[i] && !slices.Contains(nodes, ends[1-side]) {
				nodes = append(nodes, ends[1-side])
			}
		}
	}
	return nodes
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
		solve = t.solveWide
	}
	if !solve() {
		return t
	}
	factor := t.tieFactor()
	t.doubted = t.doubted || !within(MostFactor, factor)
	t.regular = within(maxFactor, factor)
	if len(t.leads) > 0 {
		t.measureLeads()
	}
	return t
}

// solve finds the gains, and reports false if the trip leaves no power flow.
func (t *trip) solve() bool {
	opened, n := t.opened, len(t.opened)
	rows := make([][]float64, n) // I - Φ, and then I
	for i := range opened {
		l := &opened[i]
		rows[i] = make([]float64, 2*n)
		rows[i][i], rows[i][n+i] = 1, 1
		for j, share := range t.carriedBy(&l.branch) {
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
				trail = s.signedTrail(l, nil)
			}
			shared := s.trails[l.regionIndex]().Shared(s.trails[k.regionIndex](), nil)
			shares[i] = sparse.Product(trail, s.trail(k, nil), shared) / k.mwPerRad
		}
	}
	return shares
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
func (t *trip) tieFactor() (largest float64) {
	const usualStrength = 30 // a transformer's is under 10, and it takes a solve for each branch to look at the ties
	s, strength := t.skeleton, 0.0
	for j := range t.opened {
		strength += float64(t.opened[j].branch.leaving() * dense.Largest(t.gains[j]))
	}
	if !s.capacitors && !within(maxMW, strength) {
		return math.Inf(1)
	}
	if !s.capacitors || t.wide == nil && strength <= usualStrength {
		return 0
	}
	var angles [][]float64
	for j := range t.opened {
		angles = append(angles, s.along(&t.opened[j].branch))
	}
	for _, tie := range slices.Concat(s.ties...) {
		if t.opens(tie.id) {
			continue
		}
		for _, factor := range t.factorsOnTie(&tie, angles) {
			largest = max(largest, math.Abs(factor))
		}
	}
	return largest
}

// factorsOnTie takes the skeleton's angles for 1 MW sent along each branch that opens.
func (t *trip) factorsOnTie(tie *branch, angles [][]float64) []float64 {
	if t.wide != nil {
		return t.wide.factorsFrom(t.widelyCarriedBy(tie))
	}
	if tie.stiffTerms {
		return t.factorsFrom(t.carriedBy(tie), nil)
	}
	shares := make([]float64, len(angles))
	for j := range shares {
		shares[j] = flowOf(tie.terms, angles[j])
	}
	return t.factorsFrom(shares, nil)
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
	case f.fate == singular, f.doubted:
		n.Singular++
	default:
		n.Checked++
	}
}

// WithNamed adds a region's count of named contingencies to that of its single ones.
func (n Count) WithNamed(named Count) Count {
	return n.plus(named)
}

// An event is a guarded fault at some flows.
type event struct {
	*fault
	flowsMW []float64 // by member
	sentMW  []float64 // by branch that opens, for those branches' flows alone
	sizeMW  float64   // of all the flows
	// Unless it loses a unit, the event moves no line by more than strengthMW times its greatest reach into one of the parts' regions.
	strengthMW float64
}

func (f *fault) at(flowMW func(k *lost) float64) *event {
	e := &event{fault: f, flowsMW: make([]float64, len(f.members)), sentMW: make([]float64, len(f.opened))}
	for i := range f.members {
		e.flowsMW[i] = flowMW(&f.members[i])
		e.sizeMW += math.Abs(e.flowsMW[i])
	}
	movedMW := make([]float64, len(f.parts))
	for i := range f.opened {
		for k, mw := range e.flowsMW[:len(f.opened)] {
			e.sentMW[i] += float64(f.gains[i][k] * mw)
		}
		movedMW[f.opened[i].part] += float64(math.Abs(e.sentMW[i]) * f.opened[i].branch.leaving())
	}
	e.strengthMW = float64(len(f.parts)) * slices.Max(movedMW)
	return e
}
