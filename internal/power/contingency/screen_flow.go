package contingency

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file screens every branch against the single outages of other regions, at one set of flows.

// A Flow is that of every branch in the sheets and of every tie, at one point.
type Flow struct {
	c      *Screener
	give   Give
	mw     [][]float64  // as in the patches
	backMW [][]float64  // likewise, or nil: see TakeBack
	hidden []hiddenFlow // see Set
	Search
	// Published says that the local flows have had the take-back added, and so must the notes' hidden ones.
	// A screening then looks only for the pairs that are over.
	Published bool
}

// Flow takes each region's boundary angles and its sheet's local flows, by index.
func (c *Screener) Flow(angles []sparse.Vector, localMW [][]float64, give Give) *Flow {
	all, f := concat(angles), &Flow{c: c, give: give, mw: make([][]float64, len(c.patches))}
	spread(len(f.mw), func(i int) { f.mw[i] = c.patches[i].flowsMW(&c.views[i], localMW[i], all) })
	return f
}

// TakeBack takes what a take-back adds to each region's boundary angles, so that grades and briefs serve the published flows too.
func (f *Flow) TakeBack(angles []sparse.Vector) {
	all := concat(angles)
	f.backMW = make([][]float64, len(f.mw))
	spread(len(f.mw), func(i int) { f.backMW[i] = f.c.patches[i].backMW(&f.c.views[i], all) })
}

// carried returns the flows of the region at an index.
func (f *Flow) carried(regionIndex int) []carried {
	if f.backMW == nil {
		return withBack(f.mw[regionIndex], nil)
	}
	return withBack(f.mw[regionIndex], f.backMW[regionIndex])
}

// Set gives a flow that is known better, to a line of the region at an index.
func (f *Flow) Set(regionIndex, line int, mw float64) {
	if i, exposed := f.c.patches[regionIndex].line(line); exposed {
		f.mw[regionIndex][i] = mw
	} else {
		f.hidden = append(f.hidden, hiddenFlow{regionIndex, line, mw})
	}
}

// A ranked outage is one of a region's, with its flow and its strength.
type ranked struct {
	*branch
	index              int
	flowMW, strengthMW float64
}

// outages lists a region's, the strongest first.
func (f *Flow) outages(regionIndex int) []ranked {
	list := make([]ranked, 0, len(f.mw[regionIndex]))
	for i, mw := range f.mw[regionIndex] {
		if k := &f.c.patches[regionIndex].branches[i]; k.gain != 0 && !math.IsNaN(mw) {
			list = append(list, ranked{k, i, mw, k.strength(mw)})
		}
	}
	slices.SortFunc(list, func(a, b ranked) int { return cmp.Or(cmp.Compare(b.strengthMW, a.strengthMW), a.index-b.index) })
	return list
}

// Screen returns the worst outages for each branch that they leave nearly full, apart from the regions'
// own pairs. What it finds does not depend on which pairs the screener holds.
func (f *Flow) Screen() []Finding {
	c := f.c
	outages, tops := make([][]ranked, len(c.patches)), make([]float32, len(c.patches))
	spread(len(outages), func(j int) {
		outages[j] = f.outages(j)
		c.countGrowth(j, outages[j])
	})
	for j, list := range outages {
		tops[j] = float32(math.NaN())
		if len(list) > 0 {
			tops[j] = topOf(list[0].strengthMW)
		}
	}
	named := f.beginNamed(tops)
	c.cover(tops, func(p *watched, i int) float64 {
		if w, rateMW := f.nearlyWorstFor(p, p.branches[i].id, p.rateMW(&c.views[p.regionIndex], i), math.Abs(f.mw[p.regionIndex][i])); rateMW > 0 {
			if roomMW := w.floorMW - math.Abs(f.mw[p.regionIndex][i]); roomMW > firstLook*rateMW {
				return roomMW
			}
			return min(firstLook*rateMW, p.watches[i].quietMW)
		}
		return math.Inf(1)
	})
	found := make([][]Finding, len(c.runs))
	spread(len(c.runs), func(n int) {
		run := c.runs[n]
		found[n] = f.screenRun(run, outages, tops, named)
		if run.to == len(c.patches[run.regionIndex].watches) {
			found[n] = append(found[n], f.screenHeld(run.regionIndex)...)
		}
	})
	if !f.Published {
		f.noteLoadings(named)
	}
	return slices.Concat(append(found, named.finish()...)...)
}

// noteLoadings gives each pair that is held its own.
func (f *Flow) noteLoadings(named *namedScreening) {
	c := f.c
	held, loadings := slices.Collect(maps.Keys(c.held)), make([]float64, len(c.held))
	c.eachName(held, func(i int) { loadings[i] = f.loading(held[i], named) })
	for i, n := range held {
		c.held[n] = loadings[i]
	}
}

// screenRun screens a branch again if it has less room than its near list allows for.
func (f *Flow) screenRun(r run, outages [][]ranked, tops []float32, named *namedScreening) (found []Finding) {
	c, p := f.c, f.c.patches[r.regionIndex]
	shares, giveBack := c.skeleton.borrow()
	defer giveBack()
	var lines []int
	for i := r.from; i < r.to; i++ {
		lines = append(lines, i)
	}
	byLine := make([][]Finding, len(lines))
	for len(lines) > 0 {
		lines = slices.DeleteFunc(lines, func(i int) bool {
			w, rateMW := f.worstOf(p, i)
			if rateMW == 0 {
				return true
			}
			f.screen(&w, place{r.regionIndex, i}, outages, tops, shares)
			byLine[i-r.from] = w.findings(rateMW)
			named.setFloor(place{r.regionIndex, i}, w.floorMW)
			return !p.watches[i].narrow(w.floorMW - math.Abs(f.mw[r.regionIndex][i]))
		})
		c.extend(p, lines, c.everywhere)
	}
	return slices.Concat(byLine...)
}

