package contingency

import (
	"iter"
	"math"
	"slices"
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

func levelDoubt(margin float64) float64 {
	if margin == signedMargin {
		return signedLevelDoubt
	}
	return replicatedLevelDoubt
}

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

// A leverSieve yields the levers of a branch that has terms. It may leave out any that cannot move the branch by some room.
type leverSieve func(i int, share, roomMW float64) iter.Seq[lever]

// unitSieve takes the strength of each region's strongest contingency. It returns nil if all are 0.
func (p *Patch) unitSieve(topsMW []float32) leverSieve {
	mostMW := slices.Max(topsMW)
	switch {
	case mostMW == 0:
		return nil
	case p.reach == nil:
		return p.aide.levers(topsMW)
	}
	return func(i int, share, roomMW float64) iter.Seq[lever] {
		return func(yield func(lever) bool) {
			levels, u, passMW := p.levels[i], float32(share), passingMW(share, roomMW, mostMW)
			for j, reach := range p.reach[i] {
				passes := (abs32(levels[j]-u)+reach)*topsMW[j] <= passMW
				if !passes && topsMW[j] > 0 && !yield(lever{j, float64(reach), float64(levels[j]), share}) {
					return
				}
			}
		}
	}
}

// passingMW is how much of some room a sieve may use. Its sums are in single precision, and leave out the doubts.
func passingMW(share, roomMW float64, strongestMW float32) float32 {
	return float32(0.99*roomMW - float64(strongestMW)*(replicatedLevelDoubt+4*levelRounding*math.Abs(share)))
}

func abs32(x float32) float32 { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }

// unitFears is Patch.fears for the lists of contingencies that lose units. It takes a bound on the strengths in each of those
// lists, and may understate a fear to which that is harmless. flows are by target.
func (x *exposure) unitFears(v *View, flows []carried, give Give, f *fleet, topsMW []float32, margin float64) []dread {
	feared, regions := make([]dread, len(topsMW)), len(x.skeleton.regions)
	doubt, slackMW := levelDoubt(margin), signedMW/2
	if margin == signedMargin {
		slackMW = signedMW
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
			for l := range sieve(x.targets[at].index, share, min(upMW, downMW)) {
				if d, fear := &byRegion[l.regionIndex], fear(l); x.weighsSidesOf(l.regionIndex) && !math.IsInf(fear, 1) {
					d.addPeril(peril{x.targets[at].index, fear, upMW, downMW, share})
				} else {
					d.addOther(fear)
				}
			}
		}
		for j := range byRegion {
			byRegion[j].addOther(ofAll)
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
