package contingency

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// A switching changes every share in the pool, and nearly all by next to nothing. Every figure that parties must agree on is worked
// out afresh, since its bits may not depend on what a replica has seen before. But most of a new network's cost is the near lists,
// and those are only bounds. So a replica keeps them, widened by the most that the switching can have changed.
//
// Let D be the change in the Laplacian, which is zero but at a few buses. A line's shares s become s - X D s, where X is the
// new inverse. D s moves some amount, the line's drift, among those buses. A region's sway is the most that one unit moved
// there can spread the angles of its ports. So the line's reach into the region changes by at most drift times sway.
//
// The old shares stay too, and with that allowance rule out most outages. Where they do not, the new ones are worked out.

const (
	staleMargin       = 1e-6 // for the rounding of both networks' shares
	mostSwitchedBuses = 512  // beyond which it is quicker to start afresh
)

// A switching is the difference between two skeletons with the same buses and pieces.
type switching struct {
	moved dense.Matrix // by bus: D times its old column, at the buses that D has
	sway  []float64    // by region
}

// switchingSince returns nil if the two differ by too much, or by a stiff edge, whose flow the shares are too coarse for.
func (s *Skeleton) switchingSince(old *Skeleton) *switching {
	if !slices.Equal(s.start, old.start) || !slices.Equal(s.piece, old.piece) {
		return nil
	}
	changes := s.changesSince(old)
	var buses []int
	for _, e := range changes {
		if sparse.Stiff(e.Weight) {
			return nil
		}
		buses = append(buses, e.From, e.To)
	}
	slices.Sort(buses)
	buses = slices.Compact(buses)
	if len(buses) > mostSwitchedBuses {
		return nil
	}
	w := &switching{dense.Matrix{Cells: make([]float64, s.buses()*len(buses)), Stride: len(buses)}, make([]float64, len(s.regions))}
	before, after, apart := old.columnsOf(buses), s.columnsOf(buses), make([]float64, s.buses())
	moved := make([][]float64, s.buses())
	for _, bus := range buses {
		moved[bus] = make([]float64, s.buses())
	}
	for _, e := range changes {
		copy(apart, before.of[e.From])
		dense.AddScaled(apart, -1, before.of[e.To])
		dense.AddScaled(moved[e.From], e.Weight, apart)
		dense.AddScaled(moved[e.To], -e.Weight, apart)
	}
	for i, bus := range buses {
		for at, x := range moved[bus] {
			w.moved.Cells[at*len(buses)+i] = x
		}
		copy(apart, after.of[bus])
		dense.AddScaled(apart, -1, after.of[buses[0]])
		for j, reach := range s.reachOf(apart) {
			w.sway[j] = max(w.sway[j], 2*float64(reach))
		}
	}
	return w
}

// changesSince lists the edges that take an old skeleton with the same buses to s.
func (s *Skeleton) changesSince(old *Skeleton) (changes []sparse.Edge) {
	sameTie := func(a, b branch) bool { return slices.Equal(a.terms, b.terms) }
	switched := make([]bool, s.buses())
	for i := range s.regions {
		if !slices.Equal(s.regions[i].Links, old.regions[i].Links) || !slices.EqualFunc(s.ties[i], old.ties[i], sameTie) {
			for bus := s.start[i]; bus < s.start[i+1]; bus++ {
				switched[bus] = true
			}
		}
	}
	var all []sparse.Edge
	for sign, edges := range map[float64][]sparse.Edge{1: s.whole.edges, -1: old.whole.edges} {
		for _, e := range edges {
			if switched[e.From] {
				all = append(all, sparse.Edge{From: e.From, To: e.To, Weight: sign * e.Weight})
			}
		}
	}
	slices.SortFunc(all, func(a, b sparse.Edge) int {
		return cmp.Or(a.From-b.From, a.To-b.To, cmp.Compare(math.Abs(b.Weight), math.Abs(a.Weight)), cmp.Compare(a.Weight, b.Weight))
	})
	for _, e := range all { // the largest first, so that an edge which is in both cancels exactly
		if last := len(changes) - 1; last >= 0 && changes[last].From == e.From && changes[last].To == e.To {
			changes[last].Weight += e.Weight
		} else {
			changes = append(changes, e)
		}
	}
	return slices.DeleteFunc(changes, func(e sparse.Edge) bool { return e.Weight == 0 })
}

// driftOf takes a branch's terms. It uses the memory of moved.
func (w *switching) driftOf(terms []Term, moved []float64) (drift float64) {
	clear(moved)
	for _, t := range terms {
		dense.AddScaled(moved, t.MWPerRad, w.moved.Row(t.Bus, 0, len(moved)))
	}
	for _, x := range moved {
		drift += math.Abs(x) / 2
	}
	return drift
}

