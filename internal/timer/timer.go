// Package timer paces the repeated work of a state machine. It reads no clock:
// the caller passes the time, as a duration since any fixed moment.
package timer

import "time"

// A Timer limits how often something is done. The zero Timer is due.
type Timer time.Duration

// Due reports whether the timer has run out and, if so, sets it for a period.
func (t *Timer) Due(now, period time.Duration) bool {
	if now < time.Duration(*t) {
		return false
	}
	t.Set(now + period)
	return true
}

// Set makes the timer due at a given time.
func (t *Timer) Set(at time.Duration) { *t = Timer(at) }

// UntilBeat is the time until the wall clock next shows a multiple of a period. Parties that send their
// heartbeats on the beat wake the receiver once between them, and waking costs more than a heartbeat does.
func UntilBeat(wall time.Time, period time.Duration) time.Duration {
	return wall.Truncate(period).Add(period).Sub(wall)
}

// A Backoff is a Timer whose period doubles each time, up to 16 times the first.
// It suits sending again what may only be delayed. The zero Backoff is due.
type Backoff struct {
	timer     Timer
	doublings int
}

// Due reports whether the wait is over and, if so, starts a longer one.
func (b *Backoff) Due(now, first time.Duration) bool {
	if !b.Over(now) {
		return false
	}
	b.Start(now, first, first<<mostDoublings)
	return true
}

const mostDoublings = 4

// Over reports whether the wait is over.
func (b *Backoff) Over(now time.Duration) bool { return now >= time.Duration(b.timer) }

// Start begins the next wait, which is twice the last, but no more than longest.
func (b *Backoff) Start(now, first, longest time.Duration) {
	b.timer.Set(now + min(first<<b.doublings, longest))
	b.doublings = min(b.doublings+1, mostDoublings)
}

// A Clock counts only the time during which its owner was running. A process
// that wakes from a pause therefore does not find everyone else late, and a wall
// clock that is set forward or back disturbs no timeout.
type Clock struct {
	Wall    time.Time     // the last reading that it was given
	Running time.Duration // how long the owner has run
}

// Set takes a reading of the wall clock. Owners take one at least every
// longestStep while they run, so a longer gap was a pause.
func (c *Clock) Set(wall time.Time, longestStep time.Duration) {
	c.Running += min(max(wall.Sub(c.Wall), 0), longestStep)
	c.Wall = wall
}

// Since is how long the owner has run since an earlier value of Running.
func (c *Clock) Since(then time.Duration) time.Duration { return c.Running - then }
