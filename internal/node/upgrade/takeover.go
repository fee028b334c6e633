package upgrade

import (
	"encoding/json"
	"slices"

	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/pool"
)

// equipmentNote is the one in which format 2 listed what a region had taken over, and had yet to bid.
const equipmentNote = "equipment"

// noteTakeover makes that note for format 1, which kept none. The inputs of such equipment stayed with its former
// owner, so without the note it would be bid at its file's figures.
func (p *Plan) noteTakeover() []byte {
	newOf := func(numbers func(*pool.Member) []int) []int {
		return slices.DeleteFunc(p.unbid(numbers), func(id int) bool { return !p.hasBeenAnothers(numbers, id) })
	}
	note, _ := json.Marshal(map[string][]int{ // whole numbers have an encoding
		"new_buses":      newOf(func(m *pool.Member) []int { return m.Territory.Buses }),
		"new_generators": newOf(func(m *pool.Member) []int { return m.Territory.Gens }),
	})
	return note
}

// unbid lists the equipment of the region's newest enrolment that it may never have bid.
func (p *Plan) unbid(numbers func(*pool.Member) []int) []int {
	enrolments := p.pool.Enrolments(p.party.Config.Party)
	if len(enrolments) == 0 {
		return nil
	}
	newest := slices.Clone(numbers(enrolments[len(enrolments)-1]))
	// A region that is absent may have last bid under any of its enrolments.
	if covered := p.coveredEnrolment(); covered != nil {
		enrolments = []*pool.Member{covered}
	}
	return slices.DeleteFunc(newest, func(id int) bool {
		return !slices.ContainsFunc(enrolments, func(m *pool.Member) bool { return !slices.Contains(numbers(m), id) })
	})
}

// coveredEnrolment is the one under which the region took part in the dispatch in force, or nil if it did not.
func (p *Plan) coveredEnrolment() *pool.Member {
	self := p.party.Config.Party
	for _, o := range agent.StoredOutcomes(p.stored) {
		if o == nil || !o.Saved() || slices.Contains(o.Head.Absent, self.ID) {
			continue
		}
		if roster, err := o.Roster(p.pool); err == nil {
			return roster.Member(self)
		}
	}
	return nil
}

func (p *Plan) hasBeenAnothers(numbers func(*pool.Member) []int, id int) bool {
	for version := 1; version <= p.pool.Newest().Version; version++ {
		roster, _ := p.pool.Version(version) // the pool has each up to its newest
		for _, m := range roster.Agents {
			if m.Party != p.party.Config.Party && slices.Contains(numbers(m), id) {
				return true
			}
		}
	}
	return false
}
