package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/bls"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// refusing is how far a replica has got towards refusing the interval.
type refusing struct {
	proposedRefusal *protocol.Entry // the last that is committed in the log
	weighed         *protocol.Entry // the last whose cause it has checked
	askAt           time.Duration
	doubtSince      time.Duration

	refusal *protocol.Entry // the one that it agrees with
	// withoutAbsent is why there is no dispatch without some regions. It stays
	// the reason if they are taken back, and fail again.
	withoutAbsent string

	wary    bool // it may have resolved to refuse, and forgotten
	waverAt time.Duration

	newPledges bool
	pledges    *protocol.Aggregate
	pledged    protocol.Hash // what those are for
}

// wellFormed reports whether a refusal could follow this replica's ledger.
func (r *Replica) wellFormed(f *protocol.Refusal) bool {
	inForce, previous := r.latest.InForce()
	roster, err := r.pool.Roster(f.Roster)
	return err == nil && r.current(roster) && f.First == r.interval.number && f.Last >= f.First &&
		f.InForce == inForce && f.Previous == previous
}

// overdue is the newest interval whose time is up, give or take some slack. It
// is later than the open one if the pool has been down.
func (r *Replica) overdue(slack time.Duration) uint64 {
	it := r.interval
	if !it.open || r.age()+slack < r.giveUp() {
		return 0
	}
	return max(it.number, it.roster.Settings.IntervalAt(r.now.Add(slack-r.giveUp())))
}

// onInfeasible refuses an interval that has no dispatch. If that is for want of
// a region that may yet return, it waits for the region instead.
func (r *Replica) onInfeasible(inputs protocol.Inputs, cause *admm.Infeasible) {
	l := r.interval.leading
	l.obstacle = cause.Error()
	if len(l.absent) > 0 {
		l.obstacle = fmt.Sprintf("with regions %v held at their last outputs, %s", l.absent[:min(len(l.absent), 8)], cause.Error())
	}
	if r.awaitsReturn(inputs) {
		r.interval.withoutAbsent = l.obstacle
	} else {
		r.refuse(r.interval.number, l.obstacle, inputs, cause)
	}
}

func (r *Replica) awaitsReturn(inputs protocol.Inputs) bool {
	for i, in := range inputs {
		if in.Absent && !r.barred[pool.Agent(r.interval.roster.Region(i))] {
			return true
		}
	}
	return false
}

// proposeRefusal is the leader's part once the time is up, or once it has
// agreed to a refusal as a witness.
func (r *Replica) proposeRefusal() {
	it := r.interval
	if it.refusal != nil {
		r.proposeInOldWords(*it.refusal)
		return
	}
	last, reason := r.overdue(0), cmp.Or(it.leading.obstacle, it.withoutAbsent)
	switch {
	case it.proposal != nil:
		// Some agents may have sealed, and cannot pledge. Keep that case apart.
		last, reason = it.number, "the dispatch was not sealed by all in time"
	case last > it.number || it.certified == nil && len(it.marks) == 0 && reason == "":
		reason = "too few agents or replicas were up"
	case reason == "":
		reason = "no dispatch was attested in time"
	}
	r.refuse(last, reason, nil, nil)
}

func (r *Replica) refuse(last uint64, reason string, inputs protocol.Inputs, cause *admm.Infeasible) {
	it := r.interval
	inForce, previous := r.latest.InForce()
	f := &protocol.Refusal{
		Roster: it.roster.Hash, First: it.number, Last: last, InForce: inForce, Previous: previous,
		Reason: strings.ToValidUTF8(reason[:min(len(reason), protocol.MaxReasonBytes)], ""),
	}
	r.proposeInOldWords(protocol.Entry{Refusal: f, Inputs: inputs, Cause: cause})
}

// proposeInOldWords keeps to the wording of any refusal that the log holds. That
// one may be settled already, even if this leader has not seen it committed.
func (r *Replica) proposeInOldWords(e protocol.Entry) {
	it := r.interval
	if it.wording != nil && it.wording.Last <= e.Refusal.Last {
		e.Refusal = it.wording
	}
	it.refusal = &e
	r.propose(e.Refusal.Digest(), &e)
}

// considerRefusal agrees to a committed refusal only for a reason that this
// replica sees for itself. Otherwise a leader could refuse whatever it disliked.
func (r *Replica) considerRefusal() {
	it := r.interval
	e := it.proposedRefusal
	if it.refusal == nil && r.resolved != nil && r.wellFormed(r.resolved) {
		it.refusal = &protocol.Entry{Refusal: r.resolved} // from before a restart
	}
	if e == nil || it.refusal != nil && *it.refusal.Refusal == *e.Refusal {
		it.doubtSince = r.clock
		return
	}
	f, digest := e.Refusal, e.Refusal.Digest()
	slack := min(time.Second, it.roster.Settings.Deadline()/10)
	others := r.countPeers(func(p *peer) bool { return p.status.Refusing == digest })
	switch {
	case f.Last <= r.overdue(slack) || it.refusal != nil && f.Last <= it.refusal.Refusal.Last || others >= it.roster.Majority():
		it.refusal = e
	case r.leads() || r.leader == 0:
		it.doubtSince = r.clock
	case r.since(it.doubtSince) > protocol.ShutOutAfter && r.since(it.advanced) > protocol.ShutOutAfter && !r.solving:
		it.doubtSince = r.clock
		r.depose(fmt.Errorf("it refuses interval %d for no reason that this replica sees", f.Last))
	case e.Cause != nil && f.Last == it.number && it.weighed != e:
		r.weighCause(e)
	}
}

