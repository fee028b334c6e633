package contingency

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// No party keeps the inverse of the skeleton. Any one entry of it is the product of two trails: see sparse/trail.go.

// trail returns a branch's, along the paths of its region's ports. It uses the memory of scratch.
func (s *Skeleton) trail(b *branch, scratch []float64) []float64 {
	if b.stiffTerms {
		return s.stiffTrail(b, scratch)
	}
	trails := s.trails[b.regionIndex]()
	if buses := len(s.regions[b.regionIndex].Buses); !b.tie && 3*len(b.terms) > buses {
		weights := make([]float64, 0, 64)
		weights = append(weights, make([]float64, buses)...)
		for _, t := range b.terms {
			at := s.port(b.regionIndex, t.Bus)
			if at >= len(weights) { // as for a member that has a lift
				weights = append(weights, make([]float64, at+1-len(weights))...)
			}
			weights[at] += t.MWPerRad
		}
		return trails.Sum(scratch, weights)
	}
	sum := trails.Sum(scratch, nil)
	for _, t := range b.terms {
		dense.AddScaled(sum, t.MWPerRad, trails.Of[s.port(b.regionIndex, t.Bus)])
	}
	return sum
}

func (s *Skeleton) port(regionIndex, bus int) int {
	if bus >= s.start[regionIndex] && bus < s.start[regionIndex+1] {
		return bus - s.start[regionIndex]
	}
	return slices.Index(s.ports[regionIndex], bus)
}

// through is l's flow when 1 MW is sent between k's ends. Every party gets the same bits.
func (s *Skeleton) through(l, k *branch) float64 {
	if k.opening != nil {
		return k.sends(l, nil)
	}
	if len(l.terms) == 0 || len(k.terms) == 0 {
		return 0
	}
	if l.shares != nil && l != k { // a gain must have the bits that a patch gives it
		return k.sends(l, l.shares())
	}
	return s.byTrails(l, k)
}

func (s *Skeleton) byTrails(l, k *branch) float64 {
	here, there := s.trails[l.regionIndex](), s.trails[k.regionIndex]()
	ofLine, giveLine := s.borrow()
	defer giveLine()
	ofOutage, giveOutage := s.borrow()
	defer giveOutage()
	return sparse.Product(s.signedTrail(l, ofLine), s.trail(k, ofOutage), here.Shared(there, nil)) / k.mwPerRad
}

// through is the skeleton's. A replica asks for the same pairs many times in a round, so its patches remember them.
func (p *Patch) through(l, k *branch) float64 {
	if p.known == nil || len(l.terms) == 0 || len(k.terms) == 0 {
		return p.skeleton.through(l, k)
	}
	if mw, known := p.known.Load([2]*branch{l, k}); known {
		return mw.(float64)
	}
	mw := p.skeleton.through(l, k)
	p.known.Store([2]*branch{l, k}, mw)
	return mw
}

// setAtPorts copies a list by the ports of the region at an index into one by bus.
func (s *Skeleton) setAtPorts(byBus []float64, regionIndex int, byPort []float64) {
	for k, bus := range s.ports[regionIndex] {
		byBus[bus] = byPort[k]
	}
}

func (s *Skeleton) signedTrail(line *branch, scratch []float64) []float64 {
	return s.trails[line.regionIndex]().Sign(s.trail(line, scratch))
}

// sharesAt returns a line's at the ports of the region at an index.
func (s *Skeleton) sharesAt(line *branch, regionIndex int) []float64 {
	scratch, giveBack := s.borrow()
	defer giveBack()
	byPort := make([]float64, len(s.ports[regionIndex]))
	s.measureShares(byPort, line, s.signedTrail(line, scratch), regionIndex)
	return byPort
}

// measureShares sets a line's at the ports of the region at an index. It takes the line's signed trail.
func (s *Skeleton) measureShares(byPort []float64, line *branch, trail []float64, regionIndex int) {
	there := s.trails[regionIndex]()
	sparse.Products(byPort, trail, there.Of, s.trails[line.regionIndex]().Shared(there, nil))
}
