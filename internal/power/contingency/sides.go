package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/wire"
)

// One reach stands for all of a region's ports, as if each outage came out at the worst two. In a wide region nearly all come out
// far from any one reader. So its ports are divided into sides, one for each neighbour, and its lists also say how much of each
// entry comes out at each side. The region checks those as it does the grades. For a line l, and any level c,
//
//	|sum over ports of (share[l,port] - c) * inflow[port]|  <=  sum over sides of stray[l,side] * out[side]
//
// where stray is the furthest that l's shares at a side are from c, and out adds up the sizes of the inflows there. The inflows
// of lost branches add up to nothing, so c drops out. For lost units it takes the place of the hub's level: see levers.go.
//
// An entry that this rules out is folded: its reader is sent only its grade, its sides and a hash. perils.go has that check.

const (
	// sidedPorts is how many a region needs to have sides. With fewer, an entry is not much longer than a folded one.
	sidedPorts = 32
	// MaxSides bounds those of one region. With more neighbours than that, some share a side.
	MaxSides = 64
	// wholeSide stands for the bound of the entry's grade. All sides together have at most twice that.
	wholeSide = 127
)

// Sides has, for each of a region's, a bound on how much of an entry comes out there. It is empty if the entry cannot be folded.
type Sides []byte

// Code implements wire.Value.
func (s *Sides) Code(c *wire.Coder) {
	c.Bytes((*[]byte)(s))
	if len(*s) > MaxSides {
		c.Fail("there are too many sides")
	} else if c.Decoding() {
		*s = slices.Clone(*s) // or they would keep the whole frame
	}
}

// A siding divides one region's ports.
type siding struct {
	sideOf []int // by port
	count  int   // 0 if the region has no sides
}

// findSidings gives each port the side of the neighbour that it is in, or else of one to which it has a tie.
func (s *Skeleton) findSidings(leastPorts int) {
	s.sidings = make([]siding, len(s.regions))
	across := map[int]int{} // by bus
	for _, ties := range s.ties {
		for _, tie := range ties {
			from, to := tie.terms[0].Bus, tie.terms[1].Bus
			across[from], across[to] = to, from
		}
	}
	for j, ports := range s.ports {
		if len(ports) < leastPorts {
			continue
		}
		sides := map[int]int{} // by the neighbour's index
		for _, bus := range ports {
			if far, tied := across[bus]; tied && s.owner(bus) == j {
				bus = far
			}
			if _, seen := sides[s.owner(bus)]; !seen {
				sides[s.owner(bus)] = len(sides) % MaxSides
			}
			s.sidings[j].sideOf = append(s.sidings[j].sideOf, sides[s.owner(bus)])
		}
		s.sidings[j].count = min(len(sides), MaxSides)
	}
}

// outOf adds up, for each side, the sizes of an inflow. That is by port, and may be nil.
func (d *siding) outOf(inflow []float64) []float64 {
	out := make([]float64, d.count)
	for port, mw := range inflow {
		out[d.sideOf[port]] += math.Abs(mw)
	}
	return out
}

// sidesOf rounds up what comes out at each, as a share of some strength. Every processor gives the same.
func sidesOf(out []float64, strength float64) Sides {
	sides := make(Sides, len(out))
	for side, mw := range out {
		steps := float64(wholeSide * (mw / strength))
		if !(steps < math.MaxUint8) {
			return nil
		}
		sides[side] = byte(steps) + 1
	}
	return sides
}

// sidesOfLines has those of each of the patch's branches. A tie is short enough as it is, and has none.
func (p *Patch) sidesOfLines() []Sides {
	all, d := make([]Sides, len(p.branches)), &p.skeleton.sidings[p.regionIndex]
	if d.count == 0 {
		return all
	}
	dense.InRuns(len(p.sheet), len(d.sideOf), func(from, to int) {
		for i := from; i < to; i++ {
			out, total := make([]float64, d.count), 0.0
			for _, t := range p.sheet[i].Terms {
				out[d.sideOf[t.Bus]] += math.Abs(t.MWPerRad)
				total += math.Abs(t.MWPerRad)
			}
			all[i] = sidesOf(out, total/2)
		}
	})
	return all
}

// findSides sets those of each part of a contingency that has a grade. As with the reach, each part may use only its share of a line's room.
func (c *filed) findSides() {
	if c.grade == unbounded || c.kind == splitsKnot {
		return
	}
	for part := range c.parts {
		d := &c.skeleton.sidings[c.parts[part].Index]
		if d.count == 0 {
			continue
		}
		out := make([]float64, d.count)
		for _, e := range c.events {
			_, roundingMW := e.sentFrom(part)
			for side, mw := range d.outOf(e.inflows[part]) {
				out[side] = max(out[side], mw+roundingMW)
			}
		}
		if c.sides == nil {
			c.sides = map[int]Sides{}
		}
		c.sides[c.parts[part].Index] = sidesOf(out, exactBoundMW(c.grade)/float64(len(c.parts)))
	}
}

// exactBoundMW is a little under boundMW. It takes no powers, so every processor gives the same.
func exactBoundMW(g Grade) float64 {
	steps := [gradesPerDoubling]float64{1, 1.0905, 1.1892, 1.2968, 1.4142, 1.5422, 1.6817, 1.8340}
	const doublingsBelow = 3 // so that no grade is below 0
	above := int(g) - gradeOfOneMW + doublingsBelow*gradesPerDoubling
	return math.Ldexp(steps[above%gradesPerDoubling], above/gradesPerDoubling-doublingsBelow)
}

// strays takes a branch's shares at the ports. It returns a level, and how far from that they are at each side.
// Any level gives a true bound. The median of a few gives a tight one, since most ports are far from the branch.
func (d *siding) strays(shares []float64) (level float64, strays []float64) {
	var few [15]float64
	for i := range few {
		few[i] = shares[i*len(shares)/len(few)]
	}
	slices.Sort(few[:])
	level, strays = few[len(few)/2], make([]float64, d.count)
	for port, share := range shares {
		strays[d.sideOf[port]] = max(strays[d.sideOf[port]], math.Abs(share-level))
	}
	return level, strays
}

// reach is what stands for a branch's, against an entry with these sides.
func (s Sides) reach(strays []float64) (reach float64) {
	for side, steps := range s {
		reach += float64(steps) * strays[side]
	}
	return reach/wholeSide + 2*noFactor
}
