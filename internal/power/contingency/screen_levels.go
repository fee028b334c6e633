package contingency

import (
	"iter"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A replica keeps its branches' levels only at the hubs of the regions that may lose a unit: see levers.go.

// A hubSieve finds the few regions whose units may use up a branch's room. Its lists go by the patch's hubs.
type hubSieve struct {
	*watched
	topsMW []float32
	ofCaps []float32 // each top over its region's cap
	places []int32   // by region: its place among the hubs plus 1, or 0
	mostMW float32
	// These have the greatest for each block of hubs.
	blockTopsMW, blockOfCaps []float32
}

func (p *watched) levers(topsMW []float32) leverSieve {
	s := &hubSieve{watched: p, mostMW: slices.Max(topsMW), places: make([]int32, len(topsMW))}
	s.topsMW, s.ofCaps = make([]float32, len(p.hubs)), make([]float32, len(p.hubs))
	for at, j := range p.hubs {
		s.topsMW[at], s.places[j] = topsMW[j], int32(at+1)
		if topsMW[j] > 0 {
			s.ofCaps[at] = topsMW[j] / p.screener.capsMW[j]
		}
	}
	for first := 0; first < len(p.hubs); first += hubsPerBlock {
		end := min(first+hubsPerBlock, len(p.hubs))
		s.blockTopsMW, s.blockOfCaps = append(s.blockTopsMW, slices.Max(s.topsMW[first:end])), append(s.blockOfCaps, slices.Max(s.ofCaps[first:end]))
	}
	return s.sift
}

func (s *hubSieve) sift(i int, share, roomMW float64) iter.Seq[lever] {
	return func(yield func(lever) bool) {
		levels, tops, u, passMW := s.levels[i], s.topsMW, float32(share), passingMW(share, roomMW, s.mostMW)
		w := s.watchOf(i)
		for _, n := range w.near {
			at := s.places[n.index] - 1
			if at < 0 || tops[at] == 0 || (abs32(levels[at]-u)+n.reach)*tops[at] <= passMW {
				continue
			}
			if !yield(lever{int(n.index), float64(n.reach), float64(levels[at]), share}) {
				return
			}
		}
		quietMW := float32(w.quietMW)
		for block, ofCap := range s.blockOfCaps {
			if s.blockPasses(i, block, u, quietMW*ofCap, passMW) {
				continue
			}
			for at := block * hubsPerBlock; at < min((block+1)*hubsPerBlock, len(levels)); at++ {
				if abs32(levels[at]-u)*tops[at]+quietMW*s.ofCaps[at] <= passMW || tops[at] == 0 {
					continue
				}
				j := s.hubs[at]
				far := lever{j, w.quietMW / float64(s.screener.capsMW[j]), float64(levels[at]), share}
				if w.find(j) == nil && !yield(far) {
					return
				}
			}
		}
	}
}

// blockPasses reports whether no unit at a block of hubs can move a replica's branch by some MW, given its share and what the reach may add.
func (s *hubSieve) blockPasses(i, block int, share, byReachMW, passMW float32) bool {
	r := s.ranges[i][block]
	return max(r.high-share, share-r.low)*s.blockTopsMW[block]+byReachMW <= passMW
}

// hubsPerBlock is how many of a branch's levels one range covers. A search waits for memory, and the ranges spare it reading most of them.
const hubsPerBlock = 16

// A levelRange has the least and the greatest of some levels.
type levelRange struct{ low, high float32 }

func rangesOf(levels []float32) []levelRange {
	ranges := make([]levelRange, 0, (len(levels)+hubsPerBlock-1)/hubsPerBlock)
	for block := range slices.Chunk(levels, hubsPerBlock) {
		ranges = append(ranges, levelRange{slices.Min(block), slices.Max(block)})
	}
	return ranges
}

// findLevels gives a replica's patches theirs, at the hubs of the regions that have a part in the loss of a unit.
// An agent's are found with its reach.
func (c *Screener) findLevels(hubs []int) {
	s, lacking := c.skeleton, slices.Clone(c.patches)
	lacking = slices.DeleteFunc(lacking, func(p *watched) bool { return p.hasLevels(hubs) })
	if len(lacking) == 0 {
		return
	}
	byBus := s.anglesFromHubs(hubs)
	spread(len(lacking), func(n int) {
		if p := lacking[n]; p.reach == nil {
			p.hubs, p.levels = hubs, p.levelsFrom(hubs, byBus)
			p.findRanges()
		}
	})
}

// findRanges follows the levels of a patch that has no reach.
func (p *watched) findRanges() {
	p.ranges = make([][]levelRange, len(p.levels))
	for i, levels := range p.levels {
		p.ranges[i] = rangesOf(levels)
	}
}

// hasLevels reports whether a patch has those of some hubs, and perhaps of others.
func (p *watched) hasLevels(hubs []int) bool {
	return p.reach != nil || p.levels != nil && !slices.ContainsFunc(hubs, func(j int) bool {
		_, found := slices.BinarySearch(p.hubs, j)
		return !found
	})
}

// anglesFromHubs has a row for each bus, with its angle for 1 MW put in at each of some hubs.
func (s *Skeleton) anglesFromHubs(hubs []int) dense.Matrix {
	stride := dense.StrideFor(len(hubs))
	byBus := dense.Matrix{Cells: make([]float64, s.buses()*stride), Stride: stride}
	buses, places := make([]int, len(hubs)), map[int]int{}
	for at, j := range hubs {
		buses[at], places[s.ports[j][0]] = s.ports[j][0], at
	}
	s.solveEach(buses, func(hub, lane int, angles []dense.Eight) {
		column := byBus.From(0, places[hub]).Cells
		for bus := range angles {
			column[bus*stride] = angles[bus][lane]
		}
	})
	return byBus
}

// levelsFrom returns those of each branch that has terms.
func (p *watched) levelsFrom(hubs []int, byBus dense.Matrix) [][]float32 {
	levels, batches := make([][]float32, len(p.branches)), (len(p.branches)+linesAtOnce-1)/linesAtOnce
	dense.InRuns(batches, linesAtOnce*len(hubs), func(first, end int) { p.setLevels(levels, first, end, hubs, byBus) })
	return levels
}

// setLevels does so for some batches of branches.
func (p *watched) setLevels(levels [][]float32, first, end int, hubs []int, byBus dense.Matrix) {
	s := p.skeleton
	m, sum := s.mixers.Get().(*mixer), make([]float64, len(hubs))
	defer s.mixers.Put(m)
	for from := first * linesAtOnce; from < min(end*linesAtOnce, len(p.branches)); from += linesAtOnce {
		some := p.branches[from:min(from+linesAtOnce, len(p.branches))]
		mixed := m.mix(s, some, byBus.From(s.start[p.regionIndex], 0), len(hubs))
		for i := range some {
			row := sum
			switch b := &some[i]; {
			case len(b.terms) == 0:
				continue
			case b.stiffTerms: // the angles at its ends are equal to the last digit
				shares := b.shares()
				for at, j := range hubs {
					row[at] = shares[s.ports[j][0]]
				}
			case i < len(mixed):
				row = mixed[i]
			default:
				clear(row)
				for _, t := range b.terms {
					dense.AddScaled(row, t.MWPerRad, byBus.Row(t.Bus, 0, len(hubs)))
				}
			}
			levels[from+i] = make([]float32, len(hubs))
			for at, level := range row {
				levels[from+i][at] = float32(level)
			}
		}
	}
}
