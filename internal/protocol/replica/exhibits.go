package replica

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/timer"
)

// An exhibitor shows agents the absent regions that they have drawn to audit. Every
// replica has one, so a leader cannot make an auditor late by withholding them.
type exhibitor struct {
	clock   *timer.Clock
	it      *interval
	out     *Output
	absence *absence

	auditors map[int]*auditor // by region
	waiting  []int            // regions whose inquiries have not all been answered
}

// An auditor is what an exhibitor holds of one agent.
type auditor struct {
	inquiries []*dispatch.Inquiry // that could not be answered at once, all about one dispatch
	excess    timer.Backoff
}

func (x *exhibitor) onInquiry(region int, m *dispatch.Inquiry) {
	if x.auditors[region] == nil {
		x.auditors[region] = new(auditor)
	}
	a := x.auditors[region]
	if x.answer(region, a, m) {
		return
	}
	if len(a.inquiries) == 0 {
		x.waiting = append(x.waiting, region)
	}
	a.inquiries = slices.DeleteFunc(a.inquiries, func(q *dispatch.Inquiry) bool { return q.Final != m.Final || q.Region == m.Region })
	if len(a.inquiries) < limits.MaxInquiries {
		a.inquiries = append(a.inquiries, m)
	}
}

// step answers the inquiries that it can. The others wait, since an agent often gets
// its small part of a dispatch before a witness gets the whole.
func (x *exhibitor) step() {
	still := x.waiting[:0]
	for _, region := range x.waiting {
		a := x.auditors[region]
		for len(a.inquiries) > 0 && x.answer(region, a, a.inquiries[0]) {
			a.inquiries = a.inquiries[1:]
		}
		if len(a.inquiries) > 0 {
			still = append(still, region)
		}
	}
	x.waiting = still
}

// answer reports whether an inquiry has been dealt with. An agent that asks for more
// than an audit takes is answered ever more seldom, or it could fill the replica's link.
func (x *exhibitor) answer(region int, a *auditor, q *dispatch.Inquiry) bool {
	roster := x.it.roster
	rd := x.it.book.Find(q.Final)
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
	if rd.Exhibited[region] < dispatch.MostAudited(roster, len(d.Head.Absent), limits.MaxRounds) {
		a.excess = timer.Backoff{}
	} else if !a.excess.Due(x.clock.Running, limits.Retry) {
		return false
	}
	held, ok := x.absence.held(x.absence.holding(d.Head.Absent), q.Region)
	if ok {
		rd.Exhibited[region]++
		position, _ := roster.Position(q.Region)
		e := q.Answer(roster, x.it.number, held, rd.Openings())
		e.Brief = rd.Brief(position)
		x.out.Post(pool.Agent(region), e)
	}
	return true
}
