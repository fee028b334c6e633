package sim

import (
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A Counterfeit is what a leader sends in the place of a round's certificate.
type Counterfeit struct {
	name string
	make func(t traitor, genuine *protocol.Certificate) []protocol.Message
}

// Passing makes a leader send counterfeits to one agent, and so leave it to the
// witnesses to tell that agent the truth. The other agents get them first, and
// then the real thing, in case they spoil the checks that agents share.
func Passing(c Counterfeit) Harm {
	return treachery("counterfeit: "+c.name, pool.ReplicaRole, func(t traitor) plot {
		victim := t.w.agents[len(t.w.agents)-1].party
		return func(p packet) []packet {
			genuine, _ := p.Message.(*protocol.Certificate)
			lock, final := p.Message.(*protocol.Lock)
			if final {
				genuine = &lock.Certificate
			}
			if genuine == nil || genuine.Agents == nil || p.From != t.party || p.To.IsReplica() {
				return []packet{p}
			}
			packets := carrying(p, c.make(t, clone(genuine))...)
			for i, q := range packets {
				if counterfeit, ok := q.Message.(*protocol.Certificate); ok && final {
					l := *lock
					l.Certificate, packets[i].Message = *counterfeit, &l
				}
			}
			if p.To == victim {
				return packets
			}
			return append(packets, p)
		}
	})
}

// Counterfeits lists them all.
var Counterfeits = []Counterfeit{
	{"unattested", func(traitor, *protocol.Certificate) []protocol.Message { return nil }},
	{"short of a quorum", func(t traitor, c *protocol.Certificate) []protocol.Message {
		t.shorten(c)
		return []protocol.Message{c}
	}},
	{"a share counted twice", func(t traitor, c *protocol.Certificate) []protocol.Message {
		all := c.Agents.Signers
		t.shorten(c)
		padded := clone(c)
		padded.Agents.Signers = append(padded.Agents.Signers, 0xff)
		c.Agents.Signers = all
		return []protocol.Message{c, padded}
	}},
	{"short of witnesses", func(t traitor, c *protocol.Certificate) []protocol.Message {
		own, twice := *c, *c
		own.Witnesses = slices.Repeat([]protocol.Countersignature{*protocol.Countersign(c.Header.Digest(), t.party.ID, t.secret(c.Header.Roster))}, 2)
		c.Witnesses = c.Witnesses[:t.w.Replicas/2-1]
		twice.Witnesses = slices.Repeat(c.Witnesses, 2)
		return []protocol.Message{c, &own, &twice}
	}},
	{"every replica and no agent", func(t traitor, c *protocol.Certificate) []protocol.Message {
		c.Agents, c.Witnesses = nil, nil
		for _, s := range overheard[*protocol.Countersignature](t.w) {
			if s.Header == c.Header.Digest() && !slices.Contains(c.Witnesses, *s) {
				c.Witnesses = append(c.Witnesses, *s)
			}
		}
		slices.SortFunc(c.Witnesses, func(a, b protocol.Countersignature) int { return a.Witness - b.Witness })
		return []protocol.Message{c}
	}},
	{"an earlier round's signatures", func(t traitor, c *protocol.Certificate) []protocol.Message {
		list := overheard[*protocol.Certificate](t.w)
		if len(list) == 0 || list[0].Header == c.Header {
			return nil
		}
		old := clone(list[0])
		c.Agents, old.Header = old.Agents, c.Header
		return []protocol.Message{c, old}
	}},
	{"every earlier round again", func(t traitor, c *protocol.Certificate) (replays []protocol.Message) {
		for _, old := range overheard[*protocol.Certificate](t.w) {
			for _, r := range overheard[*protocol.Round](t.w) {
				if r.Header == old.Header && r.Header != c.Header && t.w.chance(0.3) {
					replays = append(replays, cut(t.roster(r.Header.Roster), r, t.w.agents[len(t.w.agents)-1].party), old)
					replays = append(replays, replays[len(replays)-2]) // now that it holds the certificate
				}
			}
		}
		return replays
	}},
	{"a round's certificate for the final one", func(t traitor, c *protocol.Certificate) []protocol.Message {
		list := overheard[*protocol.Certificate](t.w)
		if !c.Header.Final || len(list) == 0 {
			return []protocol.Message{c}
		}
		last, relabelled := list[len(list)-1], clone(list[len(list)-1])
		relabelled.Header = c.Header
		return []protocol.Message{last, relabelled}
	}},
}

// shorten makes a certificate's aggregate a valid one of one agent too few.
func (t traitor) shorten(c *protocol.Certificate) {
	roster, digest, shares := t.roster(c.Header.Roster), c.Header.Digest(), map[int]bls.Share{}
	for i, n := range t.w.agents[:roster.Quorum()-1] {
		shares[i] = n.keys.For(roster, n.party).Round.Sign(digest[:]) // as that agent has sent it
	}
	c.Agents.Signature, c.Agents.Signers, _ = must(roster.RoundGroup()).Aggregate(digest[:], shares)
}
