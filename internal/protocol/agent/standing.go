package agent

import (
	"slices"

	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/timer"
)

// A replica is what the agent holds of one.
type replica struct {
	proof  *protocol.Proof   // against it
	probe  uint64            // its newest
	told   protocol.Standing // the last that it was sent
	posted protocol.Hash     // the last report that it was sent
	bornMs uint64            // the latest date of another life that it says it holds

	// A replica could ask for things until the agent's link was full, and its
	// region late. So it gets small things only so often, and a report ever
	// more seldom.
	help      timer.Timer
	briefing  protocol.Briefing
	resend    timer.Backoff
	resent    protocol.Hash    // the last report that it asked for
	wantsCopy bool             // of that one, and has yet to be sent it
	lend      [2]timer.Backoff // for its equivalent and its lines
	piece     timer.Backoff    // for its piece of a locked dispatch
}

func (a *Agent) position() protocol.Position {
	return protocol.Position{Version: a.pool.Current().Version, Turn: a.turns.Turn(), Settled: a.latest().Last(), Locked: a.inbox.lock.Ballot()}
}

// rejoin lets the agent take part once the signer finds that it has caught up.
func (a *Agent) rejoin() {
	rejoined := a.signer.Rejoin(a.inbox.lock, &a.out)
	if rejoined {
		a.event(protocol.Event{Kind: protocol.Rejoined, Interval: a.latest().Last()})
	}
}

