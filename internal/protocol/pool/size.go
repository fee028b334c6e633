package pool

import "tieline.dev/tieline/internal/power/grid"

// SizeOf is that of a pool with some members, whose enrolments need not have been checked.
func SizeOf(members []*Member, settings Settings) grid.Size {
	s := grid.Size{Secure: settings.Market.Contingencies.On()}
	for _, m := range members {
		if t := &m.Territory; !m.Party.IsReplica() {
			s = s.With(len(t.Buses), len(t.Lines), len(t.Ties))
		}
	}
	return s
}
