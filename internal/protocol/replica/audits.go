package replica

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/timer"
)

// An auditServer shows agents the absent regions that they have drawn to audit. Every
// replica has one, so a leader cannot make an auditor late by withholding them.
// Between intervals it shows them the rest of the absent regions of the dispatch in force, so that later audits are short.
type auditServer struct {
	clock   *timer.Clock
	it      *interval
	out     *Output
	peers   *peers
	absence *absence
	library *library

	auditors map[int]*auditor // by region
	waiting  []int            // regions whose audit requests have not all been answered
	exhibits []*exhibit       // of the open interval's dispatches, and of the one in force
}

// An auditor is what an auditServer holds of one agent.
type auditor struct {
	auditRequests []*auditRequest // that could not be answered at once, all about one dispatch
	excess        timer.Backoff
}

// An auditRequest is one that has yet to be answered.
type auditRequest struct {
	*dispatch.AuditRequest
	askedAt time.Duration
	reply   *dispatch.AuditReply // once it has been made
	bytes   int                  // of that, if another copy may be on its way
}

// An exhibit is a dispatch that has been audited. Once that is in force, the replica could no longer work out what it held its regions to.
type exhibit struct {
	*rounds.Round
	roster   *pool.Roster
	skeleton []model.Equivalent    // or nil
	held     map[int]dispatch.Held // by region
	shown    map[[2]int]bool       // by agent and region, since it came into force
}

func (x *auditServer) onAuditRequest(region int, m *dispatch.AuditRequest) {
	if x.auditors[region] == nil {
		x.auditors[region] = new(auditor)
	}
	a := x.auditors[region]
	q := &auditRequest{AuditRequest: m, askedAt: x.clock.Running}
	if i := slices.IndexFunc(a.auditRequests, func(q *auditRequest) bool { return q.Final == m.Final && q.Region == m.Region }); i >= 0 {
		q.askedAt = a.auditRequests[i].askedAt // or reminders could put a reply off for ever
		a.auditRequests = slices.Delete(a.auditRequests, i, i+1)
	}
	// A reply may leave out what one before it brings, so it must not overtake that.
	behind := len(a.auditRequests) > 0 && a.auditRequests[0].Final == m.Final && a.auditRequests[0].Awaits != 0
	if m.Withdrawn || !behind && x.answer(region, a, q) {
		return
	}
	if !slices.Contains(x.waiting, region) {
		x.waiting = append(x.waiting, region)
	}
	a.auditRequests = slices.DeleteFunc(a.auditRequests, func(q *auditRequest) bool { return q.Final != m.Final })
	if len(a.auditRequests) < limits.MaxAuditRequests {
		a.auditRequests = append(a.auditRequests, q)
	}
}

// step answers the audit requests that it can. The others wait, since an agent often gets
// its small part of a dispatch before a witness gets the whole.
func (x *auditServer) step() {
	_, inForce := x.absence.chain.Latest().InForce()
	x.exhibits = slices.DeleteFunc(x.exhibits, func(e *exhibit) bool {
		return e.Header.Update != inForce && x.it.roundStore.Find(e.Digest) != e.Round
	})
	still := x.waiting[:0]
	for _, region := range x.waiting {
		a := x.auditors[region]
		for len(a.auditRequests) > 0 && x.answer(region, a, a.auditRequests[0]) {
			a.auditRequests = a.auditRequests[1:]
		}
		if len(a.auditRequests) > 0 {
			still = append(still, region)
		}
	}
	x.waiting = still
}

// answer reports whether an audit request has been dealt with. An agent that asks for more
// than an audit takes is answered ever more seldom, or it could fill the replica's link.
func (x *auditServer) answer(region int, a *auditor, q *auditRequest) bool {
	e, due := x.exhibit(q.Final)
	if e == nil {
		return !due
	}
	if saved := e.Header.Interval < x.it.number; saved != q.Saved {
		return saved // the agent has learnt of the outcome first, or else has no more use for a reply
	}
	held, isHeld := e.held[q.Region]
	if !isHeld || q.Saved && x.it.register.Opened() { // the lines are then that interval's
		return true
	}
	if !q.Saved && !x.mayShow(e, q.Region) {
		return false
	}
	needed := e.AuditReplies[region] < dispatch.MostAudited(e.roster, len(e.Draft().Head.Absent), limits.MaxRounds)
	if q.Saved {
		needed = !e.shown[[2]int{region, q.Region}]
	}
	if q.reply == nil { // making one is the work that an agent must not be able to cause without end
		if needed {
			a.excess = timer.Backoff{}
		} else if !a.excess.Due(x.clock.Running, limits.Retry) {
			return false
		}
		e.AuditReplies[region]++
		if q.Saved {
			e.shown[[2]int{region, q.Region}] = true
		}
		q.reply = q.Answer(e.roster, x.it.number, held, e.Openings())
		if index, _ := e.roster.Index(q.Region); e.Briefs != nil {
			q.reply.AddBrief(e.roster, q.AuditRequest, e.Briefs[index], e.skeleton)
		}
	}
	if x.putsOff(region, e, q) {
		return false
	}
	x.out.Post(pool.Agent(region), q.reply)
	return true
}

