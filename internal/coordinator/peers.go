package coordinator

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// A peer is what a replica holds of another.
type peer struct {
	party   pool.Party
	down    bool
	status  protocol.Status
	heardAt time.Duration
	heard   bool

	roundTrip, promptAt time.Duration

	round *protocol.Round   // the last that it sent, not yet looked at
	vote  *protocol.Outcome // the last that it signed for
	asked map[protocol.Hash]bool

	need      *protocol.Need // its newest requests, not yet answered
	challenge *protocol.Challenge

	answer  *answer // to this start's challenge
	fetched bool    // it has been asked for history, and has not sent any since
	serving bool    // a job is reading history for it

	shunnedUntil, standAt, disruptAt, helpAt, answerAt, relayAt time.Duration
	echoed                                                      uint64
}

// gossip is a replica's side of the statuses that replicas exchange.
type gossip struct {
	sent   protocol.Status
	sendAt time.Duration

	probe     uint64 // the ticket of the newest read
	confirmed uint64

	view protocol.View // the last that the agents were sent
}

// Connected tells the replica that a link has come up.
func (r *Replica) Connected(now time.Time, party pool.Party) {
	r.setTime(now)
	if p := r.peer(party); p != nil {
		p.down, r.sendAt, r.challengeAt = false, 0, 0
	}
}

// Disconnected tells it that a link has closed, which is quicker than a timeout.
func (r *Replica) Disconnected(now time.Time, party pool.Party) {
	r.setTime(now)
	if p := r.peer(party); p != nil {
		p.down = true
	} else if link := r.agents[party.ID]; link != nil && !party.IsReplica() {
		link.connected = false
	}
}

func (r *Replica) peer(party pool.Party) *peer {
	if party.IsReplica() && 0 < party.ID && party.ID < len(r.peers) {
		return r.peers[party.ID]
	}
	return nil
}

// honestPeers are the other replicas, less those proven to lie.
func (r *Replica) honestPeers() []*peer {
	return slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool { return p == nil || r.barred[p.party] })
}

func (r *Replica) countPeers(test func(*peer) bool) (count int) {
	for _, p := range r.peers {
		if p != nil && !r.barred[p.party] && test(p) {
			count++
		}
	}
	return count
}

func (r *Replica) hears(p *peer) bool {
	return p.heard && !p.down && r.since(p.heardAt) < protocol.LeaderTimeout
}

func (r *Replica) toPeers(m protocol.Message) {
	for _, p := range r.honestPeers() {
		r.out.Post(p.party, m)
	}
}

func (r *Replica) onStatus(p *peer, s *protocol.Status) {
	p.status, p.heardAt, p.heard, p.down = *s, r.clock, true, false
	r.timeRoundTrip(p)
	version := r.roster().Version
	if (s.Version < version || s.Version == version && len(r.barred) > 0) && r.every(&p.helpAt, protocol.Retry) {
		if s.Version < version {
			r.out.Post(p.party, &protocol.Amendments{List: r.pool.Since(s.Version)})
		} else {
			r.sendProofs(p)
		}
	}
}

// answerPeers meets each peer's newest requests. They are a few bytes and their
// answers may be megabytes, so a liar could otherwise keep this replica busy.
func (r *Replica) answerPeers() {
	for _, p := range r.peers {
		if p == nil || p.need == nil && p.challenge == nil || !r.every(&p.answerAt, protocol.AnswerEvery) {
			continue
		}
		if p.need != nil {
			r.lend(p, p.need)
		}
		if p.challenge != nil {
			r.meet(p, p.challenge)
		}
		p.need, p.challenge = nil, nil
	}
}

// sendStatus sends a heartbeat, and more whenever there is news.
func (r *Replica) sendStatus() {
	state := r.log.State()
	s := protocol.Status{
		Version: r.roster().Version, HeldBack: !r.active(), Settled: r.latest.Last(),
		Barred: slices.SortedFunc(maps.Keys(r.barred), pool.Party.Compare),
		Term:   state.Term, Leads: r.leads(), Voted: r.voted(), Resolved: r.isResolved(), Probe: r.probe,
	}
	s.LastIndex, s.LastTerm = state.Last()
	if r.active() {
		s.Backs = int(min(state.Vote, pool.MaxReplicas))
		if r.followed.term == state.Term {
			s.Backs = r.followed.leader
		}
		if f := r.agreedRefusal(); f != nil {
			s.Refusing = f.Digest()
		}
		if r.wavers() && r.interval.number > r.refusedThrough {
			s.Wavering = r.interval.number
		}
	}
	news := r.clock >= r.sendAt || !reflect.DeepEqual(s, r.sent)
	if news {
		r.sent, r.sendAt = s, r.clock+protocol.Heartbeat
	}
	for _, p := range r.peers {
		if p != nil && (news || p.echoed != p.status.Probe) {
			status := s
			status.Echo, p.echoed = p.status.Probe, p.status.Probe
			status.MyMs, status.YourMs = r.clock.Milliseconds(), min(p.status.MyMs, math.MaxInt64/2)+r.since(p.heardAt).Milliseconds()
			r.out.Post(p.party, &status)
		}
	}
}

// Read starts a read barrier. Once an Output's Read reaches the ticket, the
// ledger holds every outcome that was settled, anywhere, before this call.
func (r *Replica) Read() (ticket uint64) {
	r.probe++
	return r.probe
}

// voted is the newest interval that the replica may have signed a receipt for.
func (r *Replica) voted() uint64 { return max(r.vote.Last(), r.mayHaveVoted) }

// confirmReads passes the reads that a majority has echoed. An outcome is
// settled by a majority's receipts, so one of those who echoed has signed for
// it, and counts only once this replica has caught up with what it signed. If
// that one lies, a read can be stale, though never wrong.
func (r *Replica) confirmReads() {
	settled := r.latest.Last()
	if r.confirmed == r.probe || !r.active() || max(r.voted(), r.shown.Last()) > settled {
		return
	}
	echoes := []uint64{r.probe}
	for _, p := range r.honestPeers() {
		if s := &p.status; !s.HeldBack && s.Echo <= r.probe && max(s.Settled, s.Voted) <= settled {
			echoes = append(echoes, s.Echo)
		}
	}
	slices.Sort(echoes)
	if spare := len(echoes) - r.roster().Majority(); spare >= 0 && echoes[spare] > r.confirmed {
		r.confirmed, r.out.Read = echoes[spare], echoes[spare]
	}
}
