package agent

import (
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

func (a *Agent) onView(replica int, v *protocol.View) {
	if v.Challenge != a.challenge {
		return // it was meant for the agent before it restarted
	}
	_, before := a.leader()
	a.views[replica] = v
	to := pool.Replica(replica)
	if v.Version < a.pool.Current().Version {
		a.out.Post(to, &protocol.Amendments{List: a.pool.Since(v.Version)})
	}
	if v.Settled < a.latest().Last() {
		a.out.Post(to, a.latest())
	}
	it := a.interval
	if it == nil {
		return
	}
	if v.Resend {
		a.out.Post(to, a.equivalent)
		a.out.Post(to, it.report)
	}
	if _, leader := a.leader(); leader != before && leader != 0 && it.sealShare != nil {
		a.repeat(pool.Replica(leader), false) // it will need a fresh nonce
	}
}

// majority reports whether most replicas' views satisfy a test. At least one
// of those replicas is honest.
func (a *Agent) majority(test func(*protocol.View) bool) bool {
	count := 0
	for _, v := range a.views {
		if test(v) {
			count++
		}
	}
	return count >= a.pool.Current().Majority()
}

// agreed returns a view that most replicas' views are the same as, or nil.
func (a *Agent) agreed(same func(v, w *protocol.View) bool) *protocol.View {
	for _, m := range a.pool.Current().Replicas {
		if v := a.views[m.Party.ID]; v != nil && a.majority(func(w *protocol.View) bool { return same(v, w) }) {
			return v
		}
	}
	return nil
}

// leader is the Raft term and the replica that a majority follows, or zeros.
func (a *Agent) leader() (term uint64, replica int) {
	if v := a.agreed(func(v, w *protocol.View) bool { return v.Term == w.Term && v.Leader == w.Leader }); v != nil {
		return v.Term, v.Leader
	}
	return 0, 0
}

// rejoin lets the agent take part once a majority, answering this start's
// challenge, knows of no outcome or amendment that it lacks.
func (a *Agent) rejoin() {
	settled := a.latest().Last()
	if a.rejoined || !a.majority(func(v *protocol.View) bool { return v.Settled <= settled && v.Version <= a.pool.Current().Version }) {
		return
	}
	// The next interval may be settled without that majority knowing it yet,
	// so the agent may have got as far as the one after.
	a.rejoined, a.doubtful = true, settled+2
	a.event(protocol.Event{Kind: protocol.Rejoined, Interval: settled})
}

// nudge repeats what the agent last said once it has been kept waiting. This
// is the protocol's only cure for lost messages between agents and replicas.
func (a *Agent) nudge() {
	wait, settled := protocol.IdleStanding, a.latest().Last()
	if a.interval != nil || a.pledge != nil || !a.majority(func(v *protocol.View) bool { return v.Settled <= settled }) {
		wait = protocol.NudgeAfter(len(a.pool.Current().Agents))
	}
	if quiet := a.now.Sub(a.quietSince); 0 <= quiet && quiet < wait {
		return
	}
	for _, m := range a.pool.Current().Replicas {
		a.repeat(m.Party, false)
	}
	a.quietSince = a.now
}

// repeat sends a replica the agent's small, recent messages, and then its
// standing, which the replica answers with whatever the agent lacks. Over a
// new link it sends the large ones too.
func (a *Agent) repeat(to pool.Party, newLink bool) {
	s := &protocol.Standing{Challenge: a.challenge, Version: a.pool.Current().Version, Settled: a.latest().Last()}
	for _, proof := range a.proofs {
		if proof != nil {
			a.out.Post(to, proof)
		}
	}
	if a.pledge != nil {
		a.out.Post(to, a.pledge)
	}
	if newLink && a.latest() != nil {
		a.out.Post(to, a.latest()) // agents are the outside witnesses of old disks
	}
	if newLink && a.equivalent != nil {
		a.out.Post(to, a.equivalent)
	}
	if it := a.interval; it != nil {
		s.Interval, s.AgeMs = it.number, max(a.now.Sub(it.opened).Milliseconds(), 0)
		s.Report, s.Acted, s.Certificate = it.reportDigest, it.acted, it.certificate
		if it.sealShare != nil {
			a.out.Post(to, it.sealShare)
		}
		for _, d := range it.deliveries {
			if d != nil {
				a.out.Post(to, a.share(d))
			}
		}
	}
	a.out.Post(to, s)
	if newLink && a.interval != nil {
		a.out.Post(to, a.interval.report) // after the certificate that it answers
	}
}
