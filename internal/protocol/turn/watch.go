package turn

import (
	"errors"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

// A Watch times the leaders of one interval. Every replica keeps one, the leader too.
// A leader that loses its turn may be innocent, but a change costs little, because the
// witnesses hold all that the leader does. There are two rules.
//
// A leader must not keep the pool waiting. That timeout starts short, and doubles with
// each turn that ends, so a pool that is merely slow soon gets a long enough one.
//
// And a turn ends when it has lasted for its share of the interval. The share is fixed when the
// turn begins, and nothing stops that clock. So it does not matter what a leader can make the
// other replicas believe or do.
//
// If solves are so long that one share cannot hold them, every leader would fail alike. So a
// share grows by twice the time that this replica spent on long solves in the turn before. A liar
// can only lengthen the next leader's turn that way, and never its own.
type Watch struct {
	timing limits.Timing

	overdue bool          // the refusal is due
	ended   int           // turns, since the interval opened or the refusal fell due
	share   time.Duration // of the present turn
	led     time.Duration // how long that has lasted
	solving time.Duration // how much of that has gone on long solves
	idle    time.Duration // how long the leader has kept the pool waiting, since anything last happened
}

// A Wait is a replica's view of why the pool is standing still.
type Wait int

const (
	// ForLeader means that the next step is the leader's, and nothing hinders it.
	ForLeader Wait = iota
	// Unexplained means that there may be a reason which this replica cannot confirm, such
	// as a peer's word that it is at work. The leader gets the benefit of the doubt, for a while.
	Unexplained
	// ForAgents means that this replica sees for itself that some are late, or too few are up.
	ForAgents
	// ForSolver means that the solve, or its check, is taking long here too.
	ForSolver
)

// NewWatch starts to time an interval.
func NewWatch(timing limits.Timing) *Watch { return &Watch{timing: timing, share: timing.Turn} }

// Begin starts the timing of a new turn.
func (w *Watch) Begin() {
	if w.led > 0 {
		w.ended++
	}
	w.share = w.timing.Turn + 2*w.solving
	w.led, w.solving, w.idle = 0, 0, 0
}

// Progress notes that the interval has got a step further.
func (w *Watch) Progress() { w.idle = 0 }

// Run adds some time in which the interval was open, and had this age.
func (w *Watch) Run(elapsed, age time.Duration, wait Wait) {
	if age > w.timing.GiveUp && !w.overdue {
		// The refusal must be read by the deadline, so the timeouts start short again.
		w.overdue, w.ended, w.led, w.idle = true, 0, 0, 0
	}
	w.led += elapsed
	switch wait {
	case ForLeader:
		w.idle += elapsed
	case Unexplained:
		w.idle += elapsed / limits.BenefitOfDoubt
	case ForSolver:
		w.solving += elapsed
	}
}

// Expired says why the leader's time is up, or returns nil.
func (w *Watch) Expired() error {
	switch {
	case w.overdue && w.led > w.Scale(w.timing.Objection):
		return errors.New("it neither saves nor refuses the interval")
	case w.overdue:
	case w.idle > w.Scale(w.timing.Idle):
		return errors.New("the pool stands idle, waiting for it")
	case w.led > w.share:
		return errors.New("it has used its share of the deadline")
	}
	return nil
}

// Scale doubles a timeout for each turn that has ended. While a dispatch is still possible
// it stops at the patience, so that a silent leader costs no more than a silent region. After
// that it stops at a turn's share, or the turns that an outage has cost would let a liar hold up
// the refusal. Under a very short deadline it may still double once.
func (w *Watch) Scale(timeout time.Duration) time.Duration {
	const mostDoublings = 4
	scaled := timeout << min(w.ended, mostDoublings)
	limit := w.timing.Patience
	if w.overdue {
		limit = w.timing.Turn
	}
	return min(scaled, max(limit, 2*timeout))
}
