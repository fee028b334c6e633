package sim

import (
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A Counterfeit is what a leader sends in the place of a round's certificate.
type Counterfeit struct {
	name string
	make func(t traitor, genuine *signed.Certificate) []message.Message
}

// Passing makes a leader send counterfeits to one agent, and so leave it to the
// witnesses to tell that agent the truth. The other agents get them first, and
// then the real thing, in case they spoil the checks that agents share.
func Passing(c Counterfeit) Harm {
	return treachery("counterfeit: "+c.name, pool.ReplicaRole, func(t traitor) plot {
		victim := t.w.agents[len(t.w.agents)-1].party
		return func(p packet) []packet {
			genuine, _ := p.Message.(*signed.Certificate)
			lock, final := p.Message.(*signed.Lock)
			if final {
				genuine = &lock.Certificate
			}
			if genuine == nil || genuine.Agents == nil || p.From != t.party || p.To.IsReplica() {
				return []packet{p}
			}
			packets := carrying(p, c.make(t, clone(genuine))...)
			for i, q := range packets {
				if counterfeit, ok := q.Message.(*signed.Certificate); ok && final {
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
	{"unattested", func(traitor, *signed.Certificate) []message.Message { return nil }},
	{"short of a quorum", func(t traitor, c *signed.Certificate) []message.Message {
		t.shorten(c)
		return []message.Message{c}
	}},
	{"a share counted twice", func(t traitor, c *signed.Certificate) []message.Message {
		all := c.Agents.Signers
		t.shorten(c)
		padded := clone(c)
		padded.Agents.Signers = append(padded.Agents.Signers, 0xff)
		c.Agents.Signers = all
		return []message.Message{c, padded}
	}},
	{"short of witnesses", func(t traitor, c *signed.Certificate) []message.Message {
		own, twice := *c, *c
		own.Witnesses = slices.Repeat([]signed.Countersignature{*signed.Countersign(c.Header.Digest(), t.party.ID, t.secret(c.Header.Roster))}, 2)
		c.Witnesses = c.Witnesses[:t.w.Replicas/2-1]
		twice.Witnesses = slices.Repeat(c.Witnesses, 2)
		return []message.Message{c, &own, &twice}
	}},
	{"every replica and no agent", func(t traitor, c *signed.Certificate) []message.Message {
		c.Agents, c.Witnesses = nil, nil
		for _, s := range overheard[*signed.Countersignature](t.w) {
			if s.Header == c.Header.Digest() && !slices.Contains(c.Witnesses, *s) {
				c.Witnesses = append(c.Witnesses, *s)
			}
		}
		slices.SortFunc(c.Witnesses, func(a, b signed.Countersignature) int { return a.Witness - b.Witness })
		return []message.Message{c}
	}},
	{"an earlier round's signatures", func(t traitor, c *signed.Certificate) []message.Message {
		list := overheard[*signed.Certificate](t.w)
		if len(list) == 0 || list[0].Header == c.Header {
			return nil
		}
		old := clone(list[0])
		c.Agents, old.Header = old.Agents, c.Header
		return []message.Message{c, old}
	}},
	{"every earlier round again", func(t traitor, c *signed.Certificate) (replays []message.Message) {
		for _, old := range overheard[*signed.Certificate](t.w) {
			for _, r := range overheard[*signed.Round](t.w) {
				if r.Header == old.Header && r.Header != c.Header && t.w.chance(0.3) {
					replays = append(replays, cut(t.roster(r.Header.Roster), r, t.w.agents[len(t.w.agents)-1].party), old)
					replays = append(replays, replays[len(replays)-2]) // now that it holds the certificate
				}
			}
		}
		return replays
	}},
	{"a round's certificate for the final one", func(t traitor, c *signed.Certificate) []message.Message {
		list := overheard[*signed.Certificate](t.w)
		if !c.Header.Final || len(list) == 0 {
			return []message.Message{c}
		}
		last, relabelled := list[len(list)-1], clone(list[len(list)-1])
		relabelled.Header = c.Header
		return []message.Message{last, relabelled}
	}},
}

// shorten makes a certificate's aggregate a valid one of one agent too few.
func (t traitor) shorten(c *signed.Certificate) {
	roster, digest, shares := t.roster(c.Header.Roster), c.Header.Digest(), map[int]bls.Share{}
	for i, n := range t.w.agents[:roster.Quorum()-1] {
		shares[i] = n.keys.For(roster, n.party).Round.Sign(digest[:]) // as that agent has sent it
	}
	c.Agents.Signature, c.Agents.Signers, _ = must(roster.RoundGroup()).Aggregate(digest[:], shares)
}
