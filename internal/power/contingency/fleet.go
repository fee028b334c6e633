package contingency

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// The fleet's power flow is that in which every unit puts in its capacity, and the grounded bus of each island takes it all out.
// Capacities change in every interval, so to show each region all of them would grow with the square of the pool. The replicas
// solve it instead, and the dispatch commits to its angles. Each region sees that its own boundary buses balance at those.

// A Fleet is a docket's account of that power flow. The dispatch commits to all of it but Shown.
type Fleet struct {
	Without   int       // 0, or the number of a named contingency whose units put in nothing: see remnant.go
	IslandsMW []float64 // the capacity of each piece of the skeleton
	Root      merkle.Hash
	Shown     []FleetAngles // of the region and its neighbours
}

// FleetAngles are those at the boundary of the region at an index. They always have fine parts, so that
// checkFleet need allow nothing for their size: a weak tie can make that as large as it likes.
type FleetAngles struct {
	Index        int
	Coarse, Fine []float64
	Path         []merkle.Hash
}

// A fleet is what a replica has worked out of that power flow, or a region has been shown.
type fleet struct {
	without   int
	islandsMW []float64
	angles    map[int]sparse.Vector // by region
}

// solveFleet takes each region's capacities, as they come out at its boundary.
func (s *Skeleton) solveFleet(capacitiesMW func(regionIndex int) []float64) *Fleet {
	x, f := sparse.NewVector(make([]float64, s.buses()), true), &Fleet{IslandsMW: make([]float64, len(s.factor.Kept))}
	for i := range s.regions {
		copy(x.Coarse[s.start[i]:s.start[i+1]], capacitiesMW(i))
	}
	for bus, mw := range x.Coarse {
		f.IslandsMW[s.piece[bus]] += mw
	}
	x.Solve(s.factor, sparse.Vector{})
	var leaves []merkle.Hash
	for i := range s.regions {
		own := FleetAngles{Index: i, Coarse: x.Coarse[s.start[i]:s.start[i+1]], Fine: x.Fine[s.start[i]:s.start[i+1]]}
		f.Shown, leaves = append(f.Shown, own), append(leaves, own.leaf())
	}
	tree := merkle.New(leaves)
	f.Root = tree.Root()
	for i := range f.Shown {
		f.Shown[i].Path = tree.Path(i)
	}
	return f
}

func (a *FleetAngles) leaf() merkle.Hash { return merkle.Leaf(wire.Encode(a)) }

// wide reports whether each fine part has only the digits that its coarse part has no room for.
func (a *FleetAngles) wide() bool {
	return slices.EqualFunc(a.Coarse, a.Fine, func(coarse, fine float64) bool { return coarse+fine == coarse })
}

// excerpt takes from a whole one, which may be nil, what a patch's region needs.
func (f *Fleet) excerpt(to *Patch) *Fleet {
	if f == nil {
		return nil
	}
	some, last := &Fleet{Without: f.Without, IslandsMW: f.IslandsMW, Root: f.Root}, -1
	for _, bus := range to.skeleton.reached(to.regionIndex) {
		if j := to.skeleton.owner(bus); j != last {
			some.Shown, last = append(some.Shown, f.Shown[j]), j
		}
	}
	return some
}

// fleetOf takes one that is nil, or else shows only regions of the skeleton.
func (s *Skeleton) fleetOf(f *Fleet) *fleet {
	if f == nil {
		return nil
	}
	angles := map[int]sparse.Vector{}
	for _, a := range f.Shown {
		angles[s.regions[a.Index].Region] = sparse.Vector{Coarse: a.Coarse, Fine: a.Fine}
	}
	return &fleet{f.Without, f.IslandsMW, angles}
}

// withAngles lends a fleet's, by the skeleton's buses, at all that drive a patch's branches.
func (f *fleet) withAngles(p *Patch, use func(angles sparse.Vector)) error {
	coarse, giveCoarse := p.skeleton.borrow()
	defer giveCoarse()
	fine, giveFine := p.skeleton.borrow()
	defer giveFine()
	angles := sparse.Vector{Coarse: coarse, Fine: fine}
	err := p.setAngles(angles, func(region int) sparse.Vector { return f.angles[region] })
	if err == nil {
		use(angles)
	}
	return err
}

