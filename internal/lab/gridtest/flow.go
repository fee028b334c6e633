package gridtest

import (
	"maps"
	"math"
	"math/big"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A network is the whole grid, put together again from its regions, and
// reduced bus by bus with the star-mesh transform of circuit theory.
type network struct {
	buses      []grid.Bus
	gens       []grid.Gen      // with the shortages and surpluses
	priceCap   map[int]float64 // by branch, for those whose limit gives way
	branches   []grid.Branch   // those in service
	interfaces map[int]*flowLimit
	index      map[int]int // from a bus's ID to its place in buses
	steps      []star
	island     []int // for each bus, the last of its island to be removed
	// slack has, by island, the bus that takes up the watts by which that is out of balance. It is
	// the first end of a tie, region by region, or else the last bus.
	slack map[int]int
	// resonates says that a capacitor carries many times what is sent between its ends.
	resonates bool
}

// A star is a bus at the moment of its removal.
type star struct {
	bus        int
	neighbours []int
	weights    []float64
	total      float64
}

// Islands gives each bus, by ID, a number that it shares with the rest of its island.
func Islands(regions []*grid.Region) map[int]int {
	n, islandOf := assemble(regions), map[int]int{}
	for id, at := range n.index {
		islandOf[id] = n.island[at]
	}
	return islandOf
}

func assemble(regions []*grid.Region) *network {
	n := &network{index: map[int]int{}, priceCap: map[int]float64{}, interfaces: assembleInterfaces(regions)}
	var ends, inner []int
	for _, r := range regions {
		hasTie := map[int]bool{}
		for _, t := range r.Ties {
			hasTie[t.From], hasTie[t.To] = true, true
		}
		for _, b := range r.Buses {
			if hasTie[b.ID] {
				ends = append(ends, len(n.buses))
			} else {
				inner = append(inner, len(n.buses))
			}
			n.index[b.ID] = len(n.buses)
			n.buses = append(n.buses, b)
		}
		n.gens = append(n.gens, r.Gens...)
		n.gens = append(n.gens, penaltyUnits(r)...)
		first := len(n.branches)
		n.branches = append(n.branches, r.Lines...)
		for _, t := range r.Ties {
			if r.ID < t.Neighbour {
				n.branches = append(n.branches, t.Branch)
			}
		}
		for _, b := range n.branches[first:] {
			if b.InService && b.LimitMW > 0 {
				n.priceCap[b.ID] = r.LinePriceCap
			}
		}
	}
	n.branches = slices.DeleteFunc(n.branches, func(b grid.Branch) bool { return !b.InService })
	n.reduce()
	n.island = make([]int, len(n.buses))
	for _, s := range slices.Backward(n.steps) {
		n.island[s.bus] = s.bus
		if len(s.neighbours) > 0 {
			n.island[s.bus] = n.island[s.neighbours[0]]
		}
	}
	n.slack = map[int]int{}
	slices.Reverse(inner)
	for _, bus := range slices.Backward(append(ends, inner...)) {
		n.slack[n.island[bus]] = bus
	}
	for i, b := range n.branches {
		n.resonates = n.resonates || b.MWPerRad < 0 && between(30, math.Abs(n.factors(b)[i]), 1e13)
	}
	return n
}

func between(low, v, high float64) bool { return low < v && v < high }

// reduce removes buses with few neighbours first, to keep the mesh small. It
// puts off a bus whose positive and negative reactances nearly cancel.
func (n *network) reduce() {
	links := make([]map[int]float64, len(n.buses))
	for i := range links {
		links[i] = map[int]float64{}
	}
	for _, b := range n.branches {
		links[n.index[b.From]][n.index[b.To]] += b.MWPerRad
		links[n.index[b.To]][n.index[b.From]] += b.MWPerRad
	}
	for degree := 1; len(n.steps) < len(links); degree++ {
		for bus := range links {
			if links[bus] == nil || len(links[bus]) > degree {
				continue
			}
			s, size := star{bus: bus, neighbours: slices.Sorted(maps.Keys(links[bus]))}, 0.0
			for _, j := range s.neighbours {
				s.weights = append(s.weights, links[bus][j])
				s.total, size = s.total+links[bus][j], size+math.Abs(links[bus][j])
			}
			if math.Abs(s.total) >= 1e-3*size || degree > len(links) {
				s.mesh(links)
				n.steps = append(n.steps, s)
			}
		}
	}
}

func (s star) mesh(links []map[int]float64) {
	links[s.bus] = nil
	for a, i := range s.neighbours {
		delete(links[i], s.bus)
		for b, j := range s.neighbours {
			if i != j {
				links[i][j] += s.weights[a] * s.weights[b] / s.total
			}
		}
	}
}

// solve returns the angles that injections cause, and what is left over at
// each island's last bus, whose angle is 0.
func (n *network) solve(injection []float64) (angle []float64, surplus map[int]float64) {
	injection, angle, surplus = slices.Clone(injection), make([]float64, len(n.buses)), map[int]float64{}
	for _, s := range n.steps {
		for a, i := range s.neighbours {
			injection[i] += injection[s.bus] * s.weights[a] / s.total
		}
	}
	for _, s := range slices.Backward(n.steps) {
		sum := injection[s.bus]
		if len(s.neighbours) == 0 {
			surplus[s.bus] = sum
			continue
		}
		for a, i := range s.neighbours {
			sum += s.weights[a] * angle[i]
		}
		angle[s.bus] = sum / s.total
	}
	return angle, surplus
}

func (n *network) flows(mw map[int]float64) (flowMW, surplusMW map[int]float64) {
	injection := make([]float64, len(n.buses))
	for i, b := range n.buses {
		injection[i] = -b.LoadMW - b.ShuntMW
	}
	for _, g := range n.gens {
		injection[n.index[g.Bus]] += mw[g.ID]
	}
	for _, b := range n.branches {
		injection[n.index[b.From]] -= b.ShiftMW
		injection[n.index[b.To]] += b.ShiftMW
	}
	_, surplusMW = n.solve(injection)
	for island, bus := range n.slack {
		injection[bus] -= surplusMW[island]
	}
	_, drivenMW := n.drive(injection, func(grid.Branch) float64 { return 0 })
	flowMW = make(map[int]float64, len(n.branches))
	for i, b := range n.branches {
		flowMW[b.ID] = drivenMW[i] + b.ShiftMW
	}
	return flowMW, surplusMW
}

// Flows returns the MW on each branch in service, by ID, given each
// generator's output by ID. Each island must balance for them to mean much.
func Flows(regions []*grid.Region, mw map[int]float64) map[int]float64 {
	flowMW, _ := assemble(regions).flows(mw)
	return flowMW
}

// drive solves for some injections, and for each branch's weight times its push sent between its ends. It returns the
// angles, and the flow that they drive through each branch. The angles at a closed breaker's ends differ only beyond
// the sixteenth digit, and a loop that resonates magnifies rounding. So where there is either, it keeps many more digits, and solves again for what is left over.
func (n *network) drive(injection []float64, push func(grid.Branch) float64) (angle, flowMW []float64) {
	const breakerMWPerRad, passes, bits = 1e7, 4, 200
	flowMW = make([]float64, len(n.branches))
	if !n.resonates && !slices.ContainsFunc(n.branches, func(b grid.Branch) bool { return math.Abs(b.MWPerRad) > breakerMWPerRad }) {
		injection = slices.Clone(injection)
		for _, b := range n.branches {
			injection[n.index[b.From]] += b.MWPerRad * push(b)
			injection[n.index[b.To]] -= b.MWPerRad * push(b)
		}
		angle, _ = n.solve(injection)
		for i, b := range n.branches {
			flowMW[i] = b.MWPerRad * (angle[n.index[b.From]] - angle[n.index[b.To]])
		}
		return angle, flowMW
	}
	long := func(v float64) *big.Float { return new(big.Float).SetPrec(bits).SetFloat64(v) }
	longs := func(values []float64) (list []*big.Float) {
		for _, v := range values {
			list = append(list, long(v))
		}
		return list
	}
	shorts := func(list []*big.Float) []float64 {
		values := make([]float64, len(list))
		for i, v := range list {
			values[i], _ = v.Float64()
		}
		return values
	}
	exact := longs(make([]float64, len(n.buses)))
	carried := func(b grid.Branch, push float64) *big.Float {
		mw := long(-push)
		mw.Add(mw, exact[n.index[b.From]])
		mw.Sub(mw, exact[n.index[b.To]])
		return mw.Mul(mw, long(b.MWPerRad))
	}
	for range passes {
		left := longs(injection)
		for _, b := range n.branches {
			from, to, mw := left[n.index[b.From]], left[n.index[b.To]], carried(b, push(b))
			from.Sub(from, mw)
			to.Add(to, mw)
		}
		step, _ := n.solve(shorts(left))
		for i := range exact {
			exact[i].Add(exact[i], long(step[i]))
		}
	}
	for i, b := range n.branches {
		flowMW[i], _ = carried(b, 0).Float64()
	}
	return shorts(exact), flowMW
}
