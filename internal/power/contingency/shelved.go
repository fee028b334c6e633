package contingency

import "weak"

// A Shelved patch is an absent region's, as its auditors keep it from one dispatch to the next. It has the survey of the region's
// own outages, which takes seconds for 15,000 buses. It lacks the skeleton's columns, which are most of a patch and little of the work.
type Shelved struct {
	patch    *Patch
	surveyed int // groups of outages
	// The audit for which a patch was measured mostly follows at once, and then finds the columns still in memory.
	columns weak.Pointer[columns]
}

// Shelve takes over an auditor's patch.
func (p *Patch) Shelve() *Shelved {
	if p.held != nil {
		p.survey = p.surveyOf(span{})
	}
	s := &Shelved{patch: p, columns: weak.Make(p.x)}
	p.x = nil
	return s
}

// Survey measures as many more of the region's own outages as a budget pays for, and reports whether none is left.
func (s *Shelved) Survey(budget *Budget) (over bool) {
	p := s.patch
	if p.held == nil {
		return true
	}
	groups := p.held.layout().groups
	if s.surveyed == len(groups) {
		return true
	}
	terms := 0
	for _, l := range p.sheet {
		terms += len(l.Terms)
	}
	next, products := span{s.surveyed, s.surveyed}, 0
	for ; next.to < len(groups) && products < int(*budget)*productsPerSolve; next.to++ {
		products += p.held.products(groups[next.to], terms)
	}
	p.surveyOf(next).measured()
	budget.Spend(products)
	s.surveyed = next.to
	return s.surveyed == len(groups)
}

// Patch returns a copy for one audit. Several may be in use at once.
func (s *Shelved) Patch() *Patch {
	p := *s.patch
	p.x = s.columns.Value()
	if p.x == nil {
		p.x = p.skeleton.ownColumns(p.regionIndex)
	}
	return &p
}
