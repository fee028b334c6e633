package contingency

import (
	"cmp"
	"errors"
	"runtime"
	"slices"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
)

// A Screener is a replica's side. It finds the pairs that no one region can see: those of two
// regions, and those with a tie. The pairs that it holds only decide how soon the rounds end, so
// a new one can take over at any time. The zero value is ready, and one goroutine at a time may use it.
type Screener struct {
	// Atlas may be set before the first use, to one that other screeners have too.
	Atlas *Atlas

	skeleton      *Skeleton
	contingencies grid.Contingencies
	widths        []width // these three are by region: see screen_near.go
	capsMW        []float32
	everywhere    []int
	grownMW       []float32 // by region: see screen_sighting.go
	longestTie    float64   // of their trails
	patches       []*watched
	runs          []run
	places        map[int]place // by branch
	heldLines     map[int]int   // the index of the absent region that has each
	// lowest are the lowest contingency of all, and the lowest that is not in the same region's lines.
	lowest [2]*branch

	workNs       int
	views        []View
	largestFirst []int            // their indices
	held         map[Name]float64 // with the loading last seen

	named   faults
	briefed *filing // as of the last briefs
}

// screenNs is the time that a round spends on one branch and one region's outages.
const screenNs = 4

// openNs is the time that a breaker's opening takes for each edge of the skeleton and its factor.
const openNs = 30

// A run is some of the branches that a region owns. Cores take one at a time, so that a large region does not keep one busy alone.
type run struct{ regionIndex, from, to int }

const runLength = 512

func (c *Screener) branch(at place) *branch { return &c.patches[at.regionIndex].branches[at.index] }

// Skeleton is that of the last call to Use.
func (c *Screener) Skeleton() *Skeleton { return c.skeleton }

// Patch is that of the region at an index, likewise.
func (c *Screener) Patch(regionIndex int) *Patch { return c.patches[regionIndex].Patch }

// EachRegion calls do for the index of each, on several cores. One region may have much of the work, so that begins first.
func (c *Screener) EachRegion(do func(regionIndex int)) {
	spread(len(c.largestFirst), func(n int) { do(c.largestFirst[n]) })
}

// Use takes up what the regions have signed for a round, by index. Every sheet must be valid for its
// equivalent, and every note must fit its sheet. Only a change of network costs much.
func (c *Screener) Use(regions []Equivalent, views []View, contingencies grid.Contingencies) error {
	fresh := !c.skeleton.Describes(regions) || !c.contingencies.Equal(contingencies)
	before := *c
	if fresh {
		c.Atlas = cmp.Or(c.Atlas, new(Atlas))
		s, err := c.Atlas.Skeleton(regions)
		if err != nil {
			return err
		}
		bound, widths, everywhere := s.angleBound(), make([]width, len(regions)), make([]int, len(regions))
		spread(len(regions), func(j int) {
			trails := s.trails[j]()
			everywhere[j] = j
			if !slices.ContainsFunc(trails.Of, func(trail []float64) bool { return !within(bound, dense.Dot(trail, trail)) }) ||
				!slices.ContainsFunc(s.ports[j], func(bus int) bool { return !within(bound, s.column(bus)...) }) {
				widths[j] = widthOf(trails)
			}
		})
		if slices.ContainsFunc(widths, func(w width) bool { return w.tails == nil }) {
			return errors.New("reactances all but cancel, so no outage's effect can be told")
		}
		c.named, c.briefed, c.grownMW = faults{}, nil, make([]float32, len(regions))
		c.skeleton, c.contingencies, c.patches = s, contingencies, make([]*watched, len(regions))
		c.widths, c.capsMW, c.everywhere = widths, make([]float32, len(regions)), everywhere
		c.workNs += s.buses() * s.factor.Size() / 32
	}
	c.views, c.largestFirst = views, slices.Clone(c.everywhere)
	slices.SortStableFunc(c.largestFirst, func(i, j int) int { return len(views[j].Sheet) - len(views[i].Sheet) })
	old := c.patches
	patches := c.measure()
	for i, p := range patches {
		c.workNs += screenNs * len(p.branches) * min(len(patches), 100) // a round screens them a few times
		if p.held != nil {
			c.workNs += screenNs * len(p.held.lines) * len(p.held.lines) / len(dense.Lanes{}) // a bound for each block
		}
		for k := 0; p != old[i] && k < len(p.branches); k++ {
			c.workNs += (len(p.branches[k].terms)/4 + 2) * c.skeleton.trails[i]().Length
			if p.branches[k].opening != nil {
				c.workNs += openNs * (c.skeleton.factor.Size() + len(c.skeleton.whole.edges))
			}
		}
	}
	c.patches = patches
	if !slices.Equal(patches, old) {
		c.index()
	}
	if fresh && before.skeleton != nil {
		c.inherit(&before)
	}
	c.useNamed()
	return nil
}

func (c *Screener) index() {
	c.places, c.heldLines, c.lowest = make(map[int]place, len(c.places)), map[int]int{}, [2]*branch{}
	c.runs = nil
	var outages []*branch
	for regionIndex, p := range c.patches {
		for from := 0; from == 0 || from < len(p.watches); from += runLength {
			c.runs = append(c.runs, run{regionIndex, from, min(from+runLength, len(p.watches))})
		}
		for i := 0; p.held != nil && i < len(p.held.lines); i++ {
			c.heldLines[p.held.lines[i].ID] = regionIndex
		}
		for i := range p.branches {
			if !p.owns(i) {
				break
			}
			b := &p.branches[i]
			c.places[b.id] = (place{regionIndex, i})
			if b.gain != 0 {
				outages = append(outages, b)
			}
		}
	}
	for i := range c.lowest {
		for _, k := range outages {
			eligible := i == 0 || k != c.lowest[0] && k.outside(c.lowest[0].regionIndex)
			if eligible && (c.lowest[i] == nil || k.id < c.lowest[i].id) {
				c.lowest[i] = k
			}
		}
	}
}

// Elsewhere returns the lowest contingency that is not one of the lines of the region at an index, or 0.
func (c *Screener) Elsewhere(regionIndex int) int {
	for _, k := range c.lowest {
		if k != nil && k.outside(regionIndex) {
			return k.id
		}
	}
	return 0
}

// spread calls do for each number below n. The calls may be very unequal, and none may depend on another.
func spread(n int, do func(i int)) {
	const tasksEach, most = 4, 16
	_ = parallel.Each(n, min(n/tasksEach, most, runtime.GOMAXPROCS(0)), func(i int) error {
		do(i)
		return nil
	})
}
