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
// Let D be the change in the Laplacian. A line's shares s become s - X D s, where X is the new inverse. A switched branch changes all
// the links of its region's equivalent, but D is still a sum of a few products u v', one for each such branch. Call v's the line's
// drift, and the most that X u spreads the angles of a region's ports that region's sway. The line's reach into the region
// then changes by at most the sum of drift times sway. Each of those falls off with the distance from its own switching.
//
// The old shares stay too, and with that allowance rule out most outages. Where they do not, the new ones are worked out.

const (
	mostRank = 256 // beyond which it is quicker to start afresh
	// A change of a region's links is taken apart until what is left is this much of the largest, which is their rounding.
	leastChange = 1e-11
)

// A switching is the difference between two skeletons with the same buses and pieces.
type switching struct {
	drifts dense.Matrix // by bus: its old angle for each v
	sways  dense.Matrix // by region, for each u
	// What is left of D moves a line's reach into a region by at most rest times the line's old length, times the region's new width.
	rest float64
}

// A product is one u v' of a change. Each vector has MW at some buses, which add up to nothing.
type product struct{ u, v []Term }

// switchingSince returns nil if the two differ by too much, or by a stiff edge, whose flow the shares are too coarse for.
func (c *Screener) switchingSince(before *Screener) *switching {
	s, old := c.skeleton, before.skeleton
	if !slices.Equal(s.start, old.start) || !slices.Equal(s.piece, old.piece) {
		return nil
	}
	changes := s.changesSince(old)
	if slices.ContainsFunc(changes, func(e sparse.Edge) bool { return sparse.Stiff(e.Weight) }) {
		return nil
	}
	var products []product
	w, links := new(switching), make([][]sparse.Edge, len(s.regions))
	for _, e := range changes {
		if j := s.owner(e.From); j == s.owner(e.To) {
			links[j] = append(links[j], e)
		} else {
			products = append(products, product{[]Term{{e.From, 1}, {e.To, -1}}, []Term{{e.From, e.Weight}, {e.To, -e.Weight}}})
		}
	}
	for j := 0; j < len(links) && len(products) <= mostRank; j++ {
		if len(links[j]) > 0 {
			some, rest := takeApart(links[j], s.start[j], s.start[j+1], mostRank+1-len(products))
			products = append(products, some...)
			w.rest += rest * float64(before.widths[j].tails[0]) * float64(c.widths[j].tails[0])
		}
	}
	if len(products) > mostRank {
		return nil
	}
	w.measure(products, old, s)
	return w
}

// takeApart writes the Laplacian of some edges among a run of buses as at most so many products, by elimination with
// full pivoting. It also returns the sum of the sizes of the entries that are left.
func takeApart(edges []sparse.Edge, first, end, most int) (products []product, rest float64) {
	n := end - first
	cells := make([]float64, n*n)
	for _, e := range edges {
		from, to := e.From-first, e.To-first
		cells[from*n+from], cells[to*n+to] = cells[from*n+from]+e.Weight, cells[to*n+to]+e.Weight
		cells[from*n+to], cells[to*n+from] = cells[from*n+to]-e.Weight, cells[to*n+from]-e.Weight
	}
	for least := leastChange * max(dense.Largest(cells), usualMWPerRad); len(products) < most; {
		at := 0
		for i, x := range cells {
			if math.Abs(x) > math.Abs(cells[at]) {
				at = i
			}
		}
		if !(math.Abs(cells[at]) > least) {
			break
		}
		var p product
		row, pivot := slices.Clone(cells[at/n*n:][:n]), cells[at]
		for bus := range n {
			times := cells[bus*n+at%n] / pivot
			p.u, p.v = append(p.u, Term{first + bus, times}), append(p.v, Term{first + bus, row[bus]})
			dense.AddScaled(cells[bus*n:][:n], -times, row)
		}
		products = append(products, p)
	}
	for _, x := range cells {
		rest += math.Abs(x)
	}
	return products, rest
}

