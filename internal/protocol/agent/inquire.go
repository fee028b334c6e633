package agent

import (
	"cmp"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An audit shares its regions out among the replicas, a few at a time, so that the agent checks some while others travel.
// A replica that is down or withholds holds up only its own part, until another is asked for that.

// A request is what a replica has been asked for, and has until some time to send.
type request struct {
	regions []int
	spares  []int // those of them that it may be keeping back, since another copy is awaited
	until   time.Duration
	// dueAt is when the replies so far would have come, had only the agent's own line held them up. It is 0 for a
	// replica's first batch, which may also have waited for the dispatch. queued is how much later the last of them came.
	dueAt, queued time.Duration
	replied       bool
	backwards     bool // it is asked from the end of the run
}

// strike takes a region off the request.
func (r *request) strike(region int) {
	is := func(other int) bool { return other == region }
	r.regions, r.spares = slices.DeleteFunc(r.regions, is), slices.DeleteFunc(r.spares, is)
}

// inquire shares out the regions that are due among the replicas that owe no reply, or have had long enough for those that
// others have since sent. One that still owes some is only reminded of those. Its line may be full,
// and more would only wait behind them. mbitS is the rate of the agent's line.
func (l *line) inquire(region int, mbitS float64, au *audit) {
	var free, silent []pool.Party
	replicas, hopeful := au.roster.Replicas, false
	first, _ := au.roster.Index(region) // agents begin with different replicas
	if l.obliging != 0 {
		first = l.obliging - 1
	}
	for i := range replicas {
		to := replicas[(first+i)%len(replicas)].Party
		if l.barred(to.ID) {
			continue
		}
		hopeful = hopeful || !l.seemsDown(to.ID)
		asked := &au.asked[to.ID]
		switch {
		case len(asked.regions) > 0 && l.clock.Running < asked.until:
		case l.remind(to, au):
		case l.seemsDown(to.ID):
			silent = append(silent, to)
		default:
			free = append(free, to)
		}
	}
	for i, to := range free {
		l.ask(to, mbitS, au, l.due(au, to), len(free)-i)
	}
	for _, to := range silent { // or every audit would wait for a site that is lost
		unasked := func(s *subject) bool { return hopeful && s.next == 0 }
		l.ask(to, mbitS, au, slices.DeleteFunc(l.due(au, to), unasked), 1)
	}
}

// seemsDown reports whether a replica has said nothing for the patience, since it was asked for a region.
func (l *line) seemsDown(replica int) bool {
	since := l.replicas[replica].unansweredSince
	return since != 0 && l.clock.Since(since) >= limits.TimingOf(l.roster()).Patience
}

// due lists the regions that a replica may be asked for, with those that nobody has been asked for first. While replies queue on that
// replica's line they probably do on the others' too. Second copies would then only make the queues longer.
func (l *line) due(au *audit, to pool.Party) []*subject {
	now, queue := l.clock.Running, min(2*au.asked[to.ID].queued, limits.TimingOf(au.roster).Objection)
	due := slices.DeleteFunc(slices.Clone(au.open), func(s *subject) bool {
		return s.reply != nil || s.next != 0 && now < max(s.next, s.askedAt+queue)
	})
	if au.turnsTo(to.ID) {
		slices.Reverse(due)
	}
	// The large ones come first, so that none is left to travel alone. The small ones stay in the order of the run.
	weight := func(s *subject) time.Duration {
		return max(s.transfer, limits.TransferTime(limits.LargeAuditReplyBytes))
	}
	slices.SortStableFunc(due, func(x, y *subject) int { return cmp.Or(cmp.Compare(x.next, y.next), cmp.Compare(weight(y), weight(x))) })
	return due
}

// turnsTo reports whether a replica is next asked from the end of the run. Neighbours in the run need much the same inclusions and
// outages, and two replicas that were sending neighbours at once would both send those. So it takes the end at which fewer are at work.
func (au *audit) turnsTo(replica int) (backwards bool) {
	own, ahead := &au.asked[replica], 0
	for id, other := range au.asked {
		switch {
		case id == replica || len(other.regions) == 0 || own.replied && !other.replied:
		case other.backwards:
			ahead--
		default:
			ahead++
		}
	}
	own.backwards = ahead > 0 || ahead == 0 && own.backwards
	return own.backwards
}

// ask gives a replica the first of the regions that are due, which it shares with so many replicas.
func (l *line) ask(to pool.Party, mbitS float64, au *audit, due []*subject, sharers int) {
	if len(due) == 0 {
		return
	}
	most := (len(due) + sharers - 1) / sharers
	if due[0].Saved { // little is then on its way when the next interval opens
		most = 1
	}
	batch, transfer := firstBatch(due, most, au.stock != nil)
	now, timing, asked := l.clock.Running, limits.TimingOf(au.roster), &au.asked[to.ID]
	wait := min(limits.AuditReplyWait(len(au.roster.Agents))+transfer, timing.AllowedDelay)
	// While the first copy may still be on the line, a second would only halve its speed.
	wait = max(wait, min(time.Duration(float64(transfer)/mbitS)+limits.LongGrace, timing.Patience))
	// The more regions each agent audits, the longer is the queue on the replica's line.
	queue := min(time.Duration(len(au.open)+au.seen)*wait, timing.Patience)
	asked.regions, asked.spares, asked.until = nil, nil, now+max(time.Duration(len(au.roster.Replicas))*wait, queue)
	if asked.replied {
		asked.dueAt = now
	}
	for _, s := range batch {
		s.askedAt, s.next, s.askedAgain, asked.regions = now, now+wait, s.next != 0, append(asked.regions, s.Region)
	}
	l.post(to, au, batch, 0)
}

// awaited returns a replica other than one that owes a region, or 0.
func (au *audit) awaited(region, other int) int {
	for id := range au.asked {
		if id != other && slices.Contains(au.asked[id].regions, region) {
			return id
		}
	}
	return 0
}

// post asks for some regions in order, but not for what the agent has by now. awaits is the replica itself if it is only
// being reminded of copies that may be on their way, and otherwise 0.
func (l *line) post(to pool.Party, au *audit, batch []*subject, awaits int) {
	var whole []*dispatch.AuditRequest
	asked := &au.asked[to.ID]
	for _, s := range batch {
		q := s.request()
		q.Awaits = cmp.Or(awaits, au.awaited(s.Region, to.ID))
		if q.Awaits != 0 && !slices.Contains(asked.spares, s.Region) {
			asked.spares = append(asked.spares, s.Region)
		}
		whole = append(whole, q)
	}
	stocked := au.stock.Lengths()
	for _, q := range au.opened.Shorten(whole) {
		q.Stocked = stocked
		l.out.Post(to, q)
	}
	r := &l.replicas[to.ID]
	r.unansweredSince = cmp.Or(r.unansweredSince, l.clock.Running)
}

// remind asks a replica again for those of its regions that nobody has sent, and reports whether there are any.
func (l *line) remind(to pool.Party, au *audit) (owes bool) {
	asked := &au.asked[to.ID]
	owed := slices.DeleteFunc(slices.Clone(au.open), func(s *subject) bool { return s.reply != nil || !slices.Contains(asked.regions, s.Region) })
	if len(owed) > 0 {
		awaits := to.ID
		if asked.until == 0 { // see hastenReminders
			awaits = 0
		}
		l.post(to, au, owed, awaits)
		asked.until = l.clock.Running + limits.TimingOf(au.roster).Patience
	}
	return len(owed) > 0
}

// noteReply is for one that was not spoiled, or was not needed.
func (l *line) noteReply(au *audit, from int, mbitS float64, e *dispatch.AuditReply) {
	asked := &au.asked[from]
	asked.strike(e.Region)
	asked.replied = true
	for _, replica := range au.roster.Replicas {
		if other := &au.asked[replica.Party.ID]; slices.Contains(other.spares, e.Region) {
			other.strike(e.Region)
			l.out.Post(replica.Party, &dispatch.AuditRequest{Final: e.Final, Saved: e.Saved, Region: e.Region, Withdrawn: true})
		}
	}
	if asked.dueAt != 0 {
		asked.dueAt += time.Duration(float64(limits.TransferTime(message.Size(e))) / mbitS)
		asked.queued = l.clock.Since(asked.dueAt)
	}
}

// hastenReminders is called when a replica's link may have lost the audits' requests or replies. it may be nil.
func (it *interval) hastenReminders(replica int) {
	for i := 0; it != nil && i < len(it.candidates); i++ {
		if au := it.candidates[i].audit; au != nil {
			au.asked[replica].until = 0
		}
	}
}

// firstBatch takes one subject, and more while they are small, up to some count. It also
// returns how long their audit replies take on a thin link. The briefs of one batch repeat each other's outages.
func firstBatch(due []*subject, most int, briefed bool) (batch []*subject, transfer time.Duration) {
	standIns := time.Duration(1) // that a reply is as large as
	if briefed {
		standIns = 4
	}
	count, transfer := 1, due[0].transfer
	for ; count < most && standIns*(transfer+due[count].transfer) <= limits.LongGrace; count++ {
		transfer += due[count].transfer
	}
	return due[:count], max(transfer, min(standIns*transfer, limits.LongGrace))
}

// lineMbitS is the rate of the agent's line, or else the slowest that a pool allows for.
func (a *Agent) lineMbitS() float64 { return cmp.Or(a.cfg.UplinkMbitS, limits.SlowestLinkMbitS) }
