package replica

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/probe"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/turn"
	"tieline.dev/tieline/internal/timer"
)

// A courier sends agents whatever they lack. Every replica has one, which is why a
// leader cannot starve an agent into silence.
type courier struct {
	self      *member
	clock     *timer.Clock
	it        *interval
	out       *Output
	turns     *turn.Tracker
	prober    *probe.Prober
	chain     *history.Chain
	library   *library
	timetable *timetable
	heard     func(voter pool.Party, echo uint64, at signed.Position)

	topologies *rounds.Topologies // the intake's
	links      map[int]*link      // by region
	waiting    []int              // regions whose standing has not been answered
	announced  []int              // regions whose large report has not come
	push       timer.Timer
}

// A link is what a courier holds of one agent, from interval to interval.
type link struct {
	connected bool
	standing  message.Standing // its newest
	waiting   bool
	answer    timer.Timer
	briefing  message.Briefing

	clockAheadMs int64 // see ClockOffset

	// These are of its large reports: see large.go.
	announcedAt time.Duration // when a standing first named the report that this one does
	asked       bool          // a copy may be on its way
	held        pool.Hash     // the newest that the replica held when it last looked

	challenge, probe uint64 // of its present start, and the probe begun for that

	// Rounds are sent again ever more seldom while they get no answer.
	resend timer.Backoff
	resent [3]pool.Hash // the agent's newest report then, the certified update, and the final round if any
	// So are requests for its votes, which it may never have been asked to give.
	reask   timer.Backoff
	reasked reached
}

// reached is as much of a standing as changes when its agent gets anywhere.
type reached struct {
	signed.Position
	shown, report pool.Hash
}

func (c *courier) link(region int) *link {
	if c.links[region] == nil {
		c.links[region] = new(link)
	}
	return c.links[region]
}

// standing is the newest that the agent at a position has sent.
func (c *courier) standing(position int) *message.Standing {
	return &c.link(c.it.roster.Region(position)).standing
}

func (c *courier) onStanding(region, position int, m *message.Standing) {
	l := c.link(region)
	if m.Report != l.standing.Report {
		l.announcedAt = c.clock.Running
	}
	l.connected, l.standing = true, *m
	c.timetable.heard(region, m)
	l.clockAheadMs = m.ClockMs - c.clock.Wall.UnixMilli()
	c.heard(pool.Agent(region), m.Echo, m.Position)
	if m.Interval != c.it.number {
		// A clock that has gone back since the agent reported may be wrong only for a moment.
		// That agent gets the patience of one that falls silent in mid-interval.
		shows := time.UnixMilli(m.ClockMs)
		if c.it.reports.Newest(position) == nil || c.it.roster.Settings.IntervalAt(shows) >= c.it.number {
			c.it.register.Clock(position, c.it.number, shows, c.clock.Running)
		}
	} else {
		age := time.Duration(min(m.AgeMs, 2*c.it.roster.Settings.DeadlineMs)) * time.Millisecond
		c.it.opening.note(region, c.clock.Wall.Add(-age))
		c.it.register.Sending(position, m.ReportBytes)
		if limits.LargeReport(c.it.roster, region, m.ReportBytes) && !slices.Contains(c.announced, region) {
			c.announced = append(c.announced, region)
		}
	}
	if !l.waiting {
		l.waiting, c.waiting = true, append(c.waiting, region)
	}
}

// probeAgents asks the agents to echo the replica's probe.
func (c *courier) probeAgents() {
	view := &message.View{Position: c.self.position(), Probe: c.prober.ForAgents()}
	for _, agent := range c.it.roster.Agents {
		if c.link(agent.Party.ID).connected && c.prober.Awaits(agent.Party) {
			c.out.Post(agent.Party, view)
		}
	}
}

