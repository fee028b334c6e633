package replica

import (
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// What is large crosses an agent's line once, and the replicas pass it on: see
// limits.Large. This file has the passing on. The retransmitter asks the agent when that fails.

// passed is what a replica has passed on for one agent, in one interval. It keeps a
// hostile agent from filling the replicas' links.
type passed struct {
	round  uint64 // the newest that a report answered
	others int    // opening reports and lines
}

// passOnReport sends the peers a large report that has come from its own agent. It
// need not be readable yet: its lines may take seconds, and meanwhile the peers would
// ask the agent for copies. It goes on as it was sent, which may be abridged.
func (in *receiver) passOnReport(m, sent *signed.Report) {
	it := in.it
	if !in.link(m.Region).passesOn(it.roster, m) || it.reports.Find(m.Digest()) != nil {
		return
	}
	p := in.passed[m.Region]
	switch rd := it.roundStore.Find(m.Answers); {
	case m.Round == 0 && p.others < 2*limits.MaxIncarnations:
		p.others++
	case m.Round > p.round && rd != nil && rd.Header.Round == m.Round:
		p.round = m.Round
	default:
		return
	}
	in.passed[m.Region] = p
	in.peers.send(&signed.Objects{Reports: []*signed.Report{sent}})
}

// passesOn reports whether a report's agent sends it to only one replica. An agent that misstates its line is like one that
// sends a small report to only one: the others borrow it once a round names it.
func (l *link) passesOn(r *pool.Roster, m *signed.Report) bool {
	return limits.PassedOn(r, m.Region, m.Cost().Bytes, l.agentStatus.LineMbitS)
}

// restore makes a report whole. It returns nil if it cannot, and then asks the agent for the
// whole report if that would help.
//
// A few bytes can stand for a large report, which then has to be hashed before its signature is
// known to be good. So each sender may have one restored for each round that has been issued.
func (in *receiver) restore(from pool.Party, m *signed.Report) (*signed.Report, error) {
	if !m.Abridged() {
		return m, nil
	}
	index, member := in.it.roster.Index(m.Region)
	rd, sender := in.it.roundStore.Find(m.Answers), restorer{from, m.Region}
	if !member || rd == nil || rd.Header.Round != m.Round {
		return nil, nil
	}
	earlier := in.it.reports.Earlier(index, m.Incarnation, m.Values.Abridgement().Since)
	if earlier == nil || m.Round <= in.restored[sender] {
		if !from.IsReplica() && in.it.reports.Answer(index, rd) == nil {
			in.out.Post(from, &message.GetByDigest{Digests: []pool.Hash{m.Answers}})
		}
		return nil, nil
	}
	in.restored[sender] = m.Round
	return m.Restored(in.self.pool(), in.it.roster, earlier.Report)
}

// A restorer is a party that has sent abridged reports of a region.
type restorer struct {
	from   pool.Party
	region int
}

// passOnLines does the same for lines that this replica has asked the agent for.
func (in *receiver) passOnLines(lines *signed.Lines) {
	p, usual := in.passed[lines.Region], limits.LinesBytes(in.it.roster, lines.Region)
	if limits.Large(in.it.roster, usual) && message.Size(lines) <= 2*usual && p.others < 2*limits.MaxIncarnations {
		p.others++
		in.passed[lines.Region] = p
		in.peers.send(lines)
	}
}

// A linesWait is a replica's wait for a large region's lines.
type linesWait struct {
	// from is the replica that fetches them: the one that led when the wait began. A
	// new leader leaves it to finish, since a second copy would halve its speed.
	from   pool.Party
	needed bool // a result has overtaken them
	since  time.Duration
	borrow timer.Backoff
}

// mayAskForLines reports whether this replica should ask an agent for its lines now.
// Until then it asks the replica that should have them, once a result needs them.
func (in *receiver) mayAskForLines(region int, digest pool.Hash) bool {
	it, w := in.it, in.lines[region]
	if !limits.Large(it.roster, limits.LinesBytes(it.roster, region)) {
		return true
	}
	if w == nil {
		w = &linesWait{from: in.self.leader()}
		in.lines[region] = w
	}
	if p := in.peers.find(w.from); p != nil && (!in.peers.hears(p) || p.status.Recovering || in.evidenceStore.Bars(p.party)) {
		w.from = in.self.leader()
	}
	if w.from == in.self.party {
		return true
	}
	if in.topologies.Waiting(region) == nil {
		return false
	}
	if !w.needed {
		w.needed, w.since = true, in.clock.Running
	}
	if w.borrow.Due(in.clock.Running, limits.Retry) {
		in.peers.find(w.from).requests.remind(digest)
	}
	index, _ := it.roster.Index(region)
	return it.register.MayAskForLines(index, in.self.turnsAfter(w.from), in.clock.Since(w.since))
}