// measure finds the drifts and sways of some products.
func (w *switching) measure(products []product, old, s *Skeleton) {
	rank := len(products)
	w.drifts = dense.Matrix{Cells: make([]float64, s.buses()*rank), Stride: rank}
	w.sways = dense.Matrix{Cells: make([]float64, len(s.regions)*rank), Stride: rank}
	dense.InRuns(rank, 4*s.factor.Size(), func(from, to int) {
		for r := from; r < to; r++ {
			for bus, angle := range old.along(&branch{terms: products[r].v, mwPerRad: 1}) {
				w.drifts.Cells[bus*rank+r] = angle
			}
			angles := s.along(&branch{terms: products[r].u, mwPerRad: 1})
			for j, ports := range s.ports {
				low, high := math.Inf(1), math.Inf(-1)
				for _, bus := range ports {
					low, high = min(low, angles[bus]), max(high, angles[bus])
				}
				w.sways.Cells[j*rank+r] = max(high-low, 0)
			}
		}
	})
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

// driftsOf sets those of a branch with some terms.
func (w *switching) driftsOf(terms []Term, drifts []float64) {
	const rounding = 1 + 1e-3
	clear(drifts)
	for _, t := range terms {
		dense.AddScaled(drifts, t.MWPerRad, w.drifts.Row(t.Bus, 0, len(drifts)))
	}
	for r, drift := range drifts {
		drifts[r] = math.Abs(drift) * rounding
	}
}

// An heir is a screener while it takes up the near lists that it had before a switching.
type heir struct {
	*Screener
	*switching
	changed []bool  // by region: it is taken off every list, and its cap of 0 has it looked at again
	swaying [][]int // for each product, the regions by their sways times their caps, the greatest first
	capMW   float64 // the greatest
	widest  float64 // of the regions' widths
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
	h := &heir{Screener: c, switching: c.switchingSince(before), changed: make([]bool, len(s.regions))}
	if h.switching == nil {
		return
	}
	for j := range h.changed {
		h.changed[j] = !slices.Equal(s.ports[j], before.skeleton.ports[j]) || s.straddles(j)
		if !h.changed[j] {
			c.capsMW[j] = before.capsMW[j]
		}
		h.capMW, h.widest = max(h.capMW, float64(c.capsMW[j])), max(h.widest, float64(c.widths[j].tails[0]))
	}
	for r := range h.sways.Stride {
		order := slices.Clone(c.everywhere)
		slices.SortFunc(order, func(i, j int) int { return cmp.Compare(h.swayMW(j, r), h.swayMW(i, r)) })
		h.swaying = append(h.swaying, order)
	}
	spread(len(c.runs), func(n int) {
		run, drifts := c.runs[n], make([]float64, h.drifts.Stride)
		p, old := c.patches[run.regionIndex], before.patches[run.regionIndex]
		for i := run.from; i < min(run.to, len(old.watches)); i++ {
			line, now, was := &p.branches[i], &p.watches[i], &old.watches[i]
			if now.tails == nil || was.tails == nil || line.stiffTerms || !slices.Equal(line.terms, old.branches[i].terms) {
				continue
			}
			h.driftsOf(line.terms, drifts)
			if within(math.MaxFloat32, drifts...) {
				h.widen(now, was, drifts)
			}
		}
	})
}

func (h *heir) swayMW(regionIndex, r int) float64 {
	return h.sways.Cells[regionIndex*h.sways.Stride+r] * float64(h.capsMW[regionIndex])
}

// widen gives a branch's watch its old list.
func (h *heir) widen(now, was *watch, drifts []float64) {
	now.near = slices.DeleteFunc(was.near, func(n nearRegion) bool { return h.changed[n.index] })
	margin := staleMargin + h.rest*float64(was.tails[0])*h.widest
	now.shares, now.quietMW = was.shares, was.quietMW+margin*h.capMW
	for k := range now.near {
		n := &now.near[k]
		change := float32(dense.Dot(drifts, h.sways.Row(int(n.index), 0, len(drifts))) + margin)
		*n = nearRegion{index: n.index, first: n.first, reach: (n.reach + change) * (1 + 1e-6), stale: (n.stale + change) * (1 + 1e-6)}
	}
	const slight = 1e-3 // of the list's bound: it is not worth asking whether the region is near
	for r, order := range h.swaying {
		for _, j := range order {
			if mw := drifts[r] * h.swayMW(j, r); mw <= slight*was.quietMW || now.find(j) == nil {
				now.quietMW += mw
				break
			}
		}
	}
	if !within(math.MaxFloat64, now.quietMW) { // a cap may be infinite, and a list with a bound of NaN would never be extended
		now.near, now.quietMW = nil, math.Inf(1)
	}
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