// step answers the agents' standings, and helps those who are late without being
// asked. holds says whether an agent's report is here but cannot be filed yet, uncertified
// whether one is waiting for a certificate, and hasVote whether its confirmation of the latest lock is in.
func (c *courier) step(holds func(position int, report pool.Hash) bool, uncertified, hasVote func(position int) bool) {
	pending := func(position int) bool { return holds(position, c.standing(position).Report) }
	it, still := c.it, c.waiting[:0]
	for _, region := range c.waiting {
		position, member := it.roster.Position(region)
		if l := c.link(region); member && !c.answer(l, position, pending(position), hasVote(position)) {
			still = append(still, region)
		} else {
			l.waiting = false
		}
	}
	c.waiting = still
	c.followLargeReports(pending)
	if !c.self.active() || c.self.leads() || !c.push.Due(c.clock.Running, limits.Tick) {
		return
	}
	for position, agent := range it.roster.Agents {
		if !it.register.NeedsHelp(position) || it.reports.Newest(position) == nil {
			continue
		}
		if l := c.link(agent.Party.ID); l.connected && c.sendRounds(l, position, 0) && uncertified(position) {
			c.out.Post(agent.Party, &message.View{Position: c.self.position(), Probe: c.prober.ForAgents(), LacksVotes: true})
		}
	}
}

// answer replies to an agent's newest standing, unless that must wait. An agent is
// answered only so often, and one that has just started only after a fresh probe.
func (c *courier) answer(l *link, position int, pending, hasVote bool) (answered bool) {
	m, to, own := &l.standing, c.it.agent(position), c.self.position()
	starting := m.Challenge != 0
	admitted := starting && m.Challenge == l.challenge && c.self.active() && c.prober.Admits(l.probe)
	if !l.answer.Due(c.clock.Running, limits.InFlight) && !(admitted && l.probe != 0) {
		return false
	}
	if starting && m.Challenge != l.challenge {
		l.challenge, l.probe = m.Challenge, c.prober.Start()
	}
	if lacked := l.briefing.Due(c.clock.Running, c.self.pool(), m.Version); lacked != nil {
		c.out.Post(to, lacked)
	}
	view := message.View{Position: own, Probe: c.prober.ForAgents()}
	if rep := c.it.reports.Newest(position); rep != nil {
		view.Life, view.BornMs = rep.Life, rep.BornMs
	}
	if c.self.active() && (!starting || admitted) {
		c.sendOutcomes(m, to, hasVote)
		if m.Settled == own.Settled && !starting {
			c.sendRounds(l, position, c.helpAge())
		}
	}
	if admitted {
		view.Challenge, l.probe = m.Challenge, 0
	}
	_, view.LacksReport = c.lacksReport(l, position, pending)
	if at := (reached{m.Position, m.Shown, m.Report}); l.reasked != at {
		l.reasked, l.reask = at, timer.Backoff{}
	}
	view.LacksVotes = m.Settled == own.Settled && (pending || c.lacksVotes(m, position, hasVote)) && l.reask.Due(c.clock.Running, limits.Retry)
	if admitted || view.LacksReport || view.LacksVotes || !own.Covers(m.Position) || c.prober.Awaits(to) {
		c.out.Post(to, &view)
	}
	return !starting || admitted
}

// sendOutcomes sends an agent the turn, the outcome and the lock, if it lacks them.
func (c *courier) sendOutcomes(m *message.Standing, to pool.Party, hasVote bool) {
	it, own := c.it, c.self.position()
	if m.Turn < own.Turn {
		c.out.Post(to, c.turns.Handover())
	}
	if m.Settled < own.Settled {
		c.out.Post(to, c.chain.Notice(to.ID))
	}
	unconfirmed := c.self.leads() && it.lock != nil && it.lock.Ballot().Turn == own.Turn && !hasVote
	if (m.LacksLock(own) || unconfirmed) && (m.Challenge != 0 || c.clock.Since(it.lockedAt) >= limits.InFlight) {
		c.out.Post(to, it.lock)
	}
}

// helpAge is how old a round must be for an agent's asking to show that it was lost.
// A witness leaves that to the leader at first, or the agent would get three copies.
// If that holds up a whole round, it is quicker to change the leader than to carry each
// round for it, so the witnesses try that first.
func (c *courier) helpAge() time.Duration {
	if c.self.leads() {
		return limits.InFlight
	}
	return c.it.timing.Idle + limits.Retry
}

