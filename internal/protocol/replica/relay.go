package replica

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// Every step of an interval waits for all the agents that keep up, and with hundreds of
// agents some link is always slow. But an agent sends each answer to every replica, and
// rarely are all of its links slow. So the replicas pass each other the last few answers.

// A shortfall is what a replica is waiting for at the present step.
type shortfall struct {
	lack  message.GetAnswers
	after time.Duration // it asks only from then on
	again timer.Backoff
	look  timer.Timer
}

// The last answers are few if at most one agent in so many still owes one. Over lossy links they
// trickle in as TCP repairs each, and a peer can pass them on sooner, for a few bytes.
const fewAnswers = 24

// agentsPerMs bounds how often a replica goes through all the agents for that. It may make a step for each answer.
const agentsPerMs = 200

// ask asks the peers for the answers that the replica lacks, once a quorum has answered
// and the rest are few or have stopped coming in.
func (f *shortfall) ask(it *interval, now time.Duration, peers *peers, lack message.GetAnswers, lacks func(index int) bool) {
	roster := it.roster
	if !f.look.Due(now, time.Duration(len(roster.Agents)/agentsPerMs)*time.Millisecond) {
		return
	}
	for index, agent := range roster.Agents {
		if out, _ := it.register.Out(index); !out && lacks(index) {
			lack.Regions = append(lack.Regions, agent.Party.ID)
			if len(lack.Regions) > len(roster.Agents)-roster.Quorum() {
				return
			}
		}
	}
	few := len(roster.Agents) / fewAnswers
	if lack.Round != f.lack.Round || lack.Header != f.lack.Header || max(len(lack.Regions), few) != max(len(f.lack.Regions), few) {
		*f = shortfall{lack: lack, after: now + limits.ShortGrace, look: f.look}
	}
	if len(lack.Regions) > 0 && (len(lack.Regions) <= few || now >= f.after) && f.again.Due(now, limits.Tick) {
		peers.send(&lack)
	}
}

// onGetAnswers passes a peer the answers that have reached this replica but not it. Only the
// leader needs reports and shares of the seal.
func (g *gossip) onGetAnswers(p *peer, lack *message.GetAnswers) {
	it := g.it
	if !g.self.active() || lack.Interval != it.number || !p.relay.Due(g.clock.Running, limits.ShortGrace) {
		return
	}
	var indices []int
	for index, agent := range it.roster.Agents {
		if _, lacking := slices.BinarySearch(lack.Regions, agent.Party.ID); lacking {
			indices = append(indices, index)
		}
	}
	if rd := it.roundStore.Find(lack.Header); rd != nil {
		g.relayShares(p, rd, indices)
	} else if lack.Header.IsZero() && p.party == g.self.leader() && g.mayLend(p) {
		g.relayReports(p, lack.Round, indices)
	}
}

func (g *gossip) relayReports(p *peer, round uint64, indices []int) {
	m := signed.Lent()
	for _, index := range indices {
		if rep := g.it.reports.Newest(index); rep != nil && rep.Round >= round && g.worthRelaying(rep) {
			m.Reports = append(m.Reports, rep.Report)
		}
	}
	if len(m.Reports) > 0 {
		g.lendTo(p, m)
	}
}

// worthRelaying is false for a large report that its agent has only just sent to every replica. The leader's own copy is
// most likely queued on its line, and more copies would lengthen that queue.
func (g *gossip) worthRelaying(rep *rounds.Report) bool {
	sentToAll := !g.link(rep.Region).passesOn(g.it.roster, rep.Report)
	queued := sentToAll && limits.LargeReport(g.it.roster, rep.Region, rep.Cost().Bytes)
	return !queued || g.clock.Since(rep.Arrived) >= limits.LongGrace
}

func (g *gossip) relayShares(p *peer, rd *rounds.Round, indices []int) {
	var keys []int
	for _, index := range indices {
		keys = append(keys, g.it.speakersKey(index))
	}
	m := message.Relay{Header: rd.Digest, Signed: rd.Shares.Sum(keys)}
	for _, index := range indices {
		if share, ok := rd.Seal.Share(index); ok && p.party == g.self.leader() {
			m.Seals = append(m.Seals, message.SealShare{Region: g.it.roster.Region(index), Share: share})
		}
	}
	if m.Signed != nil || len(m.Seals) > 0 {
		g.out.Post(p.party, &m)
	}
}

// onRelay takes the shares that a peer has passed on. The link does not show that they are
// the agents' own, so they are checked. A bad one may be the agent's doing or the peer's,
// and is held against neither. But checks are slow, so that peer gets no more for a while.
func (in *receiver) onRelay(p *peer, m *message.Relay) {
	rd := in.it.roundStore.Find(m.Header)
	if rd == nil || !p.borrow.Due(in.clock.Running, 0) {
		return
	}
	good := in.takeSigners(p, rd, m.Signed)
	if good {
		good = in.takeSeals(rd, m.Seals)
	}
	if !good {
		p.borrow.Set(in.clock.Running + limits.Retry)
	}
}

// takeSigners ends the grace of the agents whose signatures on a round a peer has shown.
// The grace is there to catch a leader that sends some agent another header. That agent
// would not have signed this one, so a lying peer cannot cut its grace short.
func (in *receiver) takeSigners(p *peer, rd *rounds.Round, signed *signed.Aggregate) (good bool) {
	var awaited []int
	for index := range in.it.roster.Agents {
		if signed != nil && signed.Signers.Has(in.it.speakersKey(index)) && in.it.awaitsShare(rd, index) {
			awaited = append(awaited, index)
		}
	}
	if len(awaited) == 0 {
		return true
	}
	group, err := in.it.roster.RoundGroup()
	if err != nil || group.Verify(rd.Digest[:], signed.Signers, signed.Signature) != nil {
		return false
	}
	p.borrow.Set(in.clock.Running + limits.ShortGrace)
	for _, index := range awaited {
		in.it.register.Answer(&rd.Shown, index, in.clock.Running)
	}
	return true
}

// takeSeals fills the gaps in a checked dispatch's seal.
func (in *receiver) takeSeals(rd *rounds.Round, shares []message.SealShare) (good bool) {
	for _, s := range shares {
		if index, ok := in.it.roster.Index(s.Region); ok && rd.Checked && !rd.Seal.Add(index, s.Share, true) {
			return false
		}
	}
	return true
}
