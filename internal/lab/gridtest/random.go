package gridtest

import (
	"math"
	"math/rand/v2"

	"tieline.dev/tieline/internal/power/grid"
)

// A Grid is a random case with the proof that it is feasible.
type Grid struct {
	Case     *grid.Case
	RegionOf map[int]int
	// WitnessMW is a feasible dispatch, by generator, though rarely the cheapest.
	WitnessMW map[int]float64
}

// Regions splits the grid. Each call returns fresh copies.
func (g *Grid) Regions() []*grid.Region { return g.Case.Split(g.RegionOf) }

// Random returns a feasible grid with that many buses in exactly that many
// regions, which must be no more. Depending on the seed it has islands, regions
// in pieces or without generators, gaps in its numbers, parallel lines, series
// capacitors, phase shifters, flat, tied and negative offers, fixed units,
// pumps, equipment out of service, and many lines that are almost full.
func Random(seed uint64, buses, regions int) *Grid {
	b := builder{Rand: rand.New(rand.NewPCG(seed, 0)),
		Grid: &Grid{&grid.Case{BaseMVA: 100}, map[int]int{}, map[int]float64{}}}
	b.addBuses(buses, regions)
	// An island is a run of buses, so its borders are not the regions' borders.
	for rest := b.Case.Buses; len(rest) > 0; {
		size := len(rest)
		if b.chance(0.25) {
			size = 1 + b.IntN(size)
		}
		b.connect(rest[:size])
		b.supply(rest[:size])
		rest = rest[size:]
	}
	b.rateBranches()
	return b.Grid
}

type builder struct {
	*rand.Rand
	*Grid
}

func (b builder) chance(p float64) bool             { return b.Float64() < p }
func (b builder) between(low, high float64) float64 { return low + (high-low)*b.Float64() }

func (b builder) addBuses(buses, regions int) {
	stride, scatter, id := 1+b.IntN(3), []float64{0, 0, 0.1, 1}[b.IntN(4)], 0
	for i := range buses {
		id += 1 + b.IntN(stride)
		region := i * regions / buses
		if first := i == 0 || (i-1)*regions/buses < region; !first && b.chance(scatter) {
			region = b.IntN(regions)
		}
		b.RegionOf[id] = 1 + stride*region
		b.Case.Buses = append(b.Case.Buses, grid.CaseBus{Bus: grid.Bus{ID: id}, Area: b.RegionOf[id]})
	}
}

func (b builder) connect(island []grid.CaseBus) {
	mesh := b.between(0, 0.8)
	for i := 1; i < len(island); i++ {
		x := math.Pow(10, b.between(-3, -0.5))
		near := island[i-1-b.IntN(min(i, 5))].ID
		b.addBranch(island[i].ID, near, x, true)
		switch {
		case b.chance(0.1): // an identical twin, so that shadow prices are not unique
			b.addBranch(island[i].ID, near, x, true)
		case b.chance(0.05): // negative, but outweighed by its twin, so the network stays regular
			b.addBranch(island[i].ID, near, -x*b.between(2, 5), true)
		}
		if b.chance(mesh) {
			b.addBranch(island[i].ID, island[i-1-b.IntN(min(i, 20))].ID, b.between(0.01, 0.3), b.chance(0.9))
		}
	}
}

func (b builder) addBranch(from, to int, x float64, inService bool) {
	if b.chance(0.5) {
		from, to = to, from
	}
	row := grid.CaseBranch{ID: len(b.Case.Branches) + 1, From: from, To: to, InService: inService, ReactancePU: x}
	if math.Abs(x) > 0.02 && b.chance(0.06) {
		row.Tap, row.ShiftDeg = b.between(0.9, 1.1), b.between(-3, 3)
	}
	b.Case.Branches = append(b.Case.Branches, row)
}

// supply draws the witness first, and then loads that consume exactly that.
func (b builder) supply(island []grid.CaseBus) {
	if len(island) < 4 && len(island) < len(b.Case.Buses) && b.chance(0.5) {
		return // a dead island
	}
	totalMW, flat := 0.0, b.Float64()
	for i := range 1 + b.IntN(1+len(island)/2) {
		totalMW += b.addGen(island[b.IntN(len(island))].ID, flat, i == 0)
	}
	shares, sum := make([]float64, len(island)), 0.0
	for i := range shares {
		if i == 0 || b.chance(0.6) {
			shares[i] = b.between(0.05, 1)
			sum += shares[i]
		}
	}
	for i := range island {
		island[i].LoadMW = totalMW * shares[i] / sum
		if b.chance(0.05) {
			island[i].ShuntMW = b.between(0, 3)
			island[i].LoadMW -= island[i].ShuntMW
		}
	}
}

// addGen returns the new generator's output in the witness.
func (b builder) addGen(bus int, flat float64, plain bool) float64 {
	g := grid.Gen{ID: len(b.Case.Gens) + 1, Bus: bus, InService: plain || b.chance(0.93),
		MaxMW: math.Pow(10, b.between(0.5, 3)), C1: b.between(-10, 80), C0: b.between(0, 100)}
	if !b.chance(flat) {
		g.C2 = math.Pow(10, b.between(-4, -0.5))
	} else if b.chance(0.4) {
		g.C1 = 20 * float64(b.IntN(3))
	}
	switch kind := b.IntN(12); {
	case plain:
	case kind == 0:
		g.MinMW = g.MaxMW
	case kind == 1:
		g.MaxMW = 0
	case kind == 2:
		g.MinMW = -g.MaxMW / 2
	case kind < 7:
		g.MinMW = g.MaxMW * b.between(0.1, 0.6)
	}
	b.Case.Gens = append(b.Case.Gens, g)
	if g.InService {
		b.WitnessMW[g.ID] = g.MinMW + (g.MaxMW-g.MinMW)*b.between(0.1, 0.9)
	}
	return b.WitnessMW[g.ID]
}

func (b builder) rateBranches() {
	flowMW, tight := Flows(b.Regions(), b.WitnessMW), b.between(0, 0.5)
	for i := range b.Case.Branches {
		row := &b.Case.Branches[i]
		switch mw := math.Abs(flowMW[row.ID]); {
		case b.chance(0.15):
		case b.chance(tight):
			row.LimitMW = math.Ceil(mw*1.02 + 0.5) // whole numbers, so twins get equal limits
		default:
			row.LimitMW = mw*b.between(1.2, 3) + 20
		}
	}
}
