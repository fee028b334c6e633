package coordinator

import (
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/raftlog"
)

// election is whom a replica follows. Raft counts the votes; this file decides
// whose Raft messages are heard at all, since Raft itself believes anyone.
type election struct {
	leader     int     // 0 if none
	followed   backing // the last that it followed
	ledSince   time.Duration
	heardAt    time.Duration
	campaignAt time.Duration
	campaigns  int // since it last had a leader
	tickAt     time.Duration
	salt       uint64 // see protocol.Term
}

const (
	// campaignStagger keeps witnesses that lose their leader at the same moment
	// from splitting the vote.
	campaignStagger = 80 * time.Millisecond
	// disruptEvery is how often one peer's word of a newer term unseats a leader.
	disruptEvery = 10 * time.Second
)

func (r *Replica) leads() bool { return r.leader == r.self.ID && r.active() }

func (r *Replica) onRaft(p *peer, raw *protocol.Raft) error {
	if !r.active() {
		return nil // no vote and no acknowledgement
	}
	m, err := r.log.Parse(p.party.ID, raw.Data)
	if err != nil {
		return err
	}
	r.checkLeader()
	if !r.heeds(p, m) {
		return nil
	}
	before := r.log.State().Term
	err = r.log.Step(m)
	switch term := r.log.State().Term; {
	case err != nil:
		r.resyncAt = 0
	case m.Kind == raftlog.FromLeader && m.Term == term && !r.log.Leads():
		r.follow(p.party.ID)
	case term > before:
		r.campaignAt = max(r.campaignAt, r.clock+r.campaignPause()) // let the election run
	}
	return err
}

// heeds decides whether Raft gets to see a message.
func (r *Replica) heeds(p *peer, m *raftlog.Message) bool {
	term := r.log.State().Term
	switch {
	case m.Kind != raftlog.Reply && r.clock < p.shunnedUntil:
		return false
	case m.Kind == raftlog.FromLeader:
		return m.Term < term || r.elected(p.party.ID, m.Term)
	case m.Term > r.highestTerm(term):
		return false
	case m.Kind == raftlog.FromCandidate && r.leader != 0:
		return false
	}
	return m.Term <= term || !m.Binding || r.mayRaiseTerm(p)
}

// highestTerm is as far as one peer's word can take a replica from a term, so
// that a liar cannot use up the terms. The bound follows the clock, which makes
// it nearly the same for all: if it followed only a replica's own term, a liar
// could lead one replica away faster than the others were allowed to follow.
func (r *Replica) highestTerm(from uint64) uint64 {
	return max(from+protocol.MaxTermJump, uint64(max(r.now.Unix(), 0))*protocol.TermsPerSecond)
}

// mayRaiseTerm limits how often one peer's word takes this replica to a new term.
func (r *Replica) mayRaiseTerm(p *peer) bool {
	if r.leader == 0 {
		// A liar may not spoil each election by starting the next.
		return r.every(&p.standAt, 3*r.campaignPause())
	}
	// A peer that has moved on to a later term can only rejoin through a new
	// election, but may not call one after another.
	return r.leads() && r.every(&p.disruptAt, disruptEvery)
}

// campaignPause is how long an election is given. It grows while they fail, in
// case the replicas are far apart.
func (r *Replica) campaignPause() time.Duration {
	return campaignStagger * time.Duration(2+min(r.campaigns/2, 8))
}

// elected reports whether a majority says that it backs a replica in a term.
// Otherwise a liar could lead just by saying so.
func (r *Replica) elected(id int, term uint64) bool {
	backers := 1 + r.countPeers(func(p *peer) bool { return p.party.ID != id && p.status.Term == term && p.status.Backs == id })
	if state := r.log.State(); state.Term == term && (state.Vote == uint64(id) || r.followed == backing{term, id}) {
		backers++
	}
	return backers >= r.roster().Majority()
}

// A backing is a leader and its term.
type backing struct {
	term   uint64
	leader int
}

func (r *Replica) follow(id int) {
	term := r.log.State().Term
	r.heardAt = r.clock
	if r.leader != id || r.followed.term != term {
		// Taking a leader back does not give it more time, or witnesses that lose
		// patience by turns would never be against it together.
		if r.followed != (backing{term, id}) {
			r.ledSince = r.clock
		}
		r.leader, r.followed, r.campaigns = id, backing{term, id}, 0
		r.event(protocol.Event{Kind: protocol.Following, Party: pool.Replica(id)})
	}
}

// depose turns a witness against its leader, without proof. It takes a majority
// to elect another, so a witness that is mistaken only sits out for a moment.
func (r *Replica) depose(reason error) {
	if r.leader == 0 || r.leads() {
		return
	}
	r.peers[r.leader].shunnedUntil = r.clock + protocol.Distrust
	r.event(protocol.Event{Kind: protocol.Deposed, Party: pool.Replica(r.leader), Detail: reason.Error()})
	r.interval.witnessing = nil
	r.loseLeader()
}

func (r *Replica) loseLeader() {
	n := len(r.roster().Replicas)
	turn := (r.self.ID - r.leader - 1 + n) % n
	r.leader, r.campaignAt = 0, r.clock+time.Duration(turn)*campaignStagger
	r.trouble(r.log.Forget())
}

// checkLeader notices that this replica has won or lost, or that its leader is
// gone. A barred leader is dropped at once, with no timeout.
func (r *Replica) checkLeader() {
	term := r.log.State().Term
	switch {
	case r.log.Leads() && r.countPeers(func(p *peer) bool { return p.status.Term > term }) < r.roster().Majority():
		r.follow(r.self.ID)
	case r.leader == 0:
	case r.leader == r.self.ID || r.followed.term != term:
		r.loseLeader()
	case r.barred[pool.Replica(r.leader)]:
		r.event(protocol.Event{Kind: protocol.Deposed, Party: pool.Replica(r.leader), Detail: "it is barred"})
		r.loseLeader()
	case r.peers[r.leader].resigned(term) || r.since(r.heardAt) > protocol.LeaderTimeout:
		r.loseLeader()
	}
}

// resigned reports whether the leader of a term is known to lead no longer.
func (p *peer) resigned(term uint64) bool {
	return p.down || p.status.HeldBack || p.status.Term >= term && !p.status.Leads
}

func (r *Replica) elect() {
	if r.every(&r.tickAt, protocol.Heartbeat) {
		r.trouble(r.log.Tick())
	}
	r.checkLeader()
	if r.leader == 0 && r.clock >= r.campaignAt {
		r.campaignAt = r.clock + r.campaignPause() + time.Duration(r.random()%uint64(r.campaignPause()))
		r.campaigns++
		r.trouble(r.log.Campaign())
		r.checkLeader()
	}
	if r.leader != 0 && !r.leads() {
		r.resync(r.peers[r.leader])
	}
}

// flushLog hands on what Raft has to store and send. It comes after the status,
// which tells the peers whom this replica backs.
func (r *Replica) flushLog() {
	state, messages := r.log.Drain()
	if state != nil {
		r.out.Put(raftKey, state)
	}
	for _, m := range messages {
		if to := pool.Replica(m.To); !r.barred[to] {
			r.out.Post(to, &protocol.Raft{Data: m.Data})
		}
	}
}