// putsOff reports whether to keep back a reply, since another copy is probably on its way. An agent cannot tell a large reply
// from one that is withheld, but a replica knows the size. It waits as long as that takes on its share of the agent's line.
// If the first copy is withheld after all, the second still comes within the time that the agent is allowed for its audit.
func (x *auditServer) putsOff(region int, e *exhibit, q *auditRequest) bool {
	first := pool.Replica(q.Awaits)
	if p := x.peers.find(first); first != x.absence.self.party && (p == nil || !x.peers.hears(p)) {
		return false
	}
	if q.bytes == 0 {
		q.bytes = message.Size(q.reply)
	}
	mbitS := max(x.library.link(region).agentStatus.LineMbitS, limits.SlowestLinkMbitS)
	travel := limits.TransferTime(len(e.roster.Replicas)*q.bytes) / time.Duration(mbitS)
	if x.clock.Since(q.askedAt) >= travel {
		return false
	}
	if q.Saved { // nothing waits for it
		return true
	}
	index, member := x.it.roster.Index(region)
	return member && x.clock.Since(e.Seen)+travel < x.it.register.AuditTime(index, e.Header.Round, e.AuditTime)
}

// mayShow reports whether a majority of the replicas have left out a region that a dispatch of the open interval lacks, or did before.
// One replica's own links may be at fault, and a stand-in has the load at every bus.
func (x *auditServer) mayShow(e *exhibit, region int) bool {
	index, _ := e.roster.Index(region)
	own := x.absence.self.progress()
	agreeing := x.peers.count(func(p *peer) bool {
		return p.party.ID == e.Header.Leader || e.Witnesses[p.party.ID] != nil || x.peers.givenUp(p, index, own)
	})
	if x.it.register.Agrees(index) || x.absence.self.party.ID == e.Header.Leader {
		agreeing++
	}
	return agreeing >= e.roster.Majority() || x.absence.isShown(region)
}

// exhibit returns that of the dispatch with a header. If there is none, it reports whether one may yet come.
func (x *auditServer) exhibit(final pool.Hash) (e *exhibit, due bool) {
	if i := slices.IndexFunc(x.exhibits, func(e *exhibit) bool { return e.Digest == final }); i >= 0 {
		e = x.exhibits[i]
	} else {
		rd := x.it.roundStore.Find(final)
		if rd == nil || rd.Content() == nil {
			return nil, true
		}
		if d := rd.Draft(); d == nil || d.Head.Check(x.it.roster) != nil {
			return nil, false
		} else if !d.Head.Outages.IsZero() && rd.Briefs == nil {
			return nil, true // they come of checking the dispatch
		}
		e = &exhibit{rd, x.it.roster, x.skeletonOf(rd), map[int]dispatch.Held{}, map[[2]int]bool{}}
		x.exhibits = append(x.exhibits, e)
	}
	absent := e.Draft().Head.Absent
	if len(e.held) < len(absent) && x.it.roundStore.Find(final) == e.Round && x.absence.chain.Latest().Last() < x.it.number {
		for _, held := range x.absence.allHeld(absent) {
			e.held[held.StandIn.Equivalent.Region] = held
		}
	}
	return e, false
}

// skeletonOf returns the one that a dispatch was solved on, or nil.
func (x *auditServer) skeletonOf(rd *rounds.Round) []model.Equivalent {
	closing := x.it.roundStore.Find(rd.Draft().Head.Rounds)
	if closing == nil || closing.Body == nil {
		return nil
	}
	if s := x.library.skeletons.Find(closing.Body.Skeleton); s != nil {
		return s.Equivalents
	}
	return nil
}
