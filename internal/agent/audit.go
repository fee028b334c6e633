package agent

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// An audit is the agent's check of the absent regions that it has drawn for one
// dispatch: see protocol.AuditSize. It asks every replica for one region at a time.
// So the fastest replica does the most, and one that is down or withholds holds up
// a single region, until another is asked for that.
type audit struct {
	final   *protocol.Final
	digest  protocol.Hash // of its header
	holding *protocol.Holding
	open    []*subject // those not yet seen, the largest first
	failure error
	asked   [pool.MaxReplicas + 1]request
}

// A subject is one region of an audit.
type subject struct {
	region int
	wait   time.Duration // how long its exhibit may take
	next   time.Duration // when another replica may be asked for it
}

// A request is what a replica has been asked for, and has until some time to send.
type request struct {
	region int
	until  time.Duration
}

// beginAudit draws the regions to audit for a dispatch. A leader that issues one
// dispatch after another has only its latest audited, so it cannot fill the link.
func (a *Agent) beginAudit(roster *pool.Roster, f *protocol.Final) {
	it := a.interval
	if it.audit != nil && it.audit.final.Header.Round > f.Header.Round {
		return
	}
	it.draws++
	it.audit = &audit{final: f, digest: f.Header.Digest()}
	it.audit.holding, it.audit.failure = protocol.NewHolding(a.pool, roster, a.inForce(), f.Head.Absent)
	for _, region := range protocol.DrawAudit(roster, f.Head.Absent, it.draws, a.cfg.Random) {
		it.audit.open = append(it.audit.open, &subject{region: region, wait: exhibitWait(roster, region)})
	}
	slices.SortStableFunc(it.audit.open, func(x, y *subject) int { return cmp.Compare(y.wait, x.wait) })
}

// exhibitWait guesses how long a region's exhibit takes on a thin link. A stand-in
// has about a number for each pair of a line and a tie.
func exhibitWait(roster *pool.Roster, region int) time.Duration {
	const bytesPerNumber = 8
	t := &roster.Member(pool.Agent(region)).Territory
	transfer := time.Duration(bytesPerNumber*len(t.Lines)*len(t.Ties)) * protocol.AuditByteTime
	return min(protocol.ExhibitWait+transfer, protocol.TimingOf(roster).Slack)
}

// audited reports whether the audit of a dispatch is over, and what it found. Until
// then it asks each replica that is free for another region.
func (a *Agent) audited(roster *pool.Roster, f *protocol.Final) (over bool, failure error) {
	au, now := a.interval.audit, a.clock.Running
	if au == nil || au.final.Header != f.Header {
		return false, nil
	}
	if au.failure != nil || len(au.open) == 0 {
		return true, au.failure
	}
	position, _ := roster.Position(a.self.ID)
	for i := range roster.Replicas {
		to := roster.Replicas[(position+i)%len(roster.Replicas)].Party // agents begin with different replicas
		s := slices.MinFunc(au.open, func(x, y *subject) int { return cmp.Compare(x.next, y.next) })
		if now >= au.asked[to.ID].until && now >= s.next && a.replicas[to.ID].proof == nil {
			s.next, au.asked[to.ID] = now+s.wait, request{s.region, now + time.Duration(len(roster.Replicas))*s.wait}
			a.out.Post(to, &protocol.Inquiry{Final: au.digest, Region: s.region})
		}
	}
	return false, nil
}

// onExhibit checks one region. An exhibit that does not open may have been spoiled
// by its sender, so the agent waits for another. One that opens is the dispatch's own.
func (a *Agent) onExhibit(from int, e *protocol.Exhibit) error {
	roster := a.pool.Current()
	if a.interval == nil {
		return nil
	}
	au := a.interval.audit
	if au == nil || au.digest != e.Final || au.final.Header.Roster != roster.Hash {
		return nil
	}
	if i := slices.IndexFunc(au.open, func(s *subject) bool { return s.region == e.Region }); i >= 0 && au.failure == nil {
		opened, err := e.Open(roster, &au.final.Head, au.holding)
		if err != nil {
			return err
		}
		if err := e.Check(roster, opened); err != nil {
			au.failure = fmt.Errorf("at absent region %d: %w", e.Region, err)
			return nil
		}
		au.open = slices.Delete(au.open, i, i+1)
	}
	if au.asked[from].region == e.Region {
		au.asked[from] = request{}
	}
	return nil
}