// weighCause checks the leader's claim that the interval is infeasible.
func (r *Replica) weighCause(e *protocol.Entry) {
	it, solver := r.interval, r.solver
	if len(e.Inputs) != len(it.seats) || r.awaitsReturn(e.Inputs) || r.checkStandIns(e.Inputs) != nil || r.solving {
		return
	}
	p, missing := r.lookUp(e.Inputs)
	if len(missing) > 0 {
		if r.every(&it.refusing.askAt, protocol.Retry) {
			r.ask(r.peers[r.leader], missing)
		}
		return
	}
	r.solving, it.weighed = true, e
	r.out.Jobs = append(r.out.Jobs, func() func() {
		proven := solver.CheckInfeasible(p.inputs, e.Cause)
		return func() {
			r.solving = false
			if proven && it.refusal == nil {
				it.refusal = e
			}
		}
	})
}

// agreedRefusal is the refusal that this replica shows to others: it agrees
// with it, it is committed, the replica has not signed for the dispatch, and
// nobody has shown it that the interval is settled already.
func (r *Replica) agreedRefusal() *protocol.Refusal {
	it := r.interval
	if it.refusal == nil || r.vote != nil && r.vote.Saved() || r.shown.Last() >= it.number {
		return nil
	}
	f := it.refusal.Refusal
	if it.proposedRefusal != nil && *it.proposedRefusal.Refusal == *f || r.resolved != nil && *r.resolved == *f {
		return f
	}
	return nil
}

func (r *Replica) onPledge(s *seat, m *protocol.Pledge) {
	if s.pledge == nil || s.pledge.Digest != m.Digest {
		s.pledge, r.interval.newPledges = m, true
	}
}

// gatherPledges aggregates the agents' pledges, once there is a quorum.
func (r *Replica) gatherPledges(f *protocol.Refusal) *protocol.Aggregate {
	it, digest := r.interval, f.PledgeDigest()
	if it.pledged != digest {
		it.pledges, it.pledged, it.newPledges = nil, digest, true
	}
	if it.pledges != nil || !it.newPledges {
		return it.pledges
	}
	it.newPledges = false
	roster, _ := r.pool.Roster(f.Roster)
	shares := map[int]bls.Share{}
	for _, s := range it.seats {
		if i, ok := roster.Position(s.region); ok && s.pledge != nil && s.pledge.Digest == digest && s.pledge.Share != (bls.Share{}) {
			shares[i] = s.pledge.Share
		}
	}
	it.pledges = r.sum(roster, digest, shares, func(position int) {
		it.seat(roster.Region(position)).pledge = &protocol.Pledge{Digest: digest}
	})
	return it.pledges
}

// refusalVote returns the refusal if this replica may sign its receipt.
//
// With the agents' pledges it may at once, for no seal can exist. Without them
// every replica must sign, so one that signed for the dispatch meanwhile would
// leave the interval unsettled for ever. Hence two steps before the receipt:
// all agree, and then all resolve not to be the first to sign for the dispatch.
func (r *Replica) refusalVote() *protocol.Outcome {
	f := r.agreedRefusal()
	if f == nil {
		return nil
	}
	if pledges := r.gatherPledges(f); pledges != nil {
		return &protocol.Outcome{Refusal: f, Pledges: pledges}
	}
	digest := f.Digest()
	all := func(resolved bool) bool {
		return !slices.ContainsFunc(r.honestPeers(), func(p *peer) bool {
			return p.status.Refusing != digest || resolved && !p.status.Resolved || !r.hears(p)
		})
	}
	if (r.resolved == nil || *r.resolved != *f) && all(false) {
		r.resolved = f
		r.out.Put(resolvedKey, f)
	}
	if r.wavers() {
		// It wavers, and peers may count on that, unless all have signed this.
		if r.countPeers(func(p *peer) bool { return p.vote != nil && p.vote.Digest() == digest }) == len(r.honestPeers()) {
			return &protocol.Outcome{Refusal: f}
		}
	} else if r.isResolved() && all(true) {
		return &protocol.Outcome{Refusal: f}
	}
	return nil
}

// isResolved reports whether the replica has resolved to refuse the open interval.
func (r *Replica) isResolved() bool {
	return r.resolved != nil && r.resolved.First == r.interval.number
}