// worstOf begins the search for a branch's worst outages. The rating is 0 if there is to be none.
// An outage that uses little of a line's room is of no interest, however full the line.
func (f *Flow) worstOf(p *watched, i int) (w worst, rateMW float64) {
	return f.worstFor(p, p.branches[i].id, p.rateMW(&f.c.views[p.regionIndex], i), math.Abs(f.mw[p.regionIndex][i]))
}

// worstFor is worstOf for any line of a patch's region, given the size of its flow.
func (f *Flow) worstFor(p *watched, line int, rateMW, flowMW float64) (w worst, _ float64) {
	w, rateMW = f.nearlyWorstFor(p, line, rateMW, flowMW)
	if f.Published {
		w.floorMW = w.fullMW
	}
	return w, rateMW
}

// nearlyWorstFor is worstFor as the near lists allow for it, which is the same for all flows.
func (f *Flow) nearlyWorstFor(p *watched, line int, rateMW, flowMW float64) (w worst, _ float64) {
	if rateMW == 0 || math.IsNaN(flowMW) {
		return w, 0
	}
	overMW := f.give.OverMW(line)
	w = worst{give: f.give, line: line, most: newPerLine, floorMW: nearlyFull*rateMW + overMW, fullMW: rateMW + overMW}
	if roomMW := w.fullMW - flowMW; roomMW > RoundedMW {
		w.floorMW = max(w.floorMW, flowMW+roomMW/4)
	}
	w.after(f.Search, p.region())
	return w, rateMW
}

// screen looks only at the outages that the bound cannot rule out. shares is scratch space.
func (f *Flow) screen(w *worst, at place, outages [][]ranked, tops []float32, shares []float64) {
	c := f.c
	line, flowMW := c.branch(at), f.mw[at.regionIndex][at.index]
	if line.tie && line.radial() && c.lowest[0] != nil {
		w.note(c.lowest[0].id, 0, flowMW)
	}
	if line.unmoved() { // only the loss of a unit has a use for its near list
		return
	}
	roomMW := float32(w.floorMW - math.Abs(flowMW))
	var trail []float64
	watched := &c.patches[at.regionIndex].watches[at.index]
	for i := range watched.near {
		n, j := &watched.near[i], int(watched.near[i].index)
		if !(n.reach*tops[j] > roomMW) || n.seen.spares(n.reach, roomMW, c.grownMW[j]) {
			continue
		}
		c.skeleton.setAtPorts(shares, j, watched.shares[n.first:])
		if n.stale != 0 {
			if c.staleSharesRuleOut(line, flowMW, w.floorMW, n, outages[j], shares) {
				continue
			}
			trail = c.skeleton.refresh(line, trail, watched, n)
			c.skeleton.setAtPorts(shares, j, watched.shares[n.first:])
		}
		reach, movedMW := float64(n.reach), 0.0
		for _, k := range outages[j] {
			if restMW := reach * k.strengthMW; restMW <= lookShare*(w.floorMW-math.Abs(flowMW)) {
				movedMW = max(movedMW, restMW)
				break
			}
			if k.branch == line || !line.tie && !k.outside(at.regionIndex) {
				continue
			}
			factor := k.lodf(k.sends(line, shares))
			w.note(k.id, factor, flowMW+float64(factor*k.flowMW))
			movedMW = max(movedMW, math.Abs(factor*k.flowMW))
		}
		n.seen, roomMW = sightingOf(movedMW, c.grownMW[j]), float32(w.floorMW-math.Abs(flowMW))
	}
}

// loading is a pair's flow over its rating. It is 0 if the pair is no longer real, and 1 if a flow is not known.
func (f *Flow) loading(n Name, named *namedScreening) float64 {
	pair, real := f.c.describe(n)
	if !real {
		return 0
	}
	flowMW := func(id int) float64 {
		if i, held := f.c.heldLines[id]; held {
			return f.c.patches[i].lineMW(&f.c.views[i], f.mw[i], id)
		}
		at := f.c.places[id]
		return f.mw[at.regionIndex][at.index]
	}
	var mw float64
	if grid.IsNamed(n.Outage) {
		mw = named.flowMW(pair)
	} else {
		mw = flowMW(n.Line) + pair.Factor*flowMW(n.Outage)
	}
	if math.IsNaN(mw) {
		return 1
	}
	return n.Side() * mw / pair.RateMW
}

// screenHeld finds the pairs that the absent region at an index would have.
func (f *Flow) screenHeld(regionIndex int) []Finding {
	p, elsewhere := f.c.patches[regionIndex], f.c.Elsewhere(regionIndex)
	if p.held == nil {
		return nil
	}
	v := &f.c.views[regionIndex]
	flows := p.held.heldFlows(v, func(line int) float64 { return p.lineMW(v, f.mw[regionIndex], line) }, f.give, elsewhere != 0)
	flows.Search = f.Search
	found := p.survey.screen(flows, isScreened, false)
	for i := range found {
		if found[i].Outage == 0 {
			found[i].Outage = elsewhere
		}
	}
	return found
}
