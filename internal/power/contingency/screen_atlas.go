package contingency

import (
	"math"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/grid"
)

// An Atlas has what a replica works out from the regions' networks alone: the newest skeleton, and each sheet as measured against
// that. Those take hundreds of megabytes in a large pool, so a witness's trial shares its atlas. No result depends on
// what is in it. The zero value is ready, and safe for concurrent use.
type Atlas struct {
	mu       sync.Mutex
	skeleton *Skeleton
	err      error
	patches  []*watched // by region: blank copies, or nil
}

// Skeleton is NewSkeleton, unless that has just been given the same equivalents.
func (a *Atlas) Skeleton(regions []Equivalent) (*Skeleton, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.skeleton.Describes(regions) {
		a.skeleton, a.err = NewSkeleton(regions)
		a.patches = make([]*watched, len(regions))
	}
	return a.skeleton, a.err
}

// patch returns one for a screener's view of the region at an index, or nil if there is none.
func (a *Atlas) patch(c *Screener, regionIndex int) *watched {
	a.mu.Lock()
	patches, current := a.patches, a.skeleton == c.skeleton
	a.mu.Unlock()
	if !current || !patches[regionIndex].servesUnder(&c.views[regionIndex], c.contingencies) {
		return nil
	}
	return patches[regionIndex].blank(c)
}

func (p *watched) servesUnder(v *View, c grid.Contingencies) bool {
	return !v.Absent && p.serves(v) && p.under.Equal(c)
}

// add takes the patches that a screener has just measured, by index. The others are nil.
func (a *Atlas) add(s *Skeleton, measured []*watched) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.skeleton != s {
		return
	}
	a.patches = slices.Clone(a.patches)
	spread(len(measured), func(i int) {
		if p := measured[i]; p != nil && p.held == nil {
			a.patches[i] = p.blank(nil)
		}
	})
}

// blank returns a copy of a present region's patch, which shares all that never changes, and has screened nothing.
func (p *watched) blank(screener *Screener) *watched {
	q := &watched{screener: screener, lengths: p.lengths, tables: p.tables}
	q.Patch = &Patch{skeleton: p.skeleton, regionIndex: p.regionIndex, sheet: p.sheet, under: p.under, losesGens: p.losesGens,
		branches: p.branches, known: p.known, aide: q}
	q.begun, q.sides = sync.OnceValue(q.beginHashes), sync.OnceValue(q.sidesOfLines)
	q.watches = make([]watch, len(p.watches))
	for i := range q.watches {
		q.watches[i] = watch{tails: p.watches[i].tails, quietMW: math.Inf(1)}
	}
	return q
}

// Copy returns an atlas that begins with what a has. Nothing that is put in either takes anything out of the other.
func (a *Atlas) Copy() *Atlas {
	a.mu.Lock()
	defer a.mu.Unlock()
	return &Atlas{skeleton: a.skeleton, err: a.err, patches: a.patches}
}
