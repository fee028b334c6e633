package contingency

import (
	"iter"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file bounds how far the outages of each region can move a branch.

// needsBounds reports whether some contingency outside its region can move a branch. The loss of a unit moves even a radial one.
func (p *Patch) needsBounds(b *branch) bool { return len(b.terms) > 0 && (p.losesGens || !b.radial()) }

// bound works out the reach of some measured branches in a row, by one solve with a lane for each. It is given the trails of the first few.
func (p *Patch) bound(from, count int, trails [][]float64) {
	s, some, tree := p.skeleton, p.branches[from:from+count], p.skeleton.tree()
	var moved []int
	var along []*sparse.Trails
	for lane := range some {
		along = append(along, s.trails[some[lane].regionIndex]())
		if lane >= len(trails) {
			trails = append(trails, s.trail(&some[lane], nil))
		}
		if !p.needsBounds(&some[lane]) {
			continue
		}
		moved, p.reach[from+lane] = append(moved, lane), make([]float32, len(s.regions))
		if p.losesGens {
			p.levels[from+lane] = make([]float32, len(s.regions))
		}
	}
	if len(moved) == 0 {
		return
	}
	kept := s.shares.Get().(*[]dense.Lanes)
	defer s.shares.Put(kept)
	shares := *kept
	tree.Potentials(shares, trails, along)
	var span dense.Lanes
	for j, rows := range s.portRows() {
		if len(rows) == 0 {
			continue
		}
		dense.Span(&span, shares, rows)
		for _, lane := range moved {
			i, reach := from+lane, reachBetween(0, span[lane])
			p.reach[i][j] = reach
			if p.losesGens {
				p.levels[i][j] = float32(shares[rows[0]][lane])
			}
			if !(float64(reach) < faintReach) {
				p.felt[i] = append(p.felt[i], int32(j))
			}
		}
	}
	for _, lane := range moved {
		shareAt := func(bus int) float64 { return shares[tree.Row(bus)][lane] }
		p.tieReach[from+lane] = reachAcross(s.ties[p.regionIndex], shareAt)
		if s.mayBeSingular(&some[lane]) {
			p.skipIfSingular(&some[lane], shareAt, p.reach[from+lane])
		}
	}
}

func (s *Skeleton) mayBeSingular(k *branch) bool {
	return k.gain != 0 && !k.unmoved() && (s.capacitors || k.strength(1) > ordinaryStrength)
}

// skipIfSingular takes a branch off the list of outages if it has too large a factor on a tie, for any message to carry.
// shareAt gives the branch's shares, unless it has its own. Its reach, which may be nil, rules out the ties whose factors are under 1.
func (p *Patch) skipIfSingular(k *branch, shareAt func(bus int) float64, reach []float32) {
	if k.stiffTerms {
		shareAt = func(bus int) float64 { return k.shares()[bus] }
	}
	for j, ties := range p.skeleton.ties {
		if reach != nil && k.opening == nil && within(1, float64(reach[j])*p.skeleton.strongest[j]*k.gain/k.mwPerRad) {
			continue
		}
		for i := range ties {
			tie := &ties[i]
			from, to := shareAt(tie.terms[0].Bus), shareAt(tie.terms[1].Bus)
			share := (float64(tie.mwPerRad*from) - float64(tie.mwPerRad*to)) / k.mwPerRad // by reciprocity
			if tie.stiffTerms || k.opening != nil {
				share = p.skeleton.through(tie, k)
			}
			if tie.id != k.id {
				k.tieFactor = max(k.tieFactor, math.Abs(k.lodf(share)))
			}
		}
	}
	if !(k.tieFactor <= maxFactor) {
		k.gain = 0
	}
}

// reachOf takes a branch's shares at every bus.
func (s *Skeleton) reachOf(shares []float64) []float32 {
	reach := make([]float32, len(s.ports))
	for i, ports := range s.ports {
		if len(ports) == 0 {
			continue
		}
		low, high := int64(math.MaxInt64), int64(math.MinInt64)
		for _, bus := range ports {
			share := inOrder(int64(math.Float64bits(shares[bus])))
			low, high = min(low, share), max(high, share)
		}
		reach[i] = reachBetween(math.Float64frombits(uint64(inOrder(low))), math.Float64frombits(uint64(inOrder(high))))
	}
	return reach
}

// inOrder turns the bits of floats into integers that are in the same order, and back. Those are compared without a branch.
func inOrder(bits int64) int64 { return bits ^ int64(uint64(bits>>63)>>1) }

// reachAcross is the most that a branch with some shares carries of 1 MW sent between the ends of any of some ties.
func reachAcross(ties []branch, shareAt func(bus int) float64) float32 {
	most := 0.0
	for i := range ties {
		if across := math.Abs(shareAt(ties[i].terms[0].Bus) - shareAt(ties[i].terms[1].Bus)); across > most {
			most = across
		}
	}
	return reachBetween(0, most)
}

// reachBetween allows for rounding, which hides the difference between a breaker's ends.
func reachBetween(lowShare, highShare float64) float32 {
	return float32((highShare - lowShare + noFactor) * (1 + 1e-6))
}

// topOf rounds a strength up. Even an outage that moves nothing holds a line to its emergency rating.
func topOf(strengthMW float64) float32 { return float32(max(strengthMW*(1+1e-6), 1e-20)) }

// reaches yields a branch's reach into each region that may matter to it. It may leave out those that are under least.
func (p *Patch) reaches(i int, least float64) iter.Seq2[int, float32] {
	if p.reach == nil {
		return p.aide.reaches(i)
	}
	if !(least >= faintReach) {
		return slices.All(p.reach[i])
	}
	return func(yield func(int, float32) bool) {
		for _, j := range p.felt[i] {
			if !yield(int(j), p.reach[i][j]) {
				return
			}
		}
	}
}

// faintReach matters only to a branch with a few MW of room.
const faintReach = 1e-3

// reachInto is 0 for a region that cannot matter.
func (p *Patch) reachInto(i, regionIndex int) float64 {
	if p.reach == nil {
		return p.aide.reachInto(i, regionIndex)
	}
	return float64(p.reach[i][regionIndex])
}

// fill sets a branch's shares at the ports of a region. If stale ones will do, it returns their bound: see aide.
func (p *Patch) fill(shares []float64, i, regionIndex int, mayBeStale bool) (stale float64) {
	s, line := p.skeleton, &p.branches[i]
	if p.x != nil {
		p.x.fill(shares, line, s.ports[regionIndex])
		return 0
	}
	byPort, stale := p.keptShares(i, regionIndex)
	if byPort == nil || stale != 0 && !mayBeStale {
		byPort, stale = s.sharesAt(line, regionIndex), 0
	}
	s.setAtPorts(shares, regionIndex, byPort)
	return stale
}

func (p *Patch) keptShares(i, regionIndex int) (byPort []float64, stale float64) {
	if p.x != nil || p.aide == nil {
		return nil, 0
	}
	return p.aide.portShares(i, regionIndex)
}
