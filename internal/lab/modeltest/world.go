// Package modeltest plays a grid whose model is exported anew each week. Only the World knows which piece of equipment
// is which. An export shuffles its rows, turns its branches and renumbers them, as real programs do.
//
//	world.go   the true grid, and change.go: a week's changes
//	export.go  the case that an operator gets
//	pool.go    every region's recut, with an operator who knows the truth, and the check of the result
package modeltest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A Style is what an export has to tell its equipment by.
type Style string

// The styles.
const (
	Unnamed Style = "unnamed" // MATPOWER, with no names
	Named   Style = "named"   // MATPOWER, with a name for everything
	Raw     Style = "raw"     // PSS/E, whose names say where a thing is
	MRID    Style = "mrid"    // Unnamed, with lasting identifiers beside it
)

// Styles lists them all.
var Styles = []Style{Unnamed, Named, Raw, MRID}

// A Piece is one true piece of equipment.
type Piece struct {
	Kind grid.Kind
	// ID is its permanent number, or 0 until a recut has given it one.
	ID   int
	Gone bool
	At   [2]*Piece // its buses, in its first direction

	truth  int    // its hidden identity
	name   string // in the Named style; of a bus, in Raw too
	tag    int    // its identifier in a RAW file
	number int    // of a bus, in the case
	area   int    // of a bus

	// mw is a bus's load, a unit's pmax, or the limit of a branch or a link.
	mw, price, reactance, shiftDeg, angleDeg float64
	off                                      bool
	sign                                     int // on the interface
}

// A World is the true grid.
type World struct {
	Style  Style
	Pieces []*Piece

	random  *rand.Rand
	busy    map[[2]*Piece]bool // the places that have changed this week
	highest int                // of the buses' numbers
}

// New returns a connected grid with so many buses, of which each of so many regions has at least three.
func New(seed uint64, style Style, buses, regions int) *World {
	w := &World{Style: style, random: rand.New(rand.NewPCG(seed, 69)), busy: map[[2]*Piece]bool{}}
	var all []*Piece
	for i := range buses {
		all = append(all, w.addBus(1+i*regions/buses))
	}
	for i, bus := range all {
		line := w.addBranch(bus, all[(i+1)%buses])
		if w.chance(0.2) {
			w.addTwin(line)
		}
		if far := all[(i+2+w.random.IntN(3))%buses]; w.chance(0.4) && far != bus {
			w.addBranch(far, bus)
		}
		if i%3 == 0 {
			if unit := w.addUnit(bus); w.chance(0.3) {
				w.addTwin(unit)
			}
		}
		if style != Raw && i%(buses/3) == 1 {
			line.sign = 1 - 2*w.random.IntN(2)
		}
	}
	if style != Raw {
		w.add(&Piece{Kind: grid.LinkKind, At: [2]*Piece{all[0], all[buses/2]}, mw: 30, price: 1})
	}
	tags := map[string]int{}
	for _, p := range w.Pieces {
		place := fmt.Sprint(p.Kind, placeOf(p))
		tags[place]++
		p.tag = tags[place]
	}
	return w
}

func (w *World) chance(p float64) bool { return w.random.Float64() < p }

// figure has few enough digits to pass through a file, and enough that two are not equal by chance.
func (w *World) figure(low, high float64) float64 {
	return float64(int(low*1e5)+w.random.IntN(int((high-low)*1e5))) / 1e5
}

func (w *World) add(p *Piece) *Piece {
	p.truth, p.ID = len(w.Pieces)+1, 0
	p.name = fmt.Sprint("N", p.truth)
	w.Pieces = append(w.Pieces, p)
	return p
}

func (w *World) addBus(area int) *Piece {
	w.highest += 1 + w.random.IntN(2)
	return w.add(&Piece{Kind: grid.BusKind, number: w.highest, area: area, mw: w.figure(5, 30)})
}

func (w *World) addUnit(bus *Piece) *Piece {
	return w.add(&Piece{Kind: grid.GenKind, At: [2]*Piece{bus}, mw: w.figure(80, 200), price: w.figure(10, 60)})
}