// onView sends a replica whatever it lacks. Agents are thereby the outside
// witnesses of a replica's old disk.
func (a *Agent) onView(id int, v *protocol.View) {
	r, to, own := &a.replicas[id], pool.Replica(id), a.position()
	r.probe = v.Probe
	a.signer.Heard(id, v.Challenge, v.Position)
	if it := a.interval; it == nil || v.Life != it.report.Life {
		r.bornMs = max(r.bornMs, v.BornMs)
		a.outliveEarlierLives()
	}
	if (v.LacksVotes || !v.Covers(own)) && r.help.Due(a.clock.Running, protocol.Heartbeat) {
		if lacked := r.briefing.Due(a.clock.Running, a.pool, v.Version); lacked != nil {
			a.out.Post(to, lacked)
		}
		if v.Turn < own.Turn {
			a.out.Post(to, a.turns.Handover())
		}
		if v.Settled < own.Settled {
			a.out.Post(to, a.latest())
		}
		if v.LacksLock(own) {
			a.out.Post(to, a.inbox.lock)
		}
		if v.LacksVotes {
			a.repeatVotes(to)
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
		r.wantsCopy = r.wantsCopy || r.resend.Due(a.clock.Running, protocol.RetryOf(a.pool.Current(), it.reportBytes))
	}
}

// outliveEarlierLives dates the agent's life after any other that a majority of the replicas hold,
// and starts over if it must. It has forgotten such a life, and its clock has since gone back. One
// of the majority is honest, so no liar can make the agent start over, or use up the dates.
func (a *Agent) outliveEarlierLives() {
	roster := a.pool.Current()
	var held []uint64
	for _, m := range roster.Replicas {
		held = append(held, a.replicas[m.Party.ID].bornMs)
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
	a.replicas[id].posted = protocol.Hash{}
	withdrawal := a.standing(id)
	withdrawal.Withdraws = true
	a.out.Post(pool.Replica(id), &withdrawal)
}

// withdrawCopies clears the line of a large report that a certified round has used. A majority
// of the replicas hold it then, and further copies would only delay the next report.
func (a *Agent) withdrawCopies() {
	for _, m := range a.pool.Current().Replicas {
		if r := &a.replicas[m.Party.ID]; r.posted == a.interval.reportDigest && r.resent == r.posted {
			a.withdrawCopy(m.Party.ID)
		}
	}
}

// sendCopies sends the newest report to the replicas that have asked for it. A large one first
// has the line to itself on its way to the leader, for no longer than an honest witness
// waits anyway. Otherwise witnesses could make the region late by asking at once.
func (a *Agent) sendCopies() {
	it, roster := a.interval, a.pool.Current()
	for _, m := range roster.Replicas {
		r := &a.replicas[m.Party.ID]
		if !r.wantsCopy || it == nil || r.resent != it.reportDigest {
			r.wantsCopy = false
			continue
		}
		if !a.reportIsLarge() || a.clock.Since(it.reportedAt) >= protocol.TimingOf(roster).Transfer(it.reportBytes, roster) {
			r.wantsCopy = false
			a.sendCopy(m.Party)
		}
	}
}

// onNeed sends a replica the region's equivalent, its lines, its piece of the dispatch
// that the latest lock is on, or the whole of its answer to a round.
func (a *Agent) onNeed(id int, m *protocol.Need) {
	if it := a.interval; it != nil && it.abridged.Abridged() && slices.Contains(m.Digests, it.report.Answers) &&
		it.sentWhole[id].Due(a.clock.Running, protocol.TimingOf(a.pool.Current()).Slack) {
		a.out.Post(pool.Replica(id), it.report)
	}
	piece := a.inbox.lockedPiece()
	if piece != nil && slices.Contains(m.Digests, piece.Final.Header.Update) && a.replicas[id].piece.Due(a.clock.Running, protocol.Retry) {
		a.out.Post(pool.Replica(id), piece)
	}
	e := a.topology.Equivalent
	if e == nil {
		return
	}
	roster, r, now := a.pool.Current(), &a.replicas[id], a.clock.Running
	if slices.Contains(m.Digests, e.Digest()) && r.lend[0].Due(now, protocol.Retry) {
		a.out.Post(pool.Replica(id), e)
	}
	// Large lines go to one witness at a time, which passes them on. Copies for all at
	// once would each take as long as all of them.
	queued := protocol.Large(roster, a.linesBytes) && id != protocol.LeaderOf(roster, a.turns.Turn()) && now < a.linesSentBy
	if slices.Contains(m.Digests, e.Lines) && !queued && r.lend[1].Due(now, protocol.RetryOf(roster, a.linesBytes)) {
		a.linesSentBy = now + protocol.TransferTime(a.linesBytes)
		a.out.Post(pool.Replica(id), a.topology.Lines)
	}
}

// repeatVotes sends a replica the agent's small, recent messages again.
func (a *Agent) repeatVotes(to pool.Party) {
	in := a.inbox
	if it := a.interval; it != nil && it.answered != nil && it.answered != in.certificate {
		a.out.Post(to, it.answered)
	}
	if in.certificate != nil {
		a.out.Post(to, in.certificate)
	}
	for _, s := range in.uncertified() {
		a.out.Post(to, s)
	}
	if in.vote != nil {
		a.out.Post(to, in.vote)
	}
}

// uncertified lists the agent's answers to all but certified updates. Any of their
// headers may be a lie told while the agent was cut off, or while the replicas crashed.
func (in *inbox) uncertified() (shares []*protocol.Share) {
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
	a.sendStanding(id)
	a.repeatVotes(to)
	if a.interval != nil {
		a.postReport(to)
	}
}

// sendStandings tells the replicas where the agent stands: at once if a turn has
// begun or a probe has come, and otherwise whenever it has been kept waiting. Each
// answers with whatever the agent lacks, which is the cure for any lost message.
func (a *Agent) sendStandings() {
	wait := protocol.IdleStanding
	overdue := a.pool.Current().Settings.IntervalAt(a.clock.Wall) > a.inbox.number // it cannot open the next until it hears of this one
	if a.interval != nil || overdue || a.inbox.lastShown != (protocol.Hash{}) || a.inbox.lock != nil || !a.signer.Rejoined() {
		wait = protocol.NudgeAfter(len(a.pool.Current().Agents))
	}
	waiting := a.nudge.Due(a.clock.Running, wait)
	for _, m := range a.pool.Current().Replicas {
		if r := &a.replicas[m.Party.ID]; waiting || r.told.Echo != r.probe || r.told.Turn != a.turns.Turn() {
			a.sendStanding(m.Party.ID)
		}
	}
}

func (a *Agent) sendStanding(id int) {
	r, to := &a.replicas[id], pool.Replica(id)
	for i := range a.replicas {
		if proof := a.replicas[i].proof; proof != nil {
			a.out.Post(to, proof)
		}
	}
	r.told = a.standing(id)
	a.out.Post(to, new(r.told))
}

func (a *Agent) standing(id int) protocol.Standing {
	s := protocol.Standing{
		Position: a.position(), Challenge: a.signer.Challenge(), Echo: a.replicas[id].probe, ClockMs: max(a.clock.Wall.UnixMilli(), 0),
		Certified: a.inbox.certified(), Shown: a.inbox.lastShown,
	}
	s.Signed, s.Acted = a.signer.Used()
	if it := a.interval; it != nil {
		s.Interval, s.AgeMs = it.number, a.clock.Since(it.begun).Milliseconds()
		s.Report, s.ReportBytes = it.reportDigest, it.reportBytes
	}
	return s
}
