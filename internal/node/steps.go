package node

import "time"

// stepTimes are how long a replica's steps take.
type stepTimes struct {
	last  time.Duration
	least time.Duration // of the recent ones, which is about what a step takes that finds nothing to do
	ended time.Time
}

func (s *stepTimes) note(began, ended time.Time) {
	const stepsToForget = 64
	s.last, s.ended = ended.Sub(began), ended
	s.least = min(s.last, s.least+s.least/stepsToForget+time.Microsecond)
}

// pause is how long the next step should wait for more input. Thousands of agents' heartbeats come one by one, and each
// would have the replica look at every agent. A pool of hundreds never pauses, since its steps are shorter than a timer can tell.
func (s *stepTimes) pause(now time.Time) time.Duration {
	apart := min(inputShare*s.least, replicaTick)
	if apart < time.Millisecond {
		return 0
	}
	return apart - now.Sub(s.ended)
}
