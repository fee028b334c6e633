package replica

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// For most of a period nothing passes but heartbeats, and waking for each would be nearly all of a
// replica's processor time. So a replica rests while no interval is open or about to open, and it has
// for a while neither been given nor put out anything but heartbeats that repeat the last. It then steps
// only for its own heartbeat. Anything else ends the rest at once, so a liar can only keep it awake.

// Rest is how long the next Step may be put off unless more is handed to the replica, or else 0.
func (r *Replica) Rest(now time.Time) time.Duration {
	if !r.resting(now) || now.Before(r.clock.Wall) {
		return 0
	}
	return max(time.Duration(r.gossip.heartbeat)-r.clock.Running-now.Sub(r.clock.Wall), 0)
}

func (r *Replica) resting(now time.Time) bool {
	it := r.it
	opens := !it.opening.at.IsZero() && it.opening.at.Sub(now) < it.timing.Silence
	return r.clock.Since(r.stirredAt) > limits.Retry && r.self.active() && !opens && !it.register.Opened() && it.lock == nil
}

// stir ends the rest. The time that has passed since the last step is not held against the leader.
func (r *Replica) stir() {
	if r.resting(r.clock.Wall) {
		r.rotation.steppedAt = r.clock.Running
	}
	r.stirredAt = r.clock.Running
}

// repeats reports whether a message is a heartbeat that differs from its sender's last only in the time.
func (r *Replica) repeats(from pool.Party, m message.Message) bool {
	switch m := m.(type) {
	case *message.AgentStatus:
		l := r.retransmitter.links[from]
		if l == nil {
			return false
		}
		last := l.agentStatus
		last.ClockMs = m.ClockMs
		return wire.Equal(&last, m)
	case *message.ReplicaStatus:
		p := r.peers.find(from)
		if p == nil {
			return false
		}
		last := p.status
		last.ClockMs, last.MyMs, last.YourMs = m.ClockMs, m.MyMs, m.YourMs
		return wire.Equal(&last, m)
	}
	return false
}

// noteOutput ends the rest if a step has put out more than heartbeats, and again when each of its jobs is done.
func (r *Replica) noteOutput(out *Output) {
	news := slices.ContainsFunc(out.Send, func(e message.Envelope) bool {
		_, heartbeat := e.Message.(*message.ReplicaStatus)
		return !heartbeat
	})
	if news || len(out.Store)+len(out.Append)+len(out.Jobs) > 0 {
		r.stir()
	}
	for i, job := range out.Jobs {
		out.Jobs[i].Run = func() (func(), time.Duration) {
			done, work := job.Run()
			return func() { r.stir(); done() }, work
		}
	}
}
