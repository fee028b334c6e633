package contingency

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
)

// A watched patch is a replica's. For the branches that it owns it has near lists in the place of the reach, and is its own aide.
type watched struct {
	*Patch
	screener    *Screener
	watches     []watch
	lengths     []float64             // of the trails
	tables      func() []dense.Matrix // nil unless the region has many lines: see screen_tables.go
	ranges      [][]levelRange        // of the levels
	strengthsMW []float64             // by branch, in the last screening
}

// newPatch measures the view of the region at an index.
func (c *Screener) newPatch(regionIndex int) *watched {
	s, v := c.skeleton, &c.views[regionIndex]
	owned := len(v.Sheet) + len(s.ties[regionIndex])
	w := &watched{screener: c, watches: make([]watch, owned), lengths: make([]float64, owned)}
	if busesPerLine*len(v.Sheet) >= s.buses() {
		w.tables = sync.OnceValue(func() []dense.Matrix { return s.tablesOf(regionIndex) })
	}
	var x *columns
	if v.Absent { // its survey needs them
		x = s.ownColumns(regionIndex)
	}
	w.Patch = s.patchInSteps(func(branch) bool { return v.Absent }, x, regionIndex, v, c.contingencies, w.readTrail)(new(Budget(math.MaxInt)))
	if w.held != nil {
		w.survey = w.surveyOf(everyBranch)
		s.columns.Put(x) // the watches serve from here on, and a third of a large pool's columns would take 300 MB
		w.x, w.reach, w.tieReach = nil, nil, nil
		w.findRanges()
	}
	w.aide, w.known = w, new(sync.Map)
	return w
}

func (p *watched) readTrail(measured *Patch, i int, trail []float64) {
	if i >= len(p.watches) {
		return
	}
	w := watch{tails: tailsOf(trail), quietMW: math.Inf(1)}
	p.lengths[i] = float64(w.tails[0])
	if !measured.needsBounds(&measured.branches[i]) {
		w.tails = nil
	}
	p.watches[i] = w
}

// measure returns a patch for each view. It first takes up those that the atlas has.
func (c *Screener) measure() []*watched {
	c.patches = slices.Clone(c.patches) // briefs hold the last list
	patches, measured := make([]*watched, len(c.views)), make([]*watched, len(c.views))
	c.EachRegion(func(i int) {
		v := &c.views[i]
		if !c.patches[i].serves(v) {
			c.patches[i] = c.Atlas.patch(c, i)
		}
		if c.patches[i] == nil {
			measured[i] = c.newPatch(i)
		}
		patches[i] = cmp.Or(measured[i], c.patches[i])
	})
	if !slices.Equal(patches, c.patches) {
		c.skipSingular(patches)
		c.Atlas.add(c.skeleton, measured)
	}
	return patches
}

// serves reports whether p, which may be nil, was made for the network of a view.
func (p *watched) serves(v *View) bool {
	return p != nil && SameSheet(p.sheet, v.Sheet) && p.held == v.inside(p.under)
}

// skipSingular is skipIfSingular for a replica's new patches. The trails' lengths bound most outages' factors on all ties at once.
func (c *Screener) skipSingular(all []*watched) {
	s, longest := c.skeleton, 0.0
	for _, p := range all {
		for i := len(p.sheet); i < len(p.watches); i++ {
			longest = max(longest, p.lengths[i])
		}
	}
	c.longestTie = longest
	spread(len(all), func(regionIndex int) {
		p := all[regionIndex]
		for i := 0; p.x == nil && p != c.patches[regionIndex] && i < len(p.watches); i++ {
			k := &p.branches[i]
			if !s.mayBeSingular(k) || within(maxFactor/2, k.gain*p.lengths[i]*longest/k.mwPerRad) {
				continue
			}
			angles := s.along(k)
			p.skipIfSingular(k, func(bus int) float64 { return angles[bus] * k.mwPerRad }, nil)
		}
	})
}

// watchOf returns that of a branch of a replica's patch. A tie's is with its owner.
func (p *watched) watchOf(i int) *watch {
	if p.owns(i) {
		return &p.watches[i]
	}
	at := p.screener.places[p.branches[i].id]
	return &p.screener.patches[at.regionIndex].watches[at.index]
}

func (p *watched) reaches(i int) iter.Seq2[int, float32] {
	return func(yield func(int, float32) bool) {
		for _, n := range p.watchOf(i).near {
			if !yield(int(n.index), n.reach) {
				return
			}
		}
	}
}

func (p *watched) reachInto(i, regionIndex int) float64 {
	if n := p.watchOf(i).find(regionIndex); n != nil {
		return float64(n.reach)
	}
	return 0
}

func (p *watched) portShares(i, regionIndex int) (byPort []float64, stale float64) {
	w := p.watchOf(i)
	if n := w.find(regionIndex); n != nil {
		return w.shares[n.first:][:len(p.skeleton.ports[regionIndex])], float64(n.stale)
	}
	return nil, 0
}

func (p *watched) afar(s *scout, at int, r *roll) {
	roomMW, topsMW := s.roomMW(at), r.topsMW[branchesOnly]
	near := p.watchOf(s.targets[at].index).near
	for k := range near {
		n, j := &near[k], int(near[k].index)
		if float64(n.reach)*float64(topsMW[j]) <= roomMW || r.grownMW != nil && n.seenNamed.spares(n.reach, float32(roomMW), r.grownMW[j]) {
			continue
		}
		movedMW := s.fromAfar(at, j, float64(n.reach), r.byRegion[branchesOnly][j])
		if r.grownMW != nil {
			n.seenNamed = sightingOf(movedMW, r.grownMW[j])
		}
	}
}

func (p *watched) opened(id int) *branch {
	c := p.screener
	if at, found := c.places[id]; found && c.branch(at).opening != nil {
		return c.branch(at)
	}
	return nil
}

func (p *watched) listOf(regionIndex int) *list {
	if all := p.screener.patches; regionIndex >= 0 && regionIndex < len(all) {
		return all[regionIndex].listed
	}
	return nil
}

func (p *watched) filed(number int) *filed {
	if all := p.screener.briefed.filed(); all != nil {
		return all[number-1]
	}
	return nil
}
