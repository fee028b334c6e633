package attendance

import "time"

// A region that has fallen silent is waited for, but the pool need not stand still meanwhile. Ordinary rounds bind
// nobody, so they may go without a region that is merely missing. If it speaks in time it is in the next round, and has lost nothing.

// Missing reports whether this replica, as leader, would run ordinary rounds without a region for which it still waits.
func (r *Register) Missing(index int, now time.Duration) bool { return r.missing(index, now, 100) }

// MayBeMissing reports whether this replica, as a witness, lets an ordinary round go without such a region.
func (r *Register) MayBeMissing(index int, now time.Duration) bool {
	return r.missing(index, now, witnessPercent)
}

// missing is never so once the pool hurries, since the sum of the time limits has no room for rounds that come to nothing.
func (r *Register) missing(index int, now, percent time.Duration) bool {
	a := &r.agents[index]
	if r.hurried || len(a.debts) == 0 {
		return false
	}
	gone := now-max(a.heardAt, r.deafAt) >= r.timing.Absence()*percent/100 || a.clockIsWrong
	// A large region says nothing while it works and sends. One that was silent already when the others answered is doing neither.
	late := a.quietWhenAsked || a.silence >= r.allowedDelayOf(index)*percent/100
	return a.stillAway() || gone && late
}
