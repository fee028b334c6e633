package coordinator

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/raftlog"
	"tieline.dev/tieline/internal/wire"
)

// A replica cannot tell that its disk is old. So after every start it is held
// back: it gives no vote, acknowledgement, signature or answer until enough of
// the others have met a fresh challenge, and it has caught up with them.

type rejoining struct {
	heldBack    bool
	founded     bool
	nonce       uint64
	challengeAt time.Duration
	adopted     bool // it has taken over what the answers held

	mayHaveVoted uint64 // see adoptVotes

	lastIndex uint64 // of its Raft log: see resync
	resyncAt  time.Duration
}

// An answer is a peer's protocol.Answer, checked.
type answer struct {
	*protocol.Answer
	log raftlog.State
}

func (r *Replica) onChallenge(p *peer, c *protocol.Challenge) {
	p.status.Resolved, p.status.Wavering = false, 0 // it may have forgotten both
	p.challenge = c
}

func (r *Replica) meet(p *peer, c *protocol.Challenge) {
	r.out.Post(p.party, &protocol.Answer{
		Nonce: c.Nonce, HeldBack: r.heldBack, Founded: r.founded, Leads: r.leads(),
		Log: wire.Encode(r.log.State()), Latest: r.latest.Summary(), Vote: r.vote,
	})
}

func (r *Replica) onAnswer(p *peer, m *protocol.Answer) error {
	if m.Nonce != r.nonce {
		return nil
	}
	a := &answer{Answer: m}
	if err := wire.Decode(m.Log, &a.log); err != nil {
		return err
	}
	if !r.heldBack {
		r.finishResync(p, a)
		return nil
	}
	// Outcomes are believed only with their signatures, so a liar cannot keep
	// this replica waiting for history that does not exist.
	if m.Latest != nil && m.Latest.VerifySummary(r.pool) != nil || m.Vote != nil && m.Vote.VerifySignatures(r.pool) != nil {
		return nil // perhaps an amendment is on its way; it will be asked again
	}
	if m.Vote != nil {
		if err := r.onVote(p, m.Vote); err != nil {
			return err
		}
	}
	p.answer = a
	r.show(m.Latest)
	return nil
}

// rejoin ends the holding back when it may.
func (r *Replica) rejoin() {
	if !r.heldBack {
		return
	}
	if !r.adopted {
		if !r.answered() {
			r.challenge()
			return
		}
		r.adoptLog()
		r.adopted = true
	}
	r.readLog()
	if r.unread != 0 || r.latest.Last() < r.shown.Last() {
		return
	}
	r.adoptVotes()
	if !r.founded {
		r.founded = true
		r.out.Put(foundedKey, pool.Fields(func(c *wire.Coder) { c.Bool(&r.founded) }))
	}
	r.heldBack, r.nonce = false, r.random()
	r.campaignAt = r.clock + time.Duration(r.self.ID)*campaignStagger
	r.event(protocol.Event{Kind: protocol.Rejoined, Interval: r.latest.Last()})
}

func (r *Replica) challenge() {
	if !r.every(&r.challengeAt, protocol.Retry) {
		return
	}
	for _, p := range r.honestPeers() {
		if p.answer == nil || p.answer.HeldBack {
			r.out.Post(p.party, &protocol.Challenge{Nonce: r.nonce})
		}
	}
}

// answered reports whether the answers hold all that this replica may have
// promised. It promised things only as part of a majority, so it must hear from
// enough replicas in good standing to meet every majority in one of its other
// members: both others of three, or three of the other four.
//
// When several have restarted there may not be so many. Then it must hear from
// all, held back or not. Only a minority of disks can be old, so every majority
// still has a member that remembers. A barred replica is not waited for: it
// already counts as the faulty one.
func (r *Replica) answered() bool {
	roster := r.roster()
	standing := r.countPeers(func(p *peer) bool { return p.answer != nil && !p.answer.HeldBack })
	silent := r.countPeers(func(p *peer) bool { return p.answer == nil })
	founded := r.founded || r.countPeers(func(p *peer) bool { return p.answer != nil && p.answer.Founded }) > 0
	return founded && (standing > len(roster.Replicas)-roster.Majority() || silent == 0)
}

// adoptLog takes the newest term and the most up-to-date Raft log that anyone
// holds. It treats its vote in that term as spent, for it may have been cast.
func (r *Replica) adoptLog() {
	own := *r.log.State()
	var logs []*raftlog.State
	for _, p := range r.honestPeers() {
		if p.answer != nil {
			logs = append(logs, &p.answer.log)
		}
	}
	best, term, lowest := own, own.Term, own.Term
	if len(logs) > 0 {
		lowest = max(lowest, slices.MinFunc(logs, func(a, b *raftlog.State) int { return int(a.Term) - int(b.Term) }).Term)
	}
	for _, log := range logs {
		if log.Term <= r.highestTerm(lowest) {
			term = max(term, log.Term)
			if log.Ahead(&best) {
				best = *log
			}
		}
	}
	best.Term, best.Vote = term, uint64(r.self.ID)
	if own.Term == term && own.Vote != 0 {
		best.Vote = own.Vote
	}
	r.log.Replace(best)
}

// adoptVotes takes back the receipts that the others remember. One may be on its
// way to a replica that did not answer, and settle the interval there; so if the
// log shows that the interval was ending, reads do not count on this replica
// until it is over.
func (r *Replica) adoptVotes() {
	if it := r.interval; it.proposal != nil || it.proposedRefusal != nil {
		r.mayHaveVoted = it.number
	}
	for _, p := range r.honestPeers() {
		if p.answer == nil {
			continue
		}
		switch o := p.answer.Vote; {
		case o == nil || !r.follows(o) || r.vote != nil:
		case o.HasReceipt(r.self.ID) && r.whole(o) != nil:
			r.setVote(r.whole(o))
		case !o.Saved():
			r.interval.wary = true // which is no agreement: the peer may be lying
		}
		p.answer = nil
	}
}

// resync asks the leader for its whole log if this replica's has stopped
// following it. Raft cannot mend that by itself if a liar has made the logs
// differ, or if the leader remembers entries that this disk has lost.
func (r *Replica) resync(leader *peer) {
	index, term := r.log.State().Last()
	if index != r.lastIndex || index == leader.status.LastIndex && term == leader.status.LastTerm {
		r.lastIndex, r.resyncAt = index, r.clock+protocol.LeaderTimeout
	} else if r.since(r.ledSince) > protocol.LeaderTimeout && r.every(&r.resyncAt, protocol.LeaderTimeout) {
		r.nonce = r.random()
		r.out.Post(leader.party, &protocol.Challenge{Nonce: r.nonce})
	}
}

// finishResync replaces the log by the leader's, which holds every committed
// entry and all that this replica has acknowledged to it.
func (r *Replica) finishResync(p *peer, a *answer) {
	own := r.log.State()
	if r.leader != p.party.ID || !a.Leads || a.log.Term != own.Term {
		return
	}
	a.log.Vote, r.nonce = own.Vote, r.random()
	r.log.Replace(a.log)
	r.trouble(errors.New("the Raft log had stopped following the leader's, and was replaced by it"))
}
