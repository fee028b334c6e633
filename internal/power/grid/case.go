// Package grid describes a power grid under the DC model: a whole MATPOWER,
// PSS/E or CGMES case, the part of it that one region's operator knows, and the inputs that
// change that part from one interval to the next.
package grid

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// A Case is the part of a case file that the DC model uses. Its generators and
// branches are in order of ID. No party of a running pool ever holds one.
type Case struct {
	BaseMVA  float64
	Buses    []CaseBus
	Gens     []Gen
	Branches []CaseBranch
	Names    Names
	// MRIDs are the lasting identifiers of its equipment, if its format has any. Each region's register gets its own.
	MRIDs Names
	// Links are ascending by ID.
	Links []CaseLink

	Leakages []Leakage

	Reserves CaseReserves
	// Transformers are those with three windings, ascending by star point.
	Transformers []ThreeWindings
	// Remarks tell the case's owner of what was read in a way that they may not expect.
	Remarks []string
	// References are the buses of type 3. They serve only for a warning.
	References []int
	// Interfaces are ascending by ID.
	Interfaces []LimitedInterface
	// Only PutOutside sets these. They are ascending by ID.
	Outside      []Outside
	OutsideLinks []OutsideLink
}

// ThreeWindings are the branches of one transformer, which a fault takes out together.
type ThreeWindings struct {
	Name     string
	Star     int   // the bus at which they meet, which has nothing else
	Branches []int // ascending; each runs to the Star
}

// A CaseBus is a row of mpc.bus.
type CaseBus struct {
	Bus
	Area     int
	Isolated bool // type 4: it takes no part, nor does anything that touches it
	// Beside is set for a bus that the file does not list: the star point of a three-winding
	// transformer, or a part that switches split off. It is a listed bus, whose region it shares.
	Beside int
	// Coupled says that it is such a part only because a closed switch has a rating.
	Coupled bool
}

// FirstAddedBus is the lowest number of a bus that a RAW file does not list. Its operator does not choose that number.
const FirstAddedBus = 1_000_000_000

// RegionBlock is how many numbers of each kind a region has, in a format that numbers equipment by hashes of its mRIDs.
const RegionBlock = 1_000_000

// NextInBlock is the number so many steps after another, going round within its block.
func NextInBlock(id, steps int) int { return id - id%RegionBlock + (id+steps)%RegionBlock }

// SplitBusName is the format of the name of a part that open switches split off: its bus, and its lowest node.
const SplitBusName = "%d/%d"

// A CaseBranch is a row of mpc.branch.
type CaseBranch struct {
	ID, From, To int
	InService    bool
	ReactancePU  float64
	ResistancePU float64 // it counts only for losses, and not at all if it is negative
	Tap          float64 // 0 means 1
	ShiftDeg     float64
	LimitMW      float64 // 0 means no limit
	EmergencyMW  float64 // RATE_C; 0 means no limit
	// AngleMinDeg and AngleMaxDeg bound the angle at From less that at To, unless
	// both are 0. See angle_limit.go.
	AngleMinDeg, AngleMaxDeg float64
}

func (b CaseBranch) number() int { return b.ID }

// Branch returns the branch with an ID, or nil.
func (c *Case) Branch(id int) *CaseBranch { return find(c.Branches, id) }

// Interface returns the interface with an ID, or nil.
func (c *Case) Interface(id int) *LimitedInterface { return find(c.Interfaces, id) }

// HasAngleLimit reports whether the case bounds the angle across b.
func (b CaseBranch) HasAngleLimit() bool { return b.AngleMinDeg != 0 || b.AngleMaxDeg != 0 }

// BreakerMWPerRad is the susceptance of a branch with no reactance, such as a
// closed breaker, and the most that any branch has. It is 1e-16 p.u. on a base
// of 100 MVA, which moves no published digit. Being finite, it divides a flow
// among breakers in a loop as equal, vanishing reactances do.
const BreakerMWPerRad = 1e18

// Branch restates b in MW and radians.
func (b CaseBranch) Branch(baseMVA float64) Branch {
	out := Branch{ID: b.ID, From: b.From, To: b.To, InService: b.InService, MWPerRad: BreakerMWPerRad,
		LimitMW: b.LimitMW, EmergencyMW: b.EmergencyMW, Resistance: max(b.ResistancePU, 0) / baseMVA}
	if x := b.ReactancePU * cmp.Or(b.Tap, 1); math.Abs(x) > baseMVA/BreakerMWPerRad {
		out.MWPerRad = min(max(baseMVA/x, -BreakerMWPerRad), BreakerMWPerRad)
	}
	if b.ShiftDeg != 0 {
		out.ShiftMW = -out.MWPerRad * (b.ShiftDeg * (math.Pi / 180))
	}
	out.AngleLimitMW, _ = b.angleLimit(out)
	return out
}

// Split deals the case out to regions, sorted by ID. regionOf maps the number
// of every bus that is not isolated to its region.
func (c *Case) Split(regionOf map[int]int) []*Region {
	regions := map[int]*Region{}
	owner := make(map[int]*Region, len(c.Buses))
	for _, b := range c.Buses {
		if b.Isolated {
			continue
		}
		id := regionOf[b.ID]
		if regions[id] == nil {
			regions[id] = &Region{ID: id}
		}
		owner[b.ID] = regions[id]
		regions[id].Buses = append(regions[id].Buses, b.Bus)
	}
	for _, g := range c.Gens {
		if r := owner[g.Bus]; r != nil {
			r.Gens = append(r.Gens, g)
		}
	}
	for _, row := range c.Branches {
		b, from, to := row.Branch(c.BaseMVA), owner[row.From], owner[row.To]
		switch {
		case from == nil || to == nil:
		case from == to:
			from.Lines = append(from.Lines, b)
		default:
			from.Ties = append(from.Ties, Tie{b, to.ID})
			to.Ties = append(to.Ties, Tie{b, from.ID})
		}
	}
	c.dealLinks(owner)
	c.dealLeakages(owner)
	for _, r := range regions {
		slices.SortFunc(r.Buses, func(a, b Bus) int { return a.ID - b.ID })
		r.Names = c.Names.namesFor(r)
		c.dealMRIDs(r)
		c.dealOutside(r)
	}
	sorted := slices.SortedFunc(maps.Values(regions), func(a, b *Region) int { return a.ID - b.ID })
	c.dealInterfaces(sorted)
	c.dealReserves(sorted)
	return sorted
}

func (c *Case) dealMRIDs(r *Region) {
	own := c.MRIDs.namesFor(r)
	for _, k := range Kinds {
		for _, n := range *own.Of(k) {
			*r.Register.Of(k) = append(*r.Register.Of(k), Entry{ID: n.ID, MRID: n.Name})
		}
	}
}
