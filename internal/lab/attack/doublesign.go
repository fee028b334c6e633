package attack

import (
	"math"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A doubleSign is an agent that gives the leader its true boundary values for a
// round, and each witness others, so that the lie outlives any replica. Opening reports prove nothing, so it picks
// one that answers a round: at the final signing, the last that it sent.
type doubleSign struct {
	*Attack
	agents map[pool.Party]*signer
}

type signer struct {
	sent   Memory
	leader pool.Party                    // of the newest header that the agent has shown
	last   *signed.Report                // the newest that answers a round
	twin   *signed.Report                // the newest that it has forged twins of
	twins  map[pool.Party]*signed.Report // by replica
}

func (d *doubleSign) Intercept(p Packet) []Packet {
	s := d.agents[p.From]
	if s == nil {
		s = new(signer)
		d.agents[p.From] = s
	}
	switch m := p.Message.(type) {
	case *signed.Report:
		if m = s.sent.Whole(m); m.Round == 0 {
			break
		}
		s.last = m
		if !s.twinned(m) && d.due(m.Interval, m.Round, false) && d.forge(s) && p.To == s.leader &&
			limits.LargeReport(d.loot.Pool().Current(), m.Region, message.Size(m)) {
			return append(d.toWitnesses(s), p) // the core sends them no copy to replace
		}
		if s.twinned(m) && p.To != s.leader {
			return p.carrying(s.twins[p.To])
		}
	case *message.Share:
		h := &m.Header
		s.leader = pool.Replica(h.Leader)
		if h.Final && d.due(h.Interval, h.Round, true) && s.last != nil && s.last.Interval == h.Interval && !s.twinned(s.last) && d.forge(s) {
			return append(d.toWitnesses(s), p)
		}
	}
	return []Packet{p}
}

func (s *signer) twinned(r *signed.Report) bool {
	return s.twin != nil && s.twin.Interval == r.Interval && s.twin.Round == r.Round && s.twin.Incarnation == r.Incarnation
}

// forge signs twins of the agent's last report that offer a few megawatts more.
func (d *doubleSign) forge(s *signer) bool {
	agent := pool.Agent(s.last.Region)
	secret, _ := d.loot.secret(agent, s.last.Roster)
	if secret == nil || s.twin != nil && d.fault.StrikesOnce() {
		return false
	}
	s.twin, s.twins = s.last, map[pool.Party]*signed.Report{}
	for _, m := range d.loot.Pool().Current().Replicas {
		twin := clone(s.last)
		twin.Result = nil // it would not fit the new values, and the twin would be dropped as malformed
		twin.Values.BaseMW[0] += float64(m.Party.ID) * max(1, math.Abs(twin.Values.BaseMW[0])/1000)
		twin.Sign(secret)
		s.twins[m.Party] = twin
	}
	d.begin(agent, s.twin.Interval, s.twin.Round)
	return true
}

func (d *doubleSign) toWitnesses(s *signer) []Packet {
	var packets []Packet
	for _, m := range d.loot.Pool().Current().Replicas {
		if m.Party != s.leader {
			packets = append(packets, Packet{pool.Agent(s.twin.Region), m.Party, s.twins[m.Party]})
		}
	}
	return packets
}