// sendRounds sends an agent the newest certified update if it has not answered that,
// and the leader's latest round if it has not signed or sealed that. It leaves out
// what is younger than minAge, and reports whether it has sent anything.
func (c *courier) sendRounds(l *link, position int, minAge time.Duration) bool {
	it := c.it
	var send []message.Message
	var state [3]pool.Hash
	if rep := it.reports.Newest(position); rep != nil {
		state[0] = rep.Digest()
	}
	if rd := it.reports.Deliverable(position, it.book); rd != nil && c.clock.Since(rd.CertifiedAt) >= minAge &&
		!(l.standing.Interval == it.number && l.standing.Acted >= rd.Header.Round && minAge > 0) {
		send = append(send, rd.Certificate, c.library.forAgent(rd, position))
		state[1] = rd.Digest
		it.announce = it.announce || c.self.leads()
	} else if minAge > 0 && l.standing.Certified < it.certified() &&
		signed.RoundCeiling(c.turns.Turn(), l.standing.Certified) <= it.certified()+limits.MaxRoundJump/2 {
		send = append(send, it.certificate) // it lets the agent sign the rounds that follow
	}
	if rd := it.book.Latest(c.turns.Turn()); rd != nil && rd.Checked && c.clock.Since(rd.Seen) >= minAge && c.awaits(rd, position) {
		send = append(send, c.library.forAgent(rd, position))
		if rd.Header.Final {
			state[2] = rd.Digest
		}
	}
	if len(send) == 0 {
		return false
	}
	if state != l.resent {
		l.resent, l.resend = state, timer.Backoff{}
	}
	if !l.resend.Due(c.clock.Running, min(it.timing.HelpAfter(), limits.Retry)) {
		return false
	}
	for _, m := range send {
		c.out.Post(c.it.agent(position), m)
	}
	return true
}

// awaits reports whether a checked round still needs something of an agent.
func (c *courier) awaits(rd *rounds.Round, position int) bool {
	if rd.LeavesOut(position) || c.it.lock.Ballot() == rd.Header.Ballot() {
		return false
	}
	if _, audits := rd.Auditing[position]; audits && !rd.Shown.Has(position) && !c.it.register.Owes(position) { // it has the round, and is at work
		return false
	}
	return rd.Certificate == nil && rd.Shares.Wants(position) || rd.Draft() != nil && !rd.Seal.Has(position)
}

// lacksVotes reports whether a standing shows that something small has been lost
// on its way here.
func (c *courier) lacksVotes(m *message.Standing, position int, hasVote bool) bool {
	it := c.it
	if m.Certified > it.certified() || it.lock != nil && m.Locked == it.lock.Ballot() && m.Locked.Turn == c.turns.Turn() && !hasVote {
		return true
	}
	shown := it.book.Find(m.Shown)
	return !m.Shown.IsZero() && (shown == nil || !shown.Shown.Has(position))
}

// lacksReport reports whether the agent's newest standing names a report that has not
// reached this replica, and if so whether it is time to ask the agent for it.
func (c *courier) lacksReport(l *link, position int, pending bool) (lacks, ask bool) {
	it, m := c.it, &l.standing
	if m.Interval != it.number || m.Version != it.roster.Version || pending || it.register.AtFault(position) {
		return false, false
	}
	if newest := it.reports.Newest(position); newest != nil && newest.Digest() == m.Report {
		return false, false
	}
	return true, it.register.MayAskForReport(position, c.self.turnsAfter(c.self.leader()), c.clock.Since(l.announcedAt))
}

// followLargeReports asks for each as soon as it is time, rather than at the agent's
// next standing. Having asked, it tells the agent of each report that arrives, so
// that a copy which is no longer needed leaves the line.
func (c *courier) followLargeReports(pending func(position int) bool) {
	c.announced = slices.DeleteFunc(c.announced, func(region int) bool {
		position, member := c.it.roster.Position(region)
		if !member {
			return true
		}
		l, view := c.link(region), message.View{Position: c.self.position(), Probe: c.prober.ForAgents()}
		if held := c.newestHeld(position); held != l.held {
			l.held = held
			if l.asked {
				view.HasReport = &held
			}
		}
		lacks, ask := c.lacksReport(l, position, pending(position))
		view.LacksReport = ask && (!l.asked || view.HasReport != nil)
		if view.LacksReport || view.HasReport != nil {
			c.out.Post(pool.Agent(region), &view)
		}
		l.asked = lacks && (l.asked || ask)
		return !lacks
	})
}

// newestHeld is the digest of the agent's newest report here, readable or not.
func (c *courier) newestHeld(position int) pool.Hash {
	if rep := c.topologies.Waiting(c.it.roster.Region(position)); rep != nil {
		return rep.Digest()
	}
	if rep := c.it.reports.Newest(position); rep != nil {
		return rep.Digest()
	}
	return pool.Hash{}
}