// inherit gives a screener that has just taken up a new skeleton the near lists that it had before.
func (c *Screener) inherit(before *Screener) {
	s := c.skeleton
	for i := 0; i < len(c.patches) && i < len(before.patches); i++ {
		p, old := c.patches[i], before.patches[i]
		sameSheet := len(p.sheet) == len(old.sheet) && (len(p.sheet) == 0 || &p.sheet[0] == &old.sheet[0])
		if sameSheet && slices.EqualFunc(p.branches, old.branches, func(a, b branch) bool { return a.id == b.id }) {
			p.begun = old.begun
		}
	}
	w := s.switchingSince(before.skeleton)
	if w == nil {
		return
	}
	changed := make([]bool, len(s.regions)) // it is taken off every list, and its cap of 0 has it looked at again
	for j := range changed {
		changed[j] = !slices.Equal(s.ports[j], before.skeleton.ports[j]) || s.straddles(j)
		if !changed[j] {
			c.capsMW[j] = before.capsMW[j]
		}
	}
	swaying := slices.Clone(c.everywhere)
	slices.SortFunc(swaying, func(i, j int) int { return cmp.Compare(w.sway[j]*float64(c.capsMW[j]), w.sway[i]*float64(c.capsMW[i])) })
	marginMW := staleMargin * float64(slices.Max(c.capsMW))
	spread(len(c.runs), func(n int) {
		run, moved := c.runs[n], make([]float64, w.moved.Stride)
		p, old := c.patches[run.regionIndex], before.patches[run.regionIndex]
		for i := run.from; i < min(run.to, len(old.watches)); i++ {
			line, now, was := &p.branches[i], &p.watches[i], &old.watches[i]
			if now.tails == nil || was.tails == nil || line.stiffTerms || !slices.Equal(line.terms, old.branches[i].terms) {
				continue
			}
			drift := w.driftOf(line.terms, moved) * (1 + 1e-3)
			if !within(math.MaxFloat32, drift) {
				continue
			}
			now.near, now.quietMW = slices.DeleteFunc(was.near, func(n nearRegion) bool { return changed[n.index] }), was.quietMW
			now.shares = was.shares
			for k := range now.near {
				n := &now.near[k]
				change := float32(drift*w.sway[n.index] + staleMargin)
				n.reach, n.stale, n.seen = (n.reach+change)*(1+1e-6), (n.stale+change)*(1+1e-6), sighting{}
			}
			if far := slices.IndexFunc(swaying, func(j int) bool { return now.find(j) == nil }); far >= 0 {
				now.quietMW += drift*w.sway[swaying[far]]*float64(c.capsMW[swaying[far]]) + marginMW
			}
			if !within(math.MaxFloat64, now.quietMW) { // a cap may be infinite, and a list with a bound of NaN would never be extended
				now.near, now.quietMW = nil, math.Inf(1)
			}
		}
	})
}

// straddles reports whether the ports of the region at an index lie in several pieces. A reach into it then depends
// on the bus that each piece's angles are measured from. A switching may move that bus, and no sway allows for it.
func (s *Skeleton) straddles(regionIndex int) bool {
	ports := s.ports[regionIndex]
	return slices.ContainsFunc(ports, func(bus int) bool { return s.piece[bus] != s.piece[ports[0]] })
}

// staleSharesRuleOut reports whether none of a region's outages can take a line's flow over a floor. It takes the entry's shares, by bus.
func (c *Screener) staleSharesRuleOut(line *branch, flowMW, floorMW float64, n *nearRegion, outages []ranked, shares []float64) bool {
	movedMW := 0.0
	for _, k := range outages {
		if restMW := float64(n.reach) * k.strengthMW; restMW <= lookShare*(floorMW-math.Abs(flowMW)) {
			movedMW = max(movedMW, restMW)
			break
		}
		if k.branch == line || !line.tie && !k.outside(line.regionIndex) {
			continue
		}
		doubtMW := float64(n.stale)*k.strengthMW + staleMargin*math.Abs(k.flowMW)
		mw := k.sends(line, shares) * k.gain * k.flowMW
		if !(math.Abs(flowMW+mw)+doubtMW <= floorMW) {
			return false
		}
		movedMW = max(movedMW, math.Abs(mw)+doubtMW)
	}
	n.seen = sightingOf(movedMW, c.grownMW[n.index])
	return true
}

// refresh works out a stale entry of a line's list. It takes and returns the line's signed trail, which may be nil at first.
func (s *Skeleton) refresh(line *branch, trail []float64, w *watch, n *nearRegion) []float64 {
	if trail == nil {
		trail = s.signedTrail(line, nil)
	}
	shares := w.shares[n.first:][:len(s.ports[n.index])]
	s.measureShares(shares, line, trail, int(n.index))
	*n = nearRegion{index: n.index, reach: reachAmong(shares), first: n.first}
	return trail
}

func (s *Skeleton) signedTrail(line *branch, scratch []float64) []float64 {
	return s.trails[line.regionIndex]().Sign(s.trail(line, scratch))
}

// sharesAt returns a line's at the ports of the region at an index.
func (s *Skeleton) sharesAt(line *branch, regionIndex int) []float64 {
	scratch, giveBack := s.borrow()
	defer giveBack()
	byPort := make([]float64, len(s.ports[regionIndex]))
	s.measureShares(byPort, line, s.signedTrail(line, scratch), regionIndex)
	return byPort
}

// measureShares sets a line's at the ports of the region at an index. It takes the line's signed trail.
func (s *Skeleton) measureShares(byPort []float64, line *branch, trail []float64, regionIndex int) {
	there := s.trails[regionIndex]()
	sparse.Products(byPort, trail, there.Of, s.trails[line.regionIndex]().Shared(there, nil))
}

// loose reports whether the allowance for switching is more of an entry's reach than one grade is.
func (n nearRegion) loose() bool { return n.stale > n.reach/12 }

// refreshFeared refreshes the entries that a brief could be much the longer for.
func (f *Flow) refreshFeared(topsMW []float32, flows [][]carried) {
	c := f.c
	spread(len(c.runs), func(n int) {
		run := c.runs[n]
		p := c.patches[run.regionIndex]
		for i := run.from; i < run.to; i++ {
			near := p.watches[i].near
			if !slices.ContainsFunc(near, nearRegion.loose) {
				continue
			}
			var trail []float64
			roomMW := f.briefedRoomMW(p, i, flows)
			for k := range near {
				if n := &near[k]; n.loose() && float64(n.reach*topsMW[n.index]) > roomMW {
					trail = c.skeleton.refresh(&p.branches[i], trail, &p.watches[i], n)
				}
			}
		}
	})
}
