package replica

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/timer"
)

// An auditServer shows agents the absent regions that they have drawn to audit. Every
// replica has one, so a leader cannot make an auditor late by withholding them.
type auditServer struct {
	clock   *timer.Clock
	it      *interval
	out     *Output
	absence *absence

	auditors map[int]*auditor // by region
	waiting  []int            // regions whose audit requests have not all been answered
}

// An auditor is what an auditServer holds of one agent.
type auditor struct {
	auditRequests []*dispatch.AuditRequest // that could not be answered at once, all about one dispatch
	excess        timer.Backoff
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
	roster := x.it.roster
	rd := x.it.roundStore.Find(q.Final)
	if rd == nil || rd.Content() == nil {
		return false
	}
	d := rd.Draft()
	if d == nil || d.Head.Covers(q.Region) || d.Head.Check(roster) != nil {
		return true
	}
	if !d.Head.Outages.IsZero() && rd.Briefs == nil {
		return false // they come of checking the dispatch
	}
	if rd.AuditReplies[region] < dispatch.MostAudited(roster, len(d.Head.Absent), limits.MaxRounds) {
		a.excess = timer.Backoff{}
	} else if !a.excess.Due(x.clock.Running, limits.Retry) {
		return false
	}
	held, ok := x.absence.held(x.absence.holding(d.Head.Absent), q.Region)
	if ok {
		rd.AuditReplies[region]++
		index, _ := roster.Index(q.Region)
		e := q.Answer(roster, x.it.number, held, rd.Openings())
		e.Brief = rd.Brief(index)
		x.out.Post(pool.Agent(region), e)
	}
	return true
}
