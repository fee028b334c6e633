package barrier

import (
	"maps"
	"math"
	"slices"
)

// Progress follows the reports of one interval. It paces the rounds as the
// product does, and applies the part of the stopping rule that needs sums.
type Progress struct {
	regions map[int]*trail
	issued  uint64
	checks  map[uint64]map[int]*Check // by round and region
}

type trail struct {
	newest uint64
	report *Report
	fresh  bool // no update has used that report yet
}

// NewProgress starts to follow the given regions.
func NewProgress(regions []int) *Progress {
	p := &Progress{regions: map[int]*trail{}, checks: map[uint64]map[int]*Check{}}
	for _, region := range regions {
		p.regions[region] = &trail{}
	}
	return p
}

// Issued notes that an update went out, and which report of each region it used.
func (p *Progress) Issued(round uint64, basedOn map[int]uint64) {
	p.issued = max(p.issued, round)
	for region, t := range p.regions {
		t.fresh = t.fresh && basedOn[region] != t.newest
	}
	maps.DeleteFunc(p.checks, func(old uint64, _ map[int]*Check) bool { return old+keptRounds < round })
}

// Heard notes a region's answer to a round, in any order.
func (p *Progress) Heard(region int, round uint64, r *Report) {
	t := p.regions[region]
	if t == nil {
		return
	}
	if round == 0 || round > t.newest {
		*t = trail{round, r, true}
	}
	if r.Settled() {
		if p.checks[round] == nil {
			p.checks[round] = map[int]*Check{}
		}
		p.checks[round][region] = r.Check
	}
}

// Converged returns the newest round that ok accepts and that meets the rule.
func (p *Progress) Converged(ok func(round uint64) bool) (round uint64, found bool) {
	for _, round := range slices.Backward(slices.Sorted(maps.Keys(p.checks))) {
		if len(p.checks[round]) == len(p.regions) && optimal(p.checks[round]) && (ok == nil || ok(round)) {
			return round, true
		}
	}
	return 0, false
}

func optimal(checks map[int]*Check) bool {
	var sum Check
	border := map[int]Imbalance{}
	for _, region := range slices.Sorted(maps.Keys(checks)) {
		c := checks[region]
		sum.GapPerH, sum.CostPerH, sum.ClippedMW = sum.GapPerH+c.GapPerH, sum.CostPerH+c.CostPerH, sum.ClippedMW+c.ClippedMW
		for _, b := range c.Border {
			old := border[b.Bus]
			border[b.Bus] = Imbalance{b.Bus, old.MW + b.MW, old.Strain + b.Strain, old.Stiffness + b.Stiffness}
		}
	}
	for _, b := range border {
		if math.Abs(b.MW) > settledBorder || math.Abs(b.Strain) > settledStrain*b.Stiffness {
			return false
		}
	}
	return sum.ClippedMW <= settledBorder && sum.GapPerH <= settledGap*max(1, math.Abs(sum.CostPerH))
}

// Worthwhile reports whether another update now would carry new information.
func (p *Progress) Worthwhile() bool {
	behind, news := false, false
	for _, t := range p.regions {
		if t.report == nil || t.newest+maxLead <= p.issued {
			return false
		}
		behind, news = behind || t.newest < p.issued, news || t.fresh && !t.report.Settled()
	}
	return !behind || news
}

// Residuals combines every region's newest residuals, for display.
func (p *Progress) Residuals() (all Residuals) {
	for _, t := range p.regions {
		if t.report != nil && t.report.Residuals != nil {
			r := t.report.Residuals
			all.MismatchMW, all.Price, all.OverloadMW = max(all.MismatchMW, r.MismatchMW), max(all.Price, r.Price), max(all.OverloadMW, r.OverloadMW)
		}
	}
	return all
}
