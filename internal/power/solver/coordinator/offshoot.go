package coordinator

import "tieline.dev/tieline/internal/power/grid"

// Offshoot returns a solver that begins with a copy of the atlas of s, which may be at work. Unlike a trial, it leaves s as it finds it.
func (s *Solver) Offshoot(m grid.Market) *Solver {
	return solverSharing(m, new(schedules), s.atlas.Copy())
}
