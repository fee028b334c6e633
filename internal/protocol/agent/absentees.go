package agent

import (
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Two thirds of an audit's bytes, and most of its work, are the same for as long as the region is away. So an agent keeps
// those. It seldom draws a region twice, and must not show which it will draw next. So between intervals it reads all the
// absent regions of the dispatch in force, just as an audit does. All that it keeps has been compared with a dispatch, so no
// replica can plant anything, and there is no more of it than the regions have enrolled.

// absentees is what an agent holds of the regions that are absent. None of it is on disk.
type absentees struct {
	shelf    *message.Shelf
	byRegion map[int]*absentee

	reading *audit        // of the dispatch in force, or nil
	after   time.Duration // when that may begin
	busy    bool          // the last step had more work than it could do
}

type absentee struct {
	*dispatch.Absentee
	roster, skeleton pool.Hash           // that it is for
	memory           *contingency.Memory // of its last brief
	read             bool                // some reply has been studied to its end
}

// subject is a region of an audit that has yet to be asked for.
func (all *absentees) subject(au *audit, region int) *subject {
	s := &subject{AuditRequest: dispatch.RequestOf(au.roster, au.final.Header.Digest(), region), memory: new(contingency.Memory)}
	s.transfer = limits.TransferTime(dispatch.AuditReplyBytes(au.roster, region))
	if x := all.byRegion[region]; x != nil {
		s.absentee, s.memory = x.Absentee, x.memory
	}
	return s
}

// request asks for all of a subject that the agent does not have from an earlier dispatch.
func (s *subject) request() *dispatch.AuditRequest {
	q := *s.AuditRequest
	q.Known = s.memory.Known
	if s.absentee != nil {
		q.Kept = s.absentee.Digest
	}
	return &q
}

// keep takes the stand-in of a reply that an audit has compared with its dispatch.
func (all *absentees) keep(au *audit, e *dispatch.AuditReply) *dispatch.Absentee {
	x := all.byRegion[e.Region]
	if x == nil {
		x = &absentee{memory: new(contingency.Memory)}
		all.byRegion[e.Region] = x
	}
	all.fit(x, au, e.Region, au.opened[e.Region].Leaf.StandIn, e.Held.StandIn)
	return x.Absentee
}

// fit gives an absentee a stand-in, to be studied under the roster and on the skeleton of an audit.
func (all *absentees) fit(x *absentee, au *audit, region int, digest pool.Hash, standIn model.Frozen) {
	o := au.candidate
	same := x.Absentee != nil && x.Digest == digest
	if same && x.roster == au.roster.Hash && x.skeleton == o.skeleton {
		return
	}
	if same {
		standIn = x.StandIn() // whose network is factored
	}
	var factored *contingency.Skeleton
	if o.patch != nil {
		factored = o.patch.Skeleton()
	}
	x.roster, x.skeleton = au.roster.Hash, o.skeleton
	x.Absentee = all.shelf.Share(dispatch.NewAbsentee(au.roster, region, digest, standIn, factored), x.roster, x.skeleton)
}

// note takes a reply whose brief, if the pool has those, has been opened.
func (all *absentees) note(e *dispatch.AuditReply, briefed bool) {
	x := all.byRegion[e.Region]
	x.read = true
	if briefed {
		x.memory = contingency.Remember(e.Brief)
	}
}

// follow is called with each outcome, and with the agent's last audit in that interval, which may be nil.
// It lets go of the regions that the dispatch in force covers, and prepares to read the others.
func (all *absentees) follow(inForce *dispatch.Head, last *audit, now time.Duration) {
	maps.DeleteFunc(all.byRegion, func(region int, _ *absentee) bool { return inForce == nil || inForce.Covers(region) })
	all.reading = nil
	if last == nil || inForce == nil || last.final.Header.Update != inForce.Digest() {
		return
	}
	for region, x := range all.byRegion {
		all.fit(x, last, region, x.Digest, x.StandIn()) // or each could keep a skeleton of its own in memory
	}
	if !dispatch.WorthReading(last.roster, len(inForce.Absent)) {
		return
	}
	au := &audit{final: last.final, candidate: last.candidate, roster: last.roster, holding: last.holding, opened: last.opened, stock: last.stock}
	for _, region := range inForce.Absent {
		if x := all.byRegion[region]; x == nil || !x.read {
			s := all.subject(au, region)
			s.Saved = true
			au.open = append(au.open, s)
		}
	}
	all.reading, all.after = au, now+limits.TimingOf(last.roster).Silence // the dispatch's readers come first
}

// readingOf returns the reading of the dispatch with this header, or nil.
func (all *absentees) readingOf(final pool.Hash) *audit {
	if au := all.reading; au != nil && au.final.Header.Digest() == final {
		return au
	}
	return nil
}

// readAbsentees goes on with the reading while no interval is open or about to open. It also measures the regions on a new skeleton.
func (a *Agent) readAbsentees() {
	all := a.absentees
	if all.reading == nil || a.interval != nil || a.clock.Running < all.after {
		return
	}
	roster := a.pool.Current()
	if s := roster.Settings; !s.OnDemand() && s.Opening(a.inbox.number).Sub(a.clock.Wall) < limits.TimingOf(roster).Objection {
		return
	}
	budget := contingency.StepBudget
	a.read(all.reading, &budget)
	for _, region := range slices.Sorted(maps.Keys(all.byRegion)) {
		if !all.byRegion[region].Study(&budget) {
			all.busy = true
			return
		}
	}
	if len(all.reading.open) == 0 {
		all.reading = nil
	}
}

// equivalentsOf takes a skeleton that may be nil.
func equivalentsOf(s *message.Skeleton) []model.Equivalent {
	if s == nil {
		return nil
	}
	return s.Equivalents
}
