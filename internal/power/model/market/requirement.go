package market

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// addRequirements appends the rows of each requirement for reserve that any region has an obligation for.
//
// An ADMM report has no entries, so it offers no reserve. While any region sends one, the market has no requirements:
// they would seem to be short, and their prices would draw out every offer of the regions that do bid.
func (m *Problem) addRequirements() {
	if len(m.ReserveRules().Products) == 0 || m.AnyReport(func(r *model.Report) bool { return len(r.Slopes) > 0 }) {
		return
	}
	rules := m.ReserveRules()
	m.heldAwardsMW = make([]map[grid.Requirement]float64, len(m.In))
	for i, in := range m.In {
		for _, o := range in.Ratings().Obligations {
			if rules.HasRequirement(o.Requirement) { // only a liar states another
				m.requirements = append(m.requirements, o.Requirement)
			}
		}
		if in.StandIn != nil {
			m.heldAwardsMW[i] = in.StandIn.Awards.CountedMW(rules)
		}
	}
	slices.SortFunc(m.requirements, func(a, b grid.Requirement) int { return a.ID() - b.ID() })
	m.requirements = slices.Compact(m.requirements)

	for _, q := range m.requirements {
		var whole model.Cover
		largest, largestMW := 0, 0.0 // the limit counts as that of the region which adds most to it
		for i := range m.In {
			own := m.fixedCover(i, q)
			whole = whole.Plus(own)
			if own.RequiredMW > largestMW {
				largest, largestMW = i, own.RequiredMW
			}
		}
		everyone := make([]int, len(m.In))
		for i := range everyone {
			everyone[i] = i
		}
		for _, sum := range model.RequirementSums(rules, q, whole.RequiredMW) {
			m.addSum(&sumRow{Sum: &sum, told: everyone}, largest)
			m.Rows[len(m.Rows)-1].ShiftMW = -whole.HeldMW
		}
	}
}

// ReserveRules are the pool's.
func (m *Problem) ReserveRules() grid.ReserveRules {
	if len(m.In) == 0 {
		return grid.ReserveRules{}
	}
	return m.In[0].Reserves
}

// fixedCover is the part of region i's cover that no bid changes.
func (m *Problem) fixedCover(i int, q grid.Requirement) model.Cover {
	heldMW := m.heldAwardsMW[i][q]
	return model.Cover{RequiredMW: model.ObligedMW(m.In[i].Ratings().Obligations, q), MW: heldMW, HeldMW: heldMW}
}

// tallies returns what each region is to be told of the requirements, given what an update that fits takes of the bids,
// and what its take-back adds to each input's entries. There are none unless the round may be the last. Every processor gets the same bits.
func (m *Problem) tallies(u *model.Update, backMW func(input int) []float64) []model.Tallies {
	all := make([]model.Tallies, len(m.In))
	if len(m.requirements) == 0 || !u.Slices[0].Closing {
		return all
	}
	dense.InRuns(len(m.In), m.RegionNs(), func(from, to int) {
		for i := from; i < to; i++ {
			all[i] = m.ownTallies(i, u.Slices[i].TakenMW, backMW)
		}
	})
	for i, list := range slices.Backward(all) {
		for _, child := range model.RegionsBelow(i, len(m.In)) {
			for n := range list {
				list[n].Below = list[n].Below.Plus(all[child][n].Below)
			}
		}
	}
	for _, list := range all {
		for n := range list {
			list[n].Whole = all[0][n].Below
		}
	}
	return all
}

// ownTallies are those of an input that has no region below it.
func (m *Problem) ownTallies(i int, takenMW []float64, backMW func(input int) []float64) model.Tallies {
	var mw, movedMW []float64
	if r := m.In[i].Report; r != nil {
		mw, movedMW = r.EntriesAt(takenMW), backMW(i)
	}
	awarded := map[model.EntryName]model.Cover{}
	for e, entry := range m.In[i].Entries() {
		if entry.Kind == model.RequirementSum {
			awarded[entry.EntryName] = model.Cover{MW: mw[e], BackMW: movedMW[e]}
		}
	}
	list := make(model.Tallies, len(m.requirements))
	for n, q := range m.requirements {
		own := m.fixedCover(i, q).Plus(awarded[model.RequirementEntry(q)])
		list[n] = model.Tally{Requirement: q, Own: own, Below: own}
	}
	return list
}

// takenBack gives what an update takes back of each input's entries.
func (m *Problem) takenBack(u *model.Update) func(input int) []float64 {
	return func(i int) []float64 { return m.In[i].Report.EntryMoves(u.Slices[i].BackMW) }
}

// TallyWith is Tally for a central solve's take-back: see SetEntryMoves.
func (m *Problem) TallyWith(u *model.Update, movesMW []map[model.EntryName]float64) {
	m.tally(u, func(i int) []float64 { return m.entriesFrom(i, movesMW[i]) })
}

// Tally gives an update that has its islands' trees the tallies of its requirements and its losses.
func (m *Problem) Tally(u *model.Update) { m.tally(u, m.takenBack(u)) }

func (m *Problem) tally(u *model.Update, backMW func(input int) []float64) {
	for i, list := range m.tallies(u, backMW) {
		u.Slices[i].Tallies = list
	}
	m.tallyLosses(u, backMW)
}

// TellsTallies reports whether an ordinary update that fits has just those.
func (m *Problem) TellsTallies(u *model.Update) bool {
	return slices.EqualFunc(u.Slices, m.tallies(u, m.takenBack(u)), func(s model.Slice, want model.Tallies) bool { return slices.Equal(s.Tallies, want) })
}
