package agent

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

func (a *Agent) progress() signed.Progress {
	return signed.Progress{Version: a.pool.Current().Version, Turn: a.turns.Turn(), Committed: a.latest().Last(), Locked: a.inbox.lock.Ballot()}
}

// rejoin lets the agent take part once the signer finds that it has caught up.
func (a *Agent) rejoin() {
	rejoined := a.signer.Rejoin(a.inbox.lock, &a.out)
	if rejoined {
		a.event(machine.Event{Kind: machine.Rejoined, Interval: a.latest().Last()})
	}
}

// onStatusToAgent sends a replica whatever it lacks. Agents are thereby the outside
// witnesses of a replica's old disk.
func (a *Agent) onStatusToAgent(id int, v *message.StatusToAgent) {
	r, to, own := &a.line.replicas[id], pool.Replica(id), a.progress()
	r.probe = v.Probe
	a.signer.Heard(id, v.Challenge, v.Progress)
	if it := a.interval; it == nil || v.Incarnation != it.report.Incarnation {
		r.bornMs = max(r.bornMs, v.BornMs)
		a.outliveEarlierIncarnations()
	}
	if (v.LacksVotes || !v.Covers(own)) && r.help.Due(a.clock.Running, limits.Heartbeat) {
		if lacked := r.briefing.Due(a.clock.Running, a.pool, v.Version); lacked != nil {
			a.out.Post(to, lacked)
		}
		if v.Turn < own.Turn {
			a.out.Post(to, a.turns.NewView())
		}
		if v.Committed < own.Committed {
			a.out.Post(to, a.latest())
		}
		if v.LacksLock(own) {
			a.out.Post(to, a.inbox.lock)
		}
		if v.LacksVotes {
			a.line.repeatVotes(a.interval, a.inbox, to)
		}
	}
	if v.HasReport != nil && *v.HasReport == r.posted {
		a.withdrawCopy(id)
	}
	if v.HasReport != nil && *v.HasReport == r.resent {
		r.wantsCopy = false
	}
	if it := a.interval; it != nil && v.LacksReport {
		if r.resent != it.reportDigest {
			r.resent, r.resend = it.reportDigest, timer.Backoff{}
		}
		r.wantsCopy = r.wantsCopy || r.resend.Due(a.clock.Running, limits.RetryOf(a.pool.Current(), it.reportBytes))
	}
}

// outliveEarlierIncarnations dates the agent's incarnation after any other that a majority of the replicas hold,
// and starts over if it must. It has forgotten such an incarnation, and its clock has since gone back. One
// of the majority is honest, so no liar can make the agent start over, or use up the dates.
func (a *Agent) outliveEarlierIncarnations() {
	roster := a.pool.Current()
	var held []uint64
	for _, m := range roster.Replicas {
		held = append(held, a.line.replicas[m.Party.ID].bornMs)
	}
	slices.Sort(held)
	bornMs := held[len(held)-roster.Majority()]
	if bornMs == 0 || bornMs < a.bornMs {
		return
	}
	a.bornMs = bornMs
	if a.interval != nil {
		a.begin()
	}
}

// withdrawCopy takes the report that a replica was last sent off the line, if it is still there.
func (a *Agent) withdrawCopy(id int) {
	a.line.replicas[id].posted = pool.Hash{}
	withdrawal := a.agentStatus(id)
	withdrawal.Withdraws = true
	a.out.Post(pool.Replica(id), &withdrawal)
}

// withdrawCopies clears the line of a large report that a certified round has used. A majority
// of the replicas hold it then, and further copies would only delay the next report.
func (a *Agent) withdrawCopies() {
	for _, m := range a.pool.Current().Replicas {
		if r := &a.line.replicas[m.Party.ID]; r.posted == a.interval.reportDigest && r.resent == r.posted {
			a.withdrawCopy(m.Party.ID)
		}
	}
}

// uncertified lists the agent's answers to all but certified updates. Any of their
// headers may be a lie told while the agent was cut off, or while the replicas crashed.
func (in *inbox) uncertified() (shares []*message.Share) {
	for _, list := range in.deliveries {
		for _, d := range list {
			if d.share != nil && !d.certified {
				shares = append(shares, d.share)
			}
		}
	}
	for _, s := range in.spoilt {
		if s != nil {
			shares = append(shares, s)
		}
	}
	return shares
}

// greet tells a replica on a new link all that it may have missed.
func (a *Agent) greet(id int) {
	to := pool.Replica(id)
	a.sendAgentStatus(id)
	a.line.repeatVotes(a.interval, a.inbox, to)
	if a.interval != nil {
		a.line.postReport(a.interval, to)
	}
}

// sendAgentStatuses tells the replicas where the agent stands: at once if a turn has
// begun or a probe has come, and otherwise whenever it has been kept waiting. Each
// answers with whatever the agent lacks, which is the cure for any lost message.
func (a *Agent) sendAgentStatuses() {
	wait := limits.IdleHeartbeat
	overdue := a.pool.Current().Settings.IntervalAt(a.clock.Wall) > a.inbox.number // it cannot open the next until it hears of this one
	if a.interval != nil || overdue || a.inbox.lastShown != (pool.Hash{}) || a.inbox.lock != nil || !a.signer.Rejoined() {
		wait = limits.NudgeAfter(len(a.pool.Current().Agents))
	}
	// Answers put that off, but not for ever. A leader could otherwise keep the witnesses from
	// hearing what the agents' clocks show, and what they lack.
	longest := max(limits.PatienceOf(a.pool.Current().Settings)/2, limits.IdleHeartbeat)
	waiting := a.line.nudge.Due(a.clock.Running, wait) || a.clock.Since(a.line.stoodAt) > longest
	if waiting {
		a.line.stoodAt = a.clock.Running
	}
	for _, m := range a.pool.Current().Replicas {
		if r := &a.line.replicas[m.Party.ID]; waiting || r.told.Echo != r.probe || r.told.Turn != a.turns.Turn() {
			a.sendAgentStatus(m.Party.ID)
		}
	}
}

func (a *Agent) sendAgentStatus(id int) {
	r, to := &a.line.replicas[id], pool.Replica(id)
	for i := range a.line.replicas {
		if proof := a.line.replicas[i].proof; proof != nil {
			a.out.Post(to, proof)
		}
	}
	r.told = a.agentStatus(id)
	a.out.Post(to, new(r.told))
}

func (a *Agent) agentStatus(id int) message.AgentStatus {
	s := message.AgentStatus{
		Progress: a.progress(), Challenge: a.signer.Challenge(), Echo: a.line.replicas[id].probe, ClockMs: max(a.clock.Wall.UnixMilli(), 0),
		Certified: a.inbox.certified(), Shown: a.inbox.lastShown,
	}
	s.Signed, s.Acted = a.signer.Used()
	if it := a.interval; it != nil {
		s.Interval, s.AgeMs = it.number, a.clock.Since(it.begun).Milliseconds()
		s.Report, s.ReportBytes = it.reportDigest, it.reportBytes
	}
	return s
}
