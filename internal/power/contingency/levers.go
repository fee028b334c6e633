package contingency

import (
	"iter"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A lost unit moves every branch of its island, so the reach alone cannot rule it out. Call a region's first port its hub.
// To lose 1 MW there and have the fleet pick it up moves a branch l by
//
//	share[l] - level[l,j]
//
// where share is U[l] over the island's capacity (see pickup.go), and level is what l carries of 1 MW put in at the hub of j.
// To lose it anywhere else in j adds a transfer between the ports of j, which the reach bounds. So one more number for each
// branch and region bounds the loss of all that region's units, as the reach does the loss of its lines.
//
// The bound has a sign if no lost unit takes power. That matters, since many a radial line is full, and the pickup relieves it.

// How far the level and the share may be off: for each unit of their size, and in any case.
// A replica allows more than an agent, so that it shows all that the agent asks for.
const (
	levelRounding                          = 1e-6
	signedLevelDoubt, replicatedLevelDoubt = 1e-9, 2e-8
)

// A lever is how the units of the region at an index move one branch.
type lever struct {
	regionIndex  int
	reach        float64
	level, share float64
}

// swings bounds how far a branch's flow can rise and fall, for each MW of the strength of a contingency of some kind.
func (l lever) swings(k kind, doubt float64) (up, down float64) {
	either := l.reach + levelRounding*(math.Abs(l.level)+math.Abs(l.share)) + doubt
	moved := l.share - l.level
	if k == producers {
		return either + max(moved, 0), either + max(-moved, 0)
	}
	return either + math.Abs(moved), either + math.Abs(moved)
}

// fleetShare is what a target carries of each MW that the units of its island pick up.
func (x *exposure) fleetShare(at int, f *fleet) float64 {
	flowMW := x.fleetMW(f)[at]
	if islandMW := entryOr(f.islandsMW, x.islands[at], 0); islandMW > 0 {
		return flowMW / islandMW
	}
	return 0
}

// hasTerms reports whether the boundary's angles enter a target's flow. If not, only the pickup in its own region moves it.
func (x *exposure) hasTerms(at int) bool {
	i := x.targets[at].index
	return i >= 0 && len(x.branches[i].terms) > 0
}

// A unitSieve finds the few regions whose units may use up a branch's room. Its lists go by the patch's hubs.
type unitSieve struct {
	*Patch
	topsMW []float32
	ofCaps []float32 // in a replica: each top over its region's cap
	places []int32   // by region: its place among the hubs plus 1, or 0
	mostMW float64
	// A replica's has the greatest of those for each block of hubs.
	blockTopsMW, blockOfCaps []float32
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

// unitSieve takes the strength of each region's strongest contingency. It returns nil if all are 0.
func (p *Patch) unitSieve(topsMW []float32) *unitSieve {
	s := &unitSieve{Patch: p, mostMW: float64(slices.Max(topsMW))}
	if s.mostMW == 0 {
		return nil
	}
	s.topsMW, s.ofCaps = make([]float32, len(p.hubs)), make([]float32, len(p.hubs))
	s.places = make([]int32, len(topsMW))
	for at, j := range p.hubs {
		s.topsMW[at], s.places[j] = topsMW[j], int32(at+1)
		if p.reach == nil && topsMW[j] > 0 {
			s.ofCaps[at] = topsMW[j] / p.screener.capsMW[j]
		}
	}
	for first := 0; p.reach == nil && first < len(p.hubs); first += hubsPerBlock {
		end := min(first+hubsPerBlock, len(p.hubs))
		s.blockTopsMW, s.blockOfCaps = append(s.blockTopsMW, slices.Max(s.topsMW[first:end])), append(s.blockOfCaps, slices.Max(s.ofCaps[first:end]))
	}
	return s
}

// levers yields those of a branch that has terms. It may leave out any that cannot move the branch by some room.
func (s *unitSieve) levers(i int, share, roomMW float64) iter.Seq[lever] {
	return func(yield func(lever) bool) {
		// The sums below are in single precision, and leave out the doubts.
		passMW := float32(0.99*roomMW - s.mostMW*(replicatedLevelDoubt+4*levelRounding*math.Abs(share)))
		levels, tops, u := s.levels[i], s.topsMW, float32(share)
		if s.reach != nil {
			for j, reach := range s.reach[i] {
				passes := (abs32(levels[j]-u)+reach)*tops[j] <= passMW
				if !passes && tops[j] > 0 && !yield(lever{j, float64(reach), float64(levels[j]), share}) {
					return
				}
			}
			return
		}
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
func (s *unitSieve) blockPasses(i, block int, share, byReachMW, passMW float32) bool {
	r := s.ranges[i][block]
	return max(r.high-share, share-r.low)*s.blockTopsMW[block]+byReachMW <= passMW
}

func abs32(x float32) float32 { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }

// unitFears is Patch.fears for the lists of contingencies that lose units. It takes a bound on the strengths in each of those
// lists, and may understate a fear to which that is harmless. flows are by target.
func (x *exposure) unitFears(v *View, flows []carried, give Give, f *fleet, topsMW []float32, margin float64) []float64 {
	feared, regions := make([]float64, len(topsMW)), len(x.skeleton.regions)
	doubt, slackMW := replicatedLevelDoubt, signedMW/2
	if margin == signedMargin {
		doubt, slackMW = signedLevelDoubt, signedMW
	}
	for k := producers; k < kinds && f != nil; k++ {
		first := listOf(k-producers, 0, regions)
		sieve, byRegion, ofAll := x.unitSieve(topsMW[first:][:regions]), feared[first:][:regions], 0.0
		for at := 0; sieve != nil && at < len(x.targets); at++ {
			rateMW, id := x.ratingMW(v, at), x.targets[at].id
			if rateMW == 0 {
				continue
			}
			upMW, downMW := give.roomsMW(id, rateMW+give.RelaxationMW(id, 0, 0)+slackMW, flows[at])
			fear := func(l lever) float64 {
				up, down := l.swings(k, doubt)
				if !(upMW > 0 && downMW > 0) || math.IsNaN(up) {
					return math.Inf(1)
				}
				return margin * max(up/upMW, down/downMW)
			}
			share := x.fleetShare(at, f)
			if !x.hasTerms(at) {
				ofAll = max(ofAll, fear(lever{share: share}))
				continue
			}
			for l := range sieve.levers(x.targets[at].index, share, min(upMW, downMW)) {
				byRegion[l.regionIndex] = max(byRegion[l.regionIndex], fear(l))
			}
		}
		for j := range byRegion {
			byRegion[j] = max(byRegion[j], ofAll)
		}
	}
	return feared
}

// roomsMW is roomMW for each direction.
func (g Give) roomsMW(line int, rateMW float64, flow carried) (upMW, downMW float64) {
	scheduledMW, publishedMW := rateMW+g.OverMW(line), rateMW+g.Published().OverMW(line)
	upMW = min(scheduledMW-flow.mw, publishedMW-flow.publishedMW())
	downMW = min(scheduledMW+flow.mw, publishedMW+flow.publishedMW())
	return upMW, downMW
}

// findLevels gives a replica's patches theirs, at the hubs of the regions that have a part in the loss of a unit.
// An agent's are found with its reach.
func (c *Screener) findLevels(hubs []int) {
	s, lacking := c.skeleton, slices.Clone(c.patches)
	lacking = slices.DeleteFunc(lacking, func(p *Patch) bool { return p.hasLevels(hubs) })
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
func (p *Patch) findRanges() {
	p.ranges = make([][]levelRange, len(p.levels))
	for i, levels := range p.levels {
		p.ranges[i] = rangesOf(levels)
	}
}

// hasLevels reports whether a patch has those of some hubs, and perhaps of others.
func (p *Patch) hasLevels(hubs []int) bool {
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
func (p *Patch) levelsFrom(hubs []int, byBus dense.Matrix) [][]float32 {
	s, levels := p.skeleton, make([][]float32, len(p.branches))
	m, sum := s.mixers.Get().(*mixer), make([]float64, len(hubs))
	defer s.mixers.Put(m)
	for from := 0; from < len(p.branches); from += linesAtOnce {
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
	return levels
}