// fleetMW is U, by target. The fleet must be a replica's own, or have passed checkFleet.
func (x *exposure) fleetMW(f *fleet) []float64 {
	if x.fleet == f {
		return x.fleetFlowsMW
	}
	for at := len(x.islands); at < len(x.targets); at++ {
		x.islands = append(x.islands, x.islandOf(at))
	}
	_ = f.withAngles(x.Patch, func(angles sparse.Vector) {
		drivenMW := func(l *branch) float64 { return FlowAt(l.terms, angles) }
		x.fleet, x.fleetFlowsMW = f, x.flowsOf(x.capacitiesWithout(f.without), f.angles[x.region()].Coarse, drivenMW)
	})
	return x.fleetFlowsMW
}

// openFleet sees that a docket has a fleet just if the pool may lose a unit, and that it shows only what it commits to.
func (a *Audit) openFleet(f *Fleet) error {
	if (f != nil) != a.under.LosesGens() {
		return errors.New("the capacities that pick up a lost unit are not those of the pool")
	}
	if f == nil {
		return nil
	}
	for _, s := range f.Shown {
		if !s.wide() || !merkle.Verify(f.Root, s.leaf(), s.Index, len(a.skeleton.regions), s.Path) {
			return errors.New("the angles that the capacities cause are not shown as the dispatch has them")
		}
	}
	return nil
}

// checkFleet sees that the region's boundary buses balance in a fleet's power flow, given its capacities as they come out there.
func (p *Patch) checkFleet(f *fleet, capacitiesMW []float64) error {
	const ofFlows = 1e-9 // what rounding may leave
	s, start, own := p.skeleton, p.skeleton.start[p.regionIndex], p.skeleton.regions[p.regionIndex]
	leftMW, allowedMW := make([]float64, len(own.Buses)), make([]float64, len(own.Buses))
	copy(leftMW, capacitiesMW)
	err := f.withAngles(p, func(angles sparse.Vector) {
		for _, e := range p.edgesAtBoundary() {
			mw := e.Weight * angles.Between(e.From, e.To)
			for side, at := range [2]int{e.From - start, e.To - start} {
				if at >= 0 && at < len(leftMW) {
					leftMW[at] += float64(2*side-1) * mw
					allowedMW[at] += ofFlows * math.Abs(mw)
				}
			}
		}
	})
	if err != nil {
		return err
	}
	for at, mw := range leftMW {
		islandMW := entryOr(f.islandsMW, s.piece[start+at], math.NaN())
		if _, grounded := slices.BinarySearch(s.factor.Kept, start+at); grounded {
			mw -= islandMW
			if f.angles[own.Region].Coarse[at] != 0 { // or else all the angles could be too large for their coarse parts to give a flow
				return errors.New("the angles that the capacities cause are not measured from their island's ground")
			}
		}
		if !within(min(allowedMW[at]+ofFlows*f.scaleMW(islandMW), maxMW), mw) {
			return errors.New("the region's capacities are misstated")
		}
	}
	return nil
}

// edgesAtBoundary are those of the skeleton that end at a bus of the patch's region.
func (p *Patch) edgesAtBoundary() (edges []sparse.Edge) {
	s, start := p.skeleton, p.skeleton.start[p.regionIndex]
	for _, l := range s.regions[p.regionIndex].Links {
		if s.keeps(p.regionIndex, l) {
			edges = append(edges, sparse.Edge{From: start + l.From, To: start + l.To, Weight: l.Weight})
		}
	}
	for _, tie := range p.branches[len(p.sheet):] {
		edges = append(edges, sparse.Edge{From: tie.terms[0].Bus, To: tie.terms[1].Bus, Weight: tie.mwPerRad})
	}
	return edges
}

func (f *Fleet) codeCommitted(c *wire.Coder) {
	c.Floats(&f.IslandsMW)
	c.Fixed(f.Root[:])
}

func (f *Fleet) codeShown(c *wire.Coder) {
	const longestPath = 16 // for maxRegions
	var before []merkle.Hash
	wire.Each(c, &f.Shown, maxRegions, func(c *wire.Coder, a *FleetAngles) {
		a.Code(c)
		wire.Path(c, &a.Path, before, longestPath)
		before = a.Path
	})
}

// Code codes all but the path.
func (a *FleetAngles) Code(c *wire.Coder) {
	wire.Uint(c, &a.Index)
	c.Floats(&a.Coarse)
	c.Floats(&a.Fine)
}