func (w *World) addBranch(from, to *Piece) *Piece {
	p := &Piece{Kind: grid.BranchKind, At: [2]*Piece{from, to}, mw: w.figure(40, 200), reactance: w.figure(0.02, 0.9)}
	if w.Style != Raw && w.chance(0.1) {
		p.shiftDeg = w.figure(-2, 2)
	}
	return w.add(p)
}

func (w *World) addTwin(p *Piece) *Piece {
	twin := *p
	twin.sign = 0
	return w.add(&twin)
}

// placeOf is the same for a branch either way round.
func placeOf(p *Piece) [2]int {
	var at [2]int
	for i, bus := range p.At {
		if bus != nil {
			at[i] = bus.truth
		}
	}
	slices.Sort(at[:])
	return at
}

// Live lists the pieces of one kind that are there now.
func (w *World) Live(k grid.Kind) (all []*Piece) {
	for _, p := range w.Pieces {
		if p.Kind == k && !p.Gone {
			all = append(all, p)
		}
	}
	return all
}

// In reports whether a piece is there, with an end in a region.
func (p *Piece) In(region int) bool {
	return !p.Gone && (p.area == region || slices.ContainsFunc(p.At[:], func(bus *Piece) bool { return bus != nil && bus.area == region }))
}

// Regions is the true grid, under its permanent numbers and first directions. It has no names.
func (w *World) Regions() []*grid.Region {
	byID := func(k grid.Kind) []*Piece {
		return slices.SortedFunc(slices.Values(w.Live(k)), func(a, b *Piece) int { return a.ID - b.ID })
	}
	c := w.caseOf(byID, func(p *Piece) int { return p.ID }, nil)
	return split(c)
}

func split(c *grid.Case) []*grid.Region {
	if err := c.AddAngleInterfaces(func(int) bool { return true }); err != nil {
		panic(err)
	}
	regionOf := map[int]int{}
	for _, b := range c.Buses {
		regionOf[b.ID] = b.Area
	}
	return c.Split(regionOf)
}

// caseOf lists the equipment in some order, under some numbers, with some of it turned round.
func (w *World) caseOf(list func(grid.Kind) []*Piece, number func(*Piece) int, turned map[*Piece]bool) *grid.Case {
	c := &grid.Case{BaseMVA: 100}
	for _, p := range list(grid.BusKind) {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: number(p), LoadMW: p.mw}, Area: p.area})
	}
	for _, p := range list(grid.GenKind) {
		g := grid.Gen{ID: number(p), Bus: number(p.At[0]), InService: !p.off, MaxMW: p.mw, C1: p.price}
		if w.Style == Raw {
			g.C1, g.Unpriced = 0, true
		}
		c.Gens = append(c.Gens, g)
	}
	ends := func(p *Piece) (from, to int, sign float64) {
		if turned[p] {
			return number(p.At[1]), number(p.At[0]), -1
		}
		return number(p.At[0]), number(p.At[1]), 1
	}
	sum := grid.LimitedInterface{Interface: grid.Interface{ID: 1}, MinMW: -150, MaxMW: 120}
	for _, p := range list(grid.BranchKind) {
		from, to, sign := ends(p)
		b := grid.CaseBranch{ID: number(p), From: from, To: to, InService: !p.off, ReactancePU: p.reactance,
			ShiftDeg: sign * p.shiftDeg, LimitMW: p.mw, EmergencyMW: p.mw}
		if p.angleDeg != 0 {
			b.AngleMinDeg, b.AngleMaxDeg = min(-sign*p.angleDeg, 2*sign*p.angleDeg), max(-sign*p.angleDeg, 2*sign*p.angleDeg)
		}
		if p.sign != 0 {
			sum.Branches = append(sum.Branches, p.sign*int(sign)*b.ID)
		}
		c.Branches = append(c.Branches, b)
	}
	if len(sum.Branches) > 0 {
		c.Interfaces = append(c.Interfaces, sum)
	}
	for _, p := range list(grid.LinkKind) {
		from, to, sign := ends(p)
		c.Links = append(c.Links, grid.CaseLink{ID: number(p), From: from, To: to, InService: !p.off,
			MinMW: min(-sign*p.mw/2, sign*p.mw), MaxMW: max(-sign*p.mw/2, sign*p.mw), C1: sign * p.price})
	}
	return c
}
