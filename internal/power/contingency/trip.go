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

// A named contingency is singular if less than this share of a transfer along one of its ordinary branches goes round it, once those
// before it are open. It is doubted if all the ways round weigh less than this. Rounding could then move a flow by more than a kW.
const leastRoundShare, leastRoundMWPerRad = 1e-10, 1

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

func (t *trip) opens(branch int) bool {
	for i := range t.opened {
		if t.opened[i].Branch == branch {
			return true
		}
	}
	return false
}

// tripNs is about how long the trails of a fault's members take, in the region at an index.
func (s *Skeleton) tripNs(regionIndex int) int {
	return len(s.ports[regionIndex]) * s.trails[regionIndex]().Length
}
