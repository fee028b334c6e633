package coordinator

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/model"
)

// Progress follows the reports of one interval, for one set of regions that
// are present. It says when to stop, and when another update is worth sending.
type Progress struct {
	regions map[int]*trail
	issued  uint64 // the newest round whose update went out
}

// A trail is what has been heard from one region.
type trail struct {
	newest    uint64
	opened    uint64        // the round in which its opening report came
	report    *model.Report // of that round
	fresh     bool          // no update has used that report yet
	converged []uint64      // the latest rounds that it converged in, ascending
}

// NewProgress starts to follow the given regions.
func NewProgress(regions []int) *Progress {
	p := &Progress{regions: make(map[int]*trail, len(regions))}
	for _, region := range regions {
		p.regions[region] = &trail{}
	}
	return p
}

// Issued notes that an update went out, and which report of each region it used.
func (p *Progress) Issued(round uint64, basedOn map[int]uint64) {
	p.issued = max(p.issued, round)
	for region, t := range p.regions {
		if used, ok := basedOn[region]; ok && used == t.newest {
			t.fresh = false
		}
	}
}

// Heard notes a region's answer to a round, in any order. Round 0 is its
// opening report; heard again, it means that the region has started afresh.
func (p *Progress) Heard(region int, round uint64, r *model.Report) {
	t := p.regions[region]
	if t == nil {
		return
	}
	if round == 0 {
		t.converged, t.opened = nil, p.issued
	}
	if round == 0 || round > t.newest {
		t.newest, t.report, t.fresh = round, r, true
	}
	if at, found := slices.BinarySearch(t.converged, round); round > 0 && r.Converged() && !found {
		t.converged = slices.Insert(t.converged, at, round)
		t.converged = t.converged[max(0, len(t.converged)-trackedRounds):]
	}
}

// Converged returns the newest round, of those that ok accepts, in which every
// region converged. A nil ok accepts all.
func (p *Progress) Converged(ok func(round uint64) bool) (round uint64, found bool) {
	var fewest *trail
	for _, t := range p.regions {
		if len(t.converged) == 0 {
			return 0, false
		}
		if fewest == nil || len(t.converged) < len(fewest.converged) {
			fewest = t
		}
	}
	if fewest == nil {
		return 0, false
	}
	for _, round := range slices.Backward(fewest.converged) {
		if p.allConverged(round) && (ok == nil || ok(round)) {
			return round, true
		}
	}
	return 0, false
}

func (p *Progress) allConverged(round uint64) bool {
	for _, t := range p.regions {
		if _, found := slices.BinarySearch(t.converged, round); !found {
			return false
		}
	}
	return true
}

// Worthwhile reports whether another update now would carry new information.
// It is always true once every region has answered the newest update.
func (p *Progress) Worthwhile() bool {
	behind, news, probing := false, false, false
	for _, t := range p.regions {
		if t.report == nil || max(t.newest, t.opened)+maxLead <= p.issued {
			return false
		}
		behind = behind || max(t.newest, t.opened) < p.issued
		news = news || t.fresh && !t.report.Converged()
		probing = probing || t.report.Support != nil || t.report.Disclosure != nil
	}
	// A proof of infeasibility needs everyone's answer to the same update, and so
	// does a central solve.
	return !behind || news && !probing
}

// Residuals combines every region's newest residuals, for display.
func (p *Progress) Residuals() (all model.Residuals) {
	for _, region := range slices.Sorted(maps.Keys(p.regions)) {
		if r := p.regions[region].report; r != nil && r.Residuals != nil {
			all.MismatchMW += r.Residuals.MismatchMW
			all.Weighted += r.Residuals.Weighted
			all.Price = max(all.Price, r.Residuals.Price)
			all.OverloadMW = max(all.OverloadMW, r.Residuals.OverloadMW)
		}
	}
	return all
}
