package attendance

import (
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

// The sum of the time limits holds two parties that hold an interval up: a hostile one and a faulty one. A seal takes every
// agent that the dispatch covers, so more of them can use up any deadline, each waiting until the last has been left out.
// This file notices that an interval has overrun the sum. Until then it changes nothing.

// hinder notes that an agent has held the interval up: it has started over, or has been left out, or has given one answer
// later than any replica could have made it. Those that never came are all waited for together, so they do not count.
func (r *Register) hinder(a *agent) {
	if a.incarnations == 0 {
		return
	}
	if !a.hindered {
		r.hindering++
	}
	a.hindered = true
	a.hinderedLate = a.hinderedLate || r.age >= r.timing.Cutoff()
}

// overrun reports whether more agents have held the interval up than the sum holds.
func (r *Register) overrun() bool { return r.hindering > limits.PartiesInTheSum }

// outOfTime reports whether the pool can wait no longer for an answer that is so far beyond its allowed delay.
// That is when the rest of the patience would leave no time for a dispatch without the region.
func (r *Register) outOfTime(excess, age, percent time.Duration) bool {
	return r.overrun() && age >= r.timing.LastWait() && excess >= limits.Tardy*percent/100
}
