package contingency

import (
	"cmp"
	"math"
	"slices"
)

// This file decides which entries of a list with sides may be folded for one reader: see sides.go.

// mostPerils is how many of its branches a reader weighs against the sides of one list. The reach alone must clear the others.
// So no brief can make it find the shares of all.
const mostPerils = 128

// foldingMargin is what a replica allows beyond an agent, whose shares are rounded in another way.
const foldingMargin = 1.02

// A peril is a branch that the reach, or the lever, may not clear of a list's strongest entry.
type peril struct {
	index        int // of the branch
	fear         float64
	upMW, downMW float64 // its rooms
	fleetShare   float64
}

// A dread is what a region fears of one list.
type dread struct {
	fear   float64 // 1 over the greatest strength that cannot overload any of its branches
	others float64 // the same, for those that are not among the perils
	perils []peril // only if the list has sides
}

// boundless is the dread of a list that must be shown whole.
var boundless = dread{fear: math.Inf(1), others: math.Inf(1)}

// weighsSidesOf reports whether the patch may be sent folded entries of the region at an index.
func (p *Patch) weighsSidesOf(regionIndex int) bool {
	return regionIndex != p.regionIndex && p.skeleton.sidings[regionIndex].count > 0
}

// addOther takes the fear of a branch that is not to be weighed against any sides.
func (d *dread) addOther(fear float64) {
	if !(fear <= d.others) {
		d.fear, d.others = max(d.fear, fear), fear
	}
}

func (d *dread) addPeril(p peril) {
	if p.fear <= d.others {
		return
	}
	d.fear, d.perils = max(d.fear, p.fear), append(d.perils, p)
	if len(d.perils) == 2*mostPerils {
		d.keepWorst()
	}
}

// keepWorst puts the worst perils first, and counts all that are too many among the others.
func (d *dread) keepWorst() {
	slices.SortFunc(d.perils, func(a, b peril) int { return cmp.Or(cmp.Compare(b.fear, a.fear), a.index-b.index) })
	if len(d.perils) > mostPerils {
		d.others, d.perils = max(d.others, d.perils[mostPerils].fear), d.perils[:mostPerils]
	}
}

func (d *dread) join(other dread) {
	d.addOther(other.others)
	for _, p := range other.perils {
		d.addPeril(p)
	}
}

// A sifter weighs the entries of one list against a patch's perils.
type sifter struct {
	dread       // with the worst perils first
	patch       *Patch
	regionIndex int
	kind        kind
	margin      float64

	// These are by peril, for as many as have been needed.
	levels []float64
	strays [][]float64
}

// sifter takes what the patch fears of the list of some kind that the region at an index has.
func (p *Patch) sifter(d dread, regionIndex int, k kind, margin float64) *sifter {
	d.perils = slices.Clone(d.perils)
	d.keepWorst()
	return &sifter{dread: d, patch: p, regionIndex: regionIndex, kind: k, margin: margin}
}

// clears reports whether an entry can overload none of the patch's branches. Its sides may be a liar's.
func (s *sifter) clears(g Grade, sides Sides) bool {
	if len(sides) != s.patch.skeleton.sidings[s.regionIndex].count || !ruledOut(g, s.others) {
		return false
	}
	for at, p := range s.perils {
		if harmless(g, p.fear) {
			break
		}
		if at == len(s.strays) {
			s.measure(p)
		}
		up := sides.reach(s.strays[at])
		down := up
		if s.kind >= producers {
			up, down = lever{reach: up, level: s.levels[at], share: p.fleetShare}.swings(s.kind, levelDoubt(s.margin))
		}
		if !(s.margin*boundMW(g)*math.Max(up/p.upMW, down/p.downMW) <= 1) {
			return false
		}
	}
	return true
}

func (s *sifter) measure(p peril) {
	skeleton := s.patch.skeleton
	shares, giveBack := skeleton.borrow()
	defer giveBack()
	s.patch.fill(shares, p.index, s.regionIndex, false)
	byPort := make([]float64, 0, len(skeleton.ports[s.regionIndex]))
	for _, bus := range skeleton.ports[s.regionIndex] {
		byPort = append(byPort, shares[bus])
	}
	level, strays := skeleton.sidings[s.regionIndex].strays(byPort)
	s.levels, s.strays = append(s.levels, level), append(s.strays, strays)
}

// clearsFolded reports whether every outage that an excerpt folds is harmless.
func (p *Patch) clearsFolded(e Excerpt, d dread) bool {
	s := p.sifter(d, e.Index, branchesOnly, signedMargin)
	return !slices.ContainsFunc(e.Outages, func(o Outage) bool { return o.Folded && !s.clears(o.Grade, o.Sides) })
}
