package attack

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A Memory keeps each agent's newest reports, as a replica does, so that an attacker can
// read those that travel abridged. The zero value is ready.
type Memory struct{ byRegion map[int][]*signed.Report }

// Whole notes a report, and returns it whole if it can.
func (m *Memory) Whole(rep *signed.Report) *signed.Report {
	known := m.byRegion[rep.Region]
	answering := func(round uint64) int {
		return slices.IndexFunc(known, func(r *signed.Report) bool { return r.Incarnation == rep.Incarnation && r.Round == round })
	}
	if rep.Abridged() {
		at := answering(rep.Values.Abridgement().Since)
		if at < 0 {
			return rep
		}
		values, err := rep.Values.Restored(&known[at].Values)
		if err != nil {
			return rep
		}
		rep = rep.WithValues(values)
	}
	if m.byRegion == nil {
		m.byRegion = map[int][]*signed.Report{}
	}
	if answering(rep.Round) < 0 {
		m.byRegion[rep.Region] = append(known[max(0, len(known)-limits.RoundWindow):], rep)
	}
	return rep
}
