package coordinator

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol"
)

// watchLeader deposes a leader that is alive but gets nowhere. It may be
// innocent; a change of leader costs a fraction of a second.
func (r *Replica) watchLeader() {
	it := r.interval
	if r.leader == 0 || !it.open {
		return
	}
	reign := r.since(r.ledSince)
	newest := it.newestBy(r.leader)
	switch {
	case min(reign, r.since(it.advanced)) > r.stallTimeout():
		it.stalls++
		r.depose(errors.New("the interval has stalled"))
	case !it.hurried && r.peers[r.leader].lags():
		it.hurried = true
		r.depose(errors.New("its link is far slower than the other replicas'"))
	case min(reign, r.age()) > max(it.roster.Settings.Deadline()/2, protocol.StallTimeout):
		r.depose(errors.New("it has spent half of the deadline"))
	case it.refusal == nil && min(reign, r.age()-r.giveUp()) > protocol.ShutOutAfter:
		r.depose(errors.New("it neither saves nor refuses the interval"))
	case newest != nil && newest.body == nil && newest.certificate == nil && min(reign, r.since(newest.seen)) > protocol.ShutOutAfter &&
		newest.header.Term.Raft() >= r.log.State().Term:
		r.depose(errors.New("it sends agents a header that it does not show the witnesses"))
	}
}

// stallTimeout is short once the dispatch is committed, or ready to be: nothing
// is left that an honest leader would wait seconds for. It doubles each time,
// since the work may just be slow, and the next leader starts it over.
func (r *Replica) stallTimeout() time.Duration {
	it, timeout := r.interval, protocol.StallTimeout
	if rd := it.certified; it.proposal != nil || rd != nil && rd.approvedByAll() {
		timeout = protocol.SealTimeout
	}
	return min(timeout, it.roster.Settings.Deadline()*2/3) << it.stalls // or a short deadline would always come first
}

func (rd *round) approvedByAll() bool {
	return rd.body != nil && rd.header.Final && len(rd.approved)+len(rd.body.Draft.Head.Absent) >= len(rd.body.Draft.Parts)
}

// timeRoundTrip measures the way to a peer and back, from its status, and notes
// whether that is in line with the other peers'. A replica whose own link is
// slow finds them all alike.
func (r *Replica) timeRoundTrip(p *peer) {
	p.roundTrip = r.clock - time.Duration(min(p.status.YourMs, r.clock.Milliseconds()))*time.Millisecond
	var others []time.Duration
	for _, q := range r.honestPeers() {
		if q != p && r.hears(q) {
			others = append(others, q.roundTrip)
		}
	}
	slices.Sort(others)
	// This replica and enough others must be able to do better without it.
	if needed := r.roster().Majority() - 1; len(others) < needed || p.roundTrip <= 2*others[needed-1]+protocol.Heartbeat {
		p.promptAt = r.clock
	}
}

// lags reports whether every status of a peer has been slow for a while. One
// that is merely busy answers promptly now and then.
func (p *peer) lags() bool { return p.heardAt-p.promptAt > protocol.LeaderTimeout }
