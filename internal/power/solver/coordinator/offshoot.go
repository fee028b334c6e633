package coordinator

import "tieline.dev/tieline/internal/power/grid"

// Offshoot returns a solver for a second run. It begins with a copy of the atlas of s, which may be at work, and leaves s as it finds it.
//
// A second run has no central solve, and binds nobody unasked. So the offshoot does without the two that only make a dispatch
// unique or cheaper: it takes either side of a close call, and has no absent region give way.
func (s *Solver) Offshoot(m grid.Market) *Solver {
	offshoot := solverSharing(m, new(schedules), s.atlas.Copy())
	offshoot.advisory = true
	return offshoot
}
