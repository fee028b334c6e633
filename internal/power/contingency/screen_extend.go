package contingency

import (
	"math"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// A doubt is a region that the tails do not rule out for some lines, which go by their places in a list.
type doubt struct {
	regionIndex int
	shared      []sparse.Stretch
	lines       []int
}

// extend finds which of some regions are near to some branches of a patch.
func (c *Screener) extend(p *watched, lines, regions []int) {
	if len(lines) == 0 || len(regions) == 0 {
		return
	}
	c.resolve(p, lines, c.doubts(p, lines, regions))
}

func (c *Screener) doubts(p *watched, lines, regions []int) (doubts []doubt) {
	here := c.skeleton.trails[p.regionIndex]()
	fears, leastMW := make([]float64, here.Length/tailStep+1), math.Inf(1)
	for _, i := range lines {
		w := &p.watches[i]
		leastMW = min(leastMW, w.quietMW)
		perMW := 1 / w.quietMW
		for at, tail := range w.tails {
			if fear := float64(tail) * perMW; fear > fears[at] {
				fears[at] = fear
			}
		}
	}
	meetings, leastFear := c.skeleton.junctions().Meetings(here), 3*noFactor/leastMW
	var doubted []int
	for _, j := range regions {
		tail, width, capMW := 0, 0.0, float64(c.capsMW[j])
		if m := meetings[j]; m.Here >= 0 {
			tail, width = int(m.Here)/tailStep, float64(c.widths[j].tails[m.There/tailStep])
		}
		if capMW == 0 || (fears[tail]*width+leastFear)*capMW <= 1 || len(c.skeleton.ports[j]) == 0 {
			continue
		}
		doubted = doubted[:0]
		for at, i := range lines {
			if w := &p.watches[i]; !c.quiet(w, float64(w.tails[tail])*width, j) && w.find(j) == nil {
				doubted = append(doubted, at)
			}
		}
		if len(doubted) > 0 {
			doubts = append(doubts, doubt{j, here.Shared(c.skeleton.trails[j](), nil), slices.Clone(doubted)})
		}
	}
	return doubts
}

// trailCells has the memory for the trails of one call of resolve. A screening would otherwise leave a gigabyte of those as garbage.
var trailCells = sync.Pool{New: func() any { return new([]float64) }}

// shareCells is the same for the shares that it finds.
var shareCells = sync.Pool{New: trailCells.New}

// linesInDoubt lists those of so many that are in any doubt, ascending.
func linesInDoubt(count int, doubts []doubt) (doubted []int) {
	isDoubted := make([]bool, count)
	for _, d := range doubts {
		for _, at := range d.lines {
			isDoubted[at] = true
		}
	}
	for at := range count {
		if isDoubted[at] {
			doubted = append(doubted, at)
		}
	}
	return doubted
}

// trailsInDoubt returns the signed trail of each of some lines that is in any doubt, and the sizes of its entries. It uses the memory of cells.
func (p *watched) trailsInDoubt(lines []int, doubts []doubt, cells *[]float64) (trails, sizes [][]float64) {
	s, here := p.skeleton, p.skeleton.trails[p.regionIndex]()
	doubted := linesInDoubt(len(lines), doubts)
	width := here.Matrix().Stride
	*cells = slices.Grow((*cells)[:0], 2*len(doubted)*width)
	free := (*cells)[:cap(*cells)]
	trails, sizes = make([][]float64, len(lines)), make([][]float64, len(lines))
	m := s.mixers.Get().(*mixer)
	defer s.mixers.Put(m)
	var some []branch
	for batch := range slices.Chunk(doubted, linesAtOnce) {
		some = some[:0]
		for _, at := range batch {
			some = append(some, p.branches[lines[at]])
		}
		mixed := m.mix(s, some, here.Matrix(), here.Length)
		for i, at := range batch {
			if i < len(mixed) && !some[i].stiffTerms {
				trails[at] = append(free[:0:width], mixed[i]...)
			} else {
				trails[at] = s.trail(&some[i], free[:0:width])
			}
			sizes[at], free = free[width:][:here.Length], free[2*width:]
			for k, x := range here.Sign(trails[at]) {
				sizes[at][k] = math.Abs(x)
			}
		}
	}
	return trails, sizes
}

// resolve adds to the lines' lists those of the regions in doubt that are near.
func (c *Screener) resolve(p *watched, lines []int, doubts []doubt) {
	near, nearShares := make([][]nearRegion, len(lines)), shareCells.Get().(*[]float64)
	defer shareCells.Put(nearShares)
	*nearShares = (*nearShares)[:0]
	take := func(at, j int, shares []float64) {
		if reach := reachAmong(shares); !c.quiet(&p.watches[lines[at]], float64(reach), j) {
			near[at] = append(near[at], nearRegion{index: int32(j), reach: reach, first: int32(len(*nearShares))})
			*nearShares = append(*nearShares, shares...)
		}
	}
	if p.tables != nil && len(doubts) > 0 {
		doubts = p.resolveByTables(lines, doubts, take)
	}
	c.resolveByTrails(p, lines, doubts, take)
	for at, added := range near {
		if added != nil {
			c.skeleton.renew(&p.watches[lines[at]], added, *nearShares)
		}
	}
}

// resolveByTrails tries a finer bound on each doubt, and then works out the shares.
func (c *Screener) resolveByTrails(p *watched, lines []int, doubts []doubt, take func(at, regionIndex int, shares []float64)) {
	s := c.skeleton
	here := s.trails[p.regionIndex]()
	var block, shares, signed []float64
	kept := trailCells.Get().(*[]float64)
	defer trailCells.Put(kept)
	trails, sizes := p.trailsInDoubt(lines, doubts, kept)
	for _, d := range doubts {
		j, there := d.regionIndex, s.trails[d.regionIndex]()
		doubted := slices.DeleteFunc(d.lines, func(at int) bool {
			return c.quiet(&p.watches[lines[at]], sparse.Product(sizes[at], c.widths[j].entries, d.shared)*(1+1e-5), j)
		})
		ports, byBlock := len(there.Of), len(doubted) > len(here.Of)
		shares = slices.Grow(shares[:0], ports)[:ports]
		if byBlock {
			block = slices.Grow(block[:0], ports*len(here.Of))[:ports*len(here.Of)]
			for k, trail := range here.Of {
				signed = here.Sign(append(signed[:0], trail...))
				sparse.Products(block[k*ports:], signed, there.Of, d.shared)
			}
		}
		for _, at := range doubted {
			if line := &p.branches[lines[at]]; byBlock && !line.stiffTerms {
				clear(shares)
				for _, t := range line.terms {
					dense.AddScaled(shares, t.MWPerRad, block[s.port(p.regionIndex, t.Bus)*ports:][:ports])
				}
			} else {
				sparse.Products(shares, trails[at], there.Of, d.shared)
			}
			take(at, j, shares)
		}
	}
}

// reachAmong takes a branch's shares at some ports.
func reachAmong(shares []float64) float32 {
	low, high := shares[0], shares[0]
	for _, share := range shares {
		if share < low {
			low = share
		} else if share > high {
			high = share
		}
	}
	return reachBetween(low, high)
}
