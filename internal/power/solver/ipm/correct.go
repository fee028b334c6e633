package ipm

import "tieline.dev/tieline/internal/power/sparse"

// Each step measures afresh what the equations lack. So a caller whose true equations differ very slightly
// from the problem's can put that difference in between steps, and the method then ends at the true optimum.

// Correct adds to a bus's injection, and to the pull on its price, which is minus its row of L λ + Σ z a.
func (p *Problem) Correct(bus int, mw, pull sparse.Wide) {
	for ; bus >= 0; bus = p.parent[bus] {
		load := &p.nodes[bus].load
		load[price], load[angle] = load[price].Plus(mw), load[angle].Minus(pull)
	}
}

// Tighten lowers a limit's bound.
func (p *Problem) Tighten(at Response, mw sparse.Wide) {
	r := &p.signals[at.signal].responses[at.position]
	bound := exactly(r.threshold).Plus(exactly(r.fineThreshold)).Minus(mw)
	r.threshold, r.fineThreshold = bound.Coarse, bound.Fine
}

// Reached is a limit's shadow price as the equations have it, which is never at a bound. It is zero until the limit's first step.
func (p *Problem) Reached(at Response) sparse.Wide {
	r := p.signals[at.signal].responses[at.position]
	if r.place == (place{}) {
		return wide{}
	}
	r.listen(wide{})
	return r.value
}
