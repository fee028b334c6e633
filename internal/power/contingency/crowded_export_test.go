package contingency

// Crowd has a new skeleton surveyed as one of thousands of regions is.
func (s *Skeleton) Crowd() { s.crowded = true }

// Reaches has those of the branches that can be moved, and the same from a plain solve for each.
func (p *Patch) Reaches() (kept, solved []float32) {
	for i := range p.branches {
		if b := &p.branches[i]; !b.unmoved() {
			shares := b.shares
			if shares == nil {
				shares = p.skeleton.along(&branch{terms: b.terms, mwPerRad: 1})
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
