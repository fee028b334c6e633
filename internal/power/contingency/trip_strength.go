package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// This file measures what a trip sends out into the skeleton.

// tieFactor is the largest on any tie, or 0 if that is known to be ordinary. It is large if the trip leaves a capacitor nearly cancelling a loop.
func (t *trip) tieFactor(longestTie float64) (largest float64) {
	const usualStrength = 30 // a transformer's is under 10, and it takes a solve for each branch to look at the ties
	s, strength := t.skeleton, 0.0
	for j := range t.opened {
		strength += float64(t.opened[j].branch.leaving() * dense.Largest(t.gains[j]))
	}
	if !s.capacitors && !within(maxMW, strength) {
		return math.Inf(1)
	}
	lifted := t.liftedTies()
	for i := 0; s.capacitors && i < len(lifted); i++ {
		largest = max(largest, dense.Largest(t.factorsFrom(t.carriedBy(lifted[i]), nil)))
	}
	if !s.capacitors || t.wide == nil && (strength <= usualStrength || t.netStrength() <= usualStrength) {
		return largest
	}
	if t.wide == nil && !math.IsInf(longestTie, 1) && within(MostFactor/2, t.length()*longestTie) {
		return largest
	}
	var angles [][]float64
	for j := range t.opened {
		angles = append(angles, s.along(&t.opened[j].branch))
	}
	var shares, factors []float64
	for _, ties := range s.ties {
		for i := range ties {
			switch tie := &ties[i]; {
			case t.opens(tie.id), slices.Contains(lifted, tie):
				continue
			case t.wide != nil:
				factors = t.wide.factorsFrom(t.widelyCarriedBy(tie))
			case tie.stiffTerms:
				factors = t.factorsFrom(t.carriedBy(tie), factors[:0])
			default:
				shares = shares[:0]
				for _, each := range angles {
					shares = append(shares, flowOf(tie.terms, each))
				}
				factors = t.factorsFrom(shares, factors[:0])
			}
			for _, factor := range factors {
				largest = max(largest, math.Abs(factor))
			}
		}
	}
	return largest
}

// inflowsOf returns each part's, if one of the branches that open carries 1 MW.
func (t *trip) inflowsOf(k int, each func(regionIndex int, inflow []float64)) {
	sentMW := make([]float64, len(t.members))
	for j := range t.opened {
		sentMW[j] = t.gains[j][k]
	}
	for i := range t.opened {
		l := &t.opened[i]
		if !slices.ContainsFunc(t.opened[:i], func(other lost) bool { return other.part == l.part }) {
			each(l.branch.regionIndex, t.inflow(sentMW, l.part))
		}
	}
}

// netStrength is how many MW the trip moves among the skeleton's buses, if each branch that opens carries 1 MW.
// Branches that meet at a bus have large gains, but most of what those send cancels.
func (t *trip) netStrength() (mw float64) {
	for k := range t.opened {
		byBus := map[int]float64{}
		var buses []int
		t.inflowsOf(k, func(j int, inflow []float64) {
			if t.isInOnePart() {
				mw += transferMW(inflow)
				return
			}
			for port, more := range inflow {
				bus := t.skeleton.ports[j][port]
				byBus[bus], buses = byBus[bus]+more, append(buses, bus)
			}
		})
		for _, bus := range buses {
			mw, byBus[bus] = mw+math.Abs(byBus[bus])/2, 0
		}
	}
	return mw
}

func (t *trip) isInOnePart() bool {
	return !slices.ContainsFunc(t.opened, func(k lost) bool { return k.part != t.opened[0].part })
}

// length bounds that of the trail of the trip's inflow, if one of the branches that open carries 1 MW.
// No branch's factor is more than that times the length of its own trail, but for the lifts.
func (t *trip) length() (longest float64) {
	var trail []float64
	for k := range t.opened {
		length := 0.0
		t.inflowsOf(k, func(j int, inflow []float64) {
			trail = t.skeleton.trails[j]().Sum(trail, inflow)
			length += math.Sqrt(dense.Dot(trail, trail))
		})
		longest = max(longest, length)
	}
	return longest
}

// inflow is what comes out at the ports of one part's region, when so much is sent along each of the members or put in at a lead.
// It is nil if none of that part's members has terms.
func (t *trip) inflow(sentMW []float64, part int) (byPort []float64) {
	s := t.skeleton
	for i := range t.members {
		k := &t.members[i].branch
		if t.members[i].part != part || len(k.terms) == 0 {
			continue
		}
		if byPort == nil {
			byPort = make([]float64, len(s.ports[k.regionIndex]))
		}
		perTerm, first, end := sentMW[i]/k.mwPerRad, s.start[k.regionIndex], s.start[k.regionIndex+1]
		for _, term := range k.terms {
			port := term.Bus - first
			if port < 0 || term.Bus >= end {
				port = s.port(k.regionIndex, term.Bus)
			}
			byPort[port] += float64(perTerm * term.MWPerRad)
		}
	}
	return byPort
}

// transferMW is how much an inflow moves from some buses to others, if it adds up to nothing.
func transferMW(inflow []float64) (mw float64) {
	for _, more := range inflow {
		mw += math.Abs(more)
	}
	return mw / 2
}
