package synth

import (
	"math"

	"tieline.dev/tieline/internal/offline/partition"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
)

// A level is one voltage of the network.
type level struct {
	share         float64 // of all buses; the lowest level takes what is left
	puPerKM       float64 // a line's reactance
	transformerPU float64 // to the level below
	meshing       float64 // the share of spare routes that get a line
	leastMW       float64 // the smallest rating
}

// levels are 138, 345 and 765 kV.
var levels = []level{
	{puPerKM: 0.0025, meshing: 0.25, leastMW: 60},
	{share: 0.11, puPerKM: 0.00032, transformerPU: 0.02, meshing: 0.5, leastMW: 300},
	{share: 0.008, puPerKM: 0.00006, transformerPU: 0.006, meshing: 0.6, leastMW: 900},
}

const squareKMPerBus = 200

// layNetwork builds the levels from the bottom up. A hub stands at a bus of the
// level below and shares its region, so every region is in one piece.
func (b *builder) layNetwork(buses, regions, largest int) {
	b.lowBuses = buses
	var hubs []int
	for _, l := range levels[1:] {
		if n := int(l.share * float64(buses)); n >= 3 {
			hubs, b.lowBuses = append(hubs, n), b.lowBuses-n
		}
	}
	b.settle()
	b.wire(0, levels[0])
	b.drawBorders(regions, float64(largest)/float64(buses))
	below := 0
	for i, n := range hubs {
		first := len(b.places)
		for _, site := range b.Perm(first - below)[:n] {
			b.addHub(below+site, levels[i+1])
		}
		b.wire(first, levels[i+1])
		below = first
	}
	for i := range buses {
		b.Buses = append(b.Buses, grid.CaseBus{Bus: grid.Bus{ID: i + 1}})
	}
}

// settle scatters half the buses over an oval country, and gathers the others
// in towns whose sizes follow Zipf's law.
func (b *builder) settle() {
	const aspect = 1.5
	radius := math.Sqrt(squareKMPerBus * float64(b.lowBuses) / math.Pi / aspect)
	anywhere := func() workload.Point {
		r, angle := radius*math.Sqrt(b.Float64()), b.between(0, 2*math.Pi)
		return workload.Point{X: aspect * (radius + r*math.Cos(angle)), Y: radius + r*math.Sin(angle)}
	}
	for rank := 1; len(b.places) < b.lowBuses/2; rank++ {
		town, size := anywhere(), max(4, b.lowBuses/(10*(rank+2)))
		km := 2.5 * math.Sqrt(float64(size))
		for range size {
			b.places = append(b.places, workload.Point{X: town.X + km*b.NormFloat64(), Y: town.Y + km*b.NormFloat64()})
		}
	}
	for len(b.places) < b.lowBuses {
		b.places = append(b.places, anywhere())
	}
}

// wire meshes the buses from first on. A few routes carry two circuits.
func (b *builder) wire(first int, l level) {
	for _, s := range b.mesh(b.places[first:], l.meshing) {
		line := grid.CaseBranch{From: first + s.from + 1, To: first + s.to + 1, LimitMW: l.leastMW,
			ReactancePU: round(l.puPerKM*(s.km+1)*b.between(0.9, 1.3), 6)}
		b.addBranch(line)
		if b.chance(0.04) {
			b.addBranch(line)
		}
	}
}

// addHub joins a new bus to a site by a transformer, which rarely shifts phase.
func (b *builder) addHub(site int, l level) {
	b.places, b.region = append(b.places, b.places[site]), append(b.region, b.region[site])
	t := grid.CaseBranch{From: len(b.places), To: site + 1, LimitMW: l.leastMW / 2,
		ReactancePU: round(l.transformerPU*b.between(0.7, 1.5), 6), Tap: round(b.between(0.95, 1.05), 3)}
	if b.chance(0.01) {
		t.ShiftDeg = round(b.between(-4, 4), 1)
	}
	b.addBranch(t)
}

func (b *builder) addBranch(row grid.CaseBranch) {
	row.ID, row.InService = len(b.Branches)+1, true
	b.Branches = append(b.Branches, row)
}

// drawBorders makes very unequal regions, and gives the first that share of the buses unless it is 0.
func (b *builder) drawBorders(regions int, firstShare float64) {
	shares, edges := partition.Uneven(regions, b.Rand), make([][2]int, len(b.Branches))
	if firstShare > 0 {
		partition.GiveFirst(shares, firstShare)
	}
	for i, line := range b.Branches {
		edges[i] = [2]int{line.From - 1, line.To - 1}
	}
	b.region = partition.Split(b.lowBuses, edges, shares)
}
