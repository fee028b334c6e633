package replica

import (
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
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
	auditRequests []*dispatch.AuditRequest // that could not be answered at once, all about one dispatch
	excess        timer.Backoff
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
	if x.answer(region, a, m) {
		return
	}
	if len(a.auditRequests) == 0 {
		x.waiting = append(x.waiting, region)
	}
	a.auditRequests = slices.DeleteFunc(a.auditRequests, func(q *dispatch.AuditRequest) bool { return q.Final != m.Final || q.Region == m.Region })
	if len(a.auditRequests) < limits.MaxAuditRequests {
		a.auditRequests = append(a.auditRequests, m)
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
func (x *auditServer) answer(region int, a *auditor, q *dispatch.AuditRequest) bool {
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
	if needed {
		a.excess = timer.Backoff{}
	} else if !a.excess.Due(x.clock.Running, limits.Retry) {
		return false
	}
	e.AuditReplies[region]++
	if q.Saved {
		e.shown[[2]int{region, q.Region}] = true
	}
	reply := q.Answer(e.roster, x.it.number, held, e.Openings())
	if index, _ := e.roster.Index(q.Region); e.Briefs != nil {
		reply.AddBrief(e.roster, q, e.Briefs[index], e.skeleton)
	}
	x.out.Post(pool.Agent(region), reply)
	return true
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
