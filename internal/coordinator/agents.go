package coordinator

import (
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// An agentLink is what a replica holds of an agent from interval to interval.
type agentLink struct {
	connected  bool
	challenge  uint64
	helpAt     time.Duration
	restartAt  time.Duration // a restart is helped at once, but anyone can claim one
	equivalent *protocol.Equivalent
	early      *protocol.Report // for an interval whose turn has not come

	spoiled   int // how many seals: see noteSpoilers
	spoiledAt uint64
	suspended uint64 // absent up to this interval
}

func (r *Replica) link(region int) *agentLink {
	if r.agents[region] == nil {
		r.agents[region] = new(agentLink)
	}
	return r.agents[region]
}

// onStanding answers an agent that is waiting, with whatever it lacks. Every
// replica does so, which is why a leader cannot starve an agent into silence.
func (r *Replica) onStanding(s *seat, m *protocol.Standing) error {
	it, link, to := r.interval, r.link(s.region), pool.Agent(s.region)
	restarted := link.challenge != m.Challenge
	link.connected, link.challenge = true, m.Challenge
	var err error
	if m.Interval == it.number {
		age := time.Duration(min(m.AgeMs, 2*it.roster.Settings.DeadlineMs)) * time.Millisecond
		if opened := r.now.Add(-age); s.opened.IsZero() || opened.Before(s.opened) {
			s.opened = opened
		}
		// The rounds that leave a region out give its agent nothing to answer.
		if s.absent && s.newest() != nil && r.stuck() {
			r.welcomeBack(s)
		}
		if m.Certificate != nil {
			err = r.onCertificate(m.Certificate)
		}
	}
	mayHelp := r.every(&link.helpAt, protocol.InFlight) || restarted && r.every(&link.restartAt, protocol.InFlight)
	if mayHelp && m.Version < it.roster.Version {
		r.out.Post(to, &protocol.Amendments{List: r.pool.Since(m.Version)})
	}
	if !r.active() {
		return err
	}
	if mayHelp && m.Settled < r.latest.Last() {
		r.out.Post(to, r.notice(s.region))
	}
	view := r.currentView()
	view.Challenge = m.Challenge
	view.Resend = m.Interval == it.number && (s.newest() == nil || s.newest().Digest() != m.Report)
	r.out.Post(to, &view)
	if mayHelp && m.Interval == it.number {
		r.help(s, m)
	}
	return err
}

// help sends an agent the last certified round if it has not acted on it, the
// round under way if it has not answered that, and its request to seal.
func (r *Replica) help(s *seat, m *protocol.Standing) {
	it, to := r.interval, pool.Agent(s.region)
	if rd := it.certified; rd != nil && !rd.header.Final && m.Acted < rd.header.Round && r.since(rd.certifiedAt) >= protocol.InFlight {
		if it.leading != nil {
			it.leading.announces = true
		}
		r.out.Post(to, rd.certificate) // first, so that the agent knows to keep what follows
		r.relay(s, rd)
	}
	rd := it.proposal
	if rd == nil {
		if rd = it.newestBy(r.leader); rd == nil || !rd.checked {
			return
		}
	}
	if r.since(rd.seen) < protocol.InFlight {
		return
	}
	// An approval that the replica holds may date from before the agent restarted.
	certified := m.Certificate != nil && m.Certificate.Header == rd.header
	_, signed := rd.shares[s.position]
	if rd.header.Final && rd.certificate != nil && !certified {
		r.out.Post(to, rd.certificate)
	}
	if rd == it.proposal || rd.header.Final && !(certified && rd.approved[s.position] && s.nonce != nil) || rd.certificate == nil && !signed {
		r.relay(s, rd)
	}
	if l := it.leading; l != nil && l.attempt != nil && it.proposal != nil && s.nonce != nil && *s.nonce == l.attempt.nonces[s.region] {
		r.out.Post(to, l.attempt.request(rd.header.Update, s.region))
	}
}

// relay sends an agent its share of a round, if the round has one for it.
func (r *Replica) relay(s *seat, rd *round) {
	roster, _ := r.pool.Roster(rd.header.Roster)
	position, member := roster.Position(s.region)
	if rd.body == nil || !member || rd.body.Absent(position) {
		return
	}
	if rd.cut == nil {
		rd.cut = cutter(roster, rd.body)
	}
	r.out.Post(pool.Agent(s.region), rd.cut(position))
}

func (r *Replica) currentView() protocol.View {
	it := r.interval
	v := protocol.View{
		Version: it.roster.Version, Settled: r.latest.Last(),
		Term: r.log.State().Term, Leader: r.leader, Refusing: r.agreedRefusal(),
	}
	if it.proposal != nil && it.holding {
		v.Holding = it.proposal.header.Update
	}
	return v
}

// sendViews tells the agents of any change that they would act on.
func (r *Replica) sendViews() {
	v, old := r.currentView(), r.view
	r.view = v
	if v.Version == old.Version && v.Leader == old.Leader && (v.Leader == 0 || v.Term == old.Term) &&
		(v.Holding.IsZero() || v.Holding == old.Holding) && (v.Refusing == nil || v.Refusing == old.Refusing) {
		return
	}
	for _, s := range r.interval.seats {
		if link := r.link(s.region); link.connected {
			view := v
			view.Challenge = link.challenge
			r.out.Post(pool.Agent(s.region), &view)
		}
	}
}

func (r *Replica) sendNotices() {
	for _, s := range r.interval.seats {
		if r.link(s.region).connected {
			r.out.Post(pool.Agent(s.region), r.notice(s.region))
		}
	}
}

func (r *Replica) notice(region int) *protocol.Notice {
	n := &protocol.Notice{Latest: r.latest.Summary(), Part: r.heldPart(region)}
	if !r.latest.Saved() {
		n.InForce = r.inForce.Summary()
	}
	if n.Part != nil {
		n.Path = r.inForceTree().Path(r.heldPosition(region))
	}
	return n
}
