package turn

import (
	"errors"
	"time"

	"tieline.dev/tieline/internal/protocol"
)

// A Watch times the leaders of one interval, and says when the present one has
// had long enough. The leader may be innocent, but a change costs only a fraction
// of a second, because the witnesses hold all that it does. Every replica keeps a
// watch, the leader too.
type Watch struct {
	timing   protocol.Timing
	replicas int

	led     time.Duration // by the present leader, in this interval
	stalled time.Duration // since it last got anywhere
	hurried time.Duration // of its time, since the pool began to hurry
	left    time.Duration // until the refusal was due, when that began
	overdue time.Duration // of its time, since the interval should have been refused
	ended   int           // turns, since the interval opened
	expired int           // leaders whose time for refusing ran out

	idle    time.Duration // since anything last happened: see Idle
	sealing time.Duration // of its time, in which a share of the seal was owed
	lenient bool          // a leader has lost its turn while the pool stood idle
}

// NewWatch starts to time an interval.
func NewWatch(timing protocol.Timing, replicas int) *Watch {
	return &Watch{timing: timing, replicas: replicas}
}

// Begin starts the timing of a new turn.
func (w *Watch) Begin() {
	if w.overdue > w.refusalTime()/2 { // the other replicas' watches may have run out first
		w.expired++
	}
	if w.led+w.overdue > 0 {
		w.ended++
	}
	w.lenient = w.lenient || w.idle > w.timing.Idle/2
	w.led, w.stalled, w.hurried, w.overdue, w.idle, w.sealing = 0, 0, 0, 0, 0, 0
}

// Sealing adds some time in which an agent owed a share of the seal, and reports whether
// the leader is excused for it. The next leader could not use the shares that have come,
// so each may wait for the last one for as long as one answer may be late.
func (w *Watch) Sealing(elapsed time.Duration) bool {
	w.sealing += elapsed
	return w.sealing <= w.timing.Slack
}

// Idle adds some time in which nothing happened, though the next step was the leader's.
// A leader that cannot reach a quorum of the agents looks so. But so does every leader
// of a pool that is slow throughout, and therefore only the first in an interval loses
// its turn for it.
func (w *Watch) Idle(elapsed time.Duration) { w.idle += elapsed }

// Stir notes that something has happened.
func (w *Watch) Stir() { w.idle = 0 }

// Lenient reports whether a leader may now be idle until it counts as stalled.
func (w *Watch) Lenient() bool { return w.lenient }

// Starved reports whether every replica has already lost a turn in this interval. Changing
// the leader has then not helped, so a moment's silence or a slow link is no reason for more.
// That gives a liar nothing, since it could always have sent heartbeats and stalled.
func (w *Watch) Starved() bool { return w.ended >= w.replicas }

// Silence is how long the leader may go unheard.
func (w *Watch) Silence() time.Duration {
	if w.Starved() {
		return max(w.timing.Stall/2, w.timing.Silence)
	}
	return w.timing.Silence
}

// Progress notes that a round has been certified.
func (w *Watch) Progress() { w.stalled = 0 }

// Stalled is how long the leader has been charged for since it last got anywhere.
func (w *Watch) Stalled() time.Duration { return w.stalled }

// Run adds some time in which the interval was open, and had this age.
//
// The leader is excused while this replica sees for itself why it has to wait: the
// replica is busy with a long job that the leader must do too, or is waiting for a late
// agent. So an honest leader's long solve is no stall, and yet a liar gains nothing by
// claiming to be at work.
func (w *Watch) Run(elapsed, age time.Duration, excused bool) {
	switch {
	case age > w.timing.GiveUp:
		w.overdue += elapsed
	case !excused:
		if w.led, w.stalled = w.led+elapsed, w.stalled+elapsed; age <= w.timing.Hurry {
			return
		}
		if w.hurried == 0 {
			w.left = w.timing.GiveUp - age
		}
		w.hurried += elapsed
	}
}

// Expired says why the leader's time is up, or returns nil. Once the pool hurries, a
// leader gets only its share of the time that is left, so that bad leaders who come
// late cannot use it all. The share is never too short for one round and a dispatch.
func (w *Watch) Expired() error {
	switch {
	case w.overdue > w.refusalTime():
		return errors.New("it neither saves nor refuses the interval")
	case w.stalled > w.timing.Stall:
		return errors.New("the interval has stalled")
	case w.idle > w.timing.Idle && !w.lenient:
		return errors.New("the pool stands idle, waiting for it")
	case w.led > w.timing.Turn || w.hurried > max(w.left/time.Duration(w.replicas+1), w.timing.Objection):
		return errors.New("it has used its share of the deadline")
	}
	return nil
}

func (w *Watch) refusalTime() time.Duration { return w.Scale(w.timing.Objection) }

// Scale doubles a timeout for each time that all the replicas, one after another,
// have failed even to refuse the interval. Then the network is slow, and not the
// leader at fault. Before a refusal is due it changes nothing, since a liar could
// then use the longer time to run out the deadline.
func (w *Watch) Scale(timeout time.Duration) time.Duration {
	const mostDoublings = 4
	return timeout << min(w.expired/w.replicas, mostDoublings)
}
