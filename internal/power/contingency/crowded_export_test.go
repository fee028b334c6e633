package contingency

import "slices"

// Crowd has a new skeleton surveyed as one of thousands of regions is.
func (s *Skeleton) Crowd() { s.crowded = true }

// Reaches has those of the branches that can be moved, and the same from a plain solve for each.
func (p *Patch) Reaches() (kept, solved []float32) {
	for i := range p.branches {
		if b := &p.branches[i]; !b.unmoved() {
			shares := p.skeleton.along(&branch{terms: b.terms, mwPerRad: 1})
			if b.stiffTerms {
				shares = b.shares()
			}
			kept, solved = append(kept, p.reach[i]...), append(solved, p.skeleton.reachOf(shares)...)
		}
	}
	return kept, solved
}

// SolvesOnWhole counts the branches whose reach a patch has worked out.
func (p *Patch) SolvesOnWhole() (count int) {
	for _, reach := range p.reach {
		count += min(len(reach), 1)
	}
	return count
}

// Harmful marks the regions whose outages of some grade a patch fears, if all its branches have so much room and it is told of some top grade.
func (p *Patch) Harmful(roomMW float64, g, top Grade) (harmful []bool) {
	v := &View{Note: Note{RatesMW: slices.Repeat([]float64{roomMW}, len(p.sheet))}, TieRateMW: func(int) float64 { return roomMW }}
	for _, fear := range p.fears(v, make([]carried, len(p.branches)), giveOf(func(int) float64 { return 0 }), signedMargin, top) {
		harmful = append(harmful, !harmless(g, fear.fear))
	}
	return harmful
}

// Top is the grade that an agent's fears must allow for.
func (b *Brief) Top() Grade { return b.top() }
