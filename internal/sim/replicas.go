package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tieline.dev/tieline/internal/bls"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// DroppedReports is a leader that goes on with an old report of one region.
var DroppedReports = treachery("dropped reports", pool.ReplicaRole, func(t traitor) plot {
	victim := pick(t.w.rng, t.w.agents...).party.ID
	return func(p packet) []packet {
		switch m := p.Message.(type) {
		case *protocol.Report:
			if m.Region == victim && m.Round > 0 {
				return nil
			}
		case *protocol.Materials:
			if p.To == t.party {
				return nil
			}
		}
		return []packet{p}
	}
})

// SplitLog is a leader that hands some witnesses other entries than the rest: a
// refusal in the place of a dispatch, or rubbish, and calls them committed.
var SplitLog = treachery("different ledger entries", pool.ReplicaRole, func(t traitor) plot {
	var victims []*node
	for _, i := range t.w.rng.Perm(t.w.Replicas)[:1+t.w.rng.IntN(t.w.Replicas-1)] {
		victims = append(victims, t.w.replicas[i])
	}
	rubbish := t.w.chance(0.3)
	return func(p packet) []packet {
		var m raftpb.Message
		raw, ok := p.Message.(*protocol.Raft)
		if !ok || !slices.Contains(victims, t.w.byParty[p.To]) || p.To == t.party || proto.Unmarshal(raw.Data, &m) != nil || len(m.Entries) == 0 {
			return []packet{p}
		}
		for _, e := range m.Entries {
			if e.Data = wire.Encode(&protocol.Entry{Refusal: t.refusal()}); rubbish {
				e.Data = e.Data[1:]
			}
			m.Commit = e.Index
		}
		return carrying(p, &protocol.Raft{Data: must(proto.Marshal(&m))})
	}
})

// refusal is a well-formed refusal of the open interval.
func (t traitor) refusal() *protocol.Refusal {
	settled := t.w.referee.Settled()
	inForce, previous := t.w.referee.Outcome(settled).InForce()
	return &protocol.Refusal{Roster: t.w.pool.Current().Hash, First: settled + 1, Last: settled + 1, InForce: inForce, Previous: previous, Reason: "a lie"}
}

// FalseOutcome is a replica that tells everyone, at each final round, that the
// interval is settled, on its own receipt and others that it forges.
var FalseOutcome = treachery("a save that did not happen", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		round, ok := p.Message.(*protocol.Round)
		if !ok || round.Draft == nil {
			return []packet{p}
		}
		packets, roster, d := []packet{p}, t.roster(round.Header.Roster), round.Draft
		secret := t.secret(roster.Hash)
		saved := protocol.Outcome{Head: &d.Head, Seal: secret.Sign(d.Head.Digest()), Parts: d.Parts}
		for _, o := range []protocol.Outcome{saved, {Refusal: t.refusal()}} {
			for _, signers := range [][]*node{{t.node}, t.w.replicas} {
				for _, n := range signers {
					o.AddReceipt(protocol.NewReceipt(&o, roster, n.party.ID, secret))
				}
				packets = append(packets, t.claim(o, d)...)
			}
		}
		return packets
	}
})

func (t traitor) claim(o protocol.Outcome, d *protocol.Draft) []packet {
	packets := t.to(t.w.replicas, &o, &protocol.Records{Records: []*protocol.Record{{Outcome: o}}})
	for i, n := range t.w.agents {
		notice := &protocol.Notice{Latest: o.Summary(), Part: &d.Parts[i], Path: protocol.PartsTree(d.Parts).Path(i)}
		packets = append(packets, t.to([]*node{n}, notice)...)
	}
	return packets
}

// TwoFaced is a replica that says in every heartbeat and view that it refuses
// the interval, and signs so, while its core goes on saving it.
var TwoFaced = treachery("two-faced", pool.ReplicaRole, func(t traitor) plot {
	t.w.denials = true
	return func(p packet) []packet {
		refusal := t.refusal()
		for _, v := range overheard[*protocol.View](t.w) {
			if v.Refusing != nil && v.Refusing.First == refusal.First {
				refusal = v.Refusing
			}
		}
		switch m := p.Message.(type) {
		case *protocol.View:
			v := *m
			v.Refusing, v.Holding = refusal, protocol.Hash{}
			return carrying(p, &v)
		case *protocol.Status:
			if s, o := *m, (protocol.Outcome{Refusal: refusal}); p.From == t.party && p.To.ID%2 == int(t.w.Seed%2) {
				s.Refusing, s.Resolved, s.Voted = refusal.Digest(), true, 0
				o.AddReceipt(protocol.NewReceipt(&o, t.w.pool.Current(), t.party.ID, t.secret(refusal.Roster)))
				return carrying(p, &s, &o)
			}
		}
		return []packet{p}
	}
})

// Framing is a witness that accuses the leader, with all that it can make of
// what the leader has really signed.
var Framing = treachery("framing", pool.ReplicaRole, func(t traitor) plot {
	var last *protocol.Round
	return func(p packet) []packet {
		if status, ok := p.Message.(*protocol.Status); ok && p.From == t.party {
			s := *status
			s.Barred = []pool.Party{t.w.leader().party}
			return carrying(p, &s)
		}
		round, ok := p.Message.(*protocol.Round)
		if !ok || p.To != t.party {
			return []packet{p}
		}
		lie := skewed(round, 0)
		lie.Sign(t.secret(lie.Header.Roster))
		stolen := lie.Header
		stolen.Signature = round.Header.Signature
		materials, _ := t.w.wiretap.materials(round.Inputs)
		proofs := []protocol.Message{
			protocol.ProveEquivocation(round.Header, lie.Header), protocol.ProveEquivocation(round.Header, stolen),
			protocol.ProveEquivocation(round.Header, round.Header),
			protocol.ProveMiscomputation(*lie, materials), protocol.ProveMiscomputation(*round, materials),
		}
		lie.Header = round.Header
		if proofs = append(proofs, protocol.ProveMiscomputation(*lie, materials)); last != nil {
			older, _ := t.w.wiretap.materials(last.Inputs)
			proofs = append(proofs, protocol.ProveEquivocation(last.Header, round.Header), protocol.ProveMiscomputation(*round, older))
		}
		last = round
		return append(t.to(t.w.replicas, proofs...), p)
	}
})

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
			genuine, ok := p.Message.(*protocol.Certificate)
			if !ok || p.From != t.party || p.To.IsReplica() {
				return []packet{p}
			}
			packets := carrying(p, c.make(t, clone(genuine))...)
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
		padded := *c
		padded.Agents.Signers = append(slices.Clone(c.Agents.Signers), 0xff)
		c.Agents.Signers = all
		return []protocol.Message{c, &padded}
	}},
	{"short of witnesses", func(t traitor, c *protocol.Certificate) []protocol.Message {
		own, twice := *c, *c
		own.Witnesses = slices.Repeat([]protocol.Countersignature{*protocol.Countersign(c.Header.Digest(), t.party.ID, t.secret(c.Header.Roster))}, 2)
		c.Witnesses = c.Witnesses[:t.w.Replicas/2-1]
		twice.Witnesses = slices.Repeat(c.Witnesses, 2)
		return []protocol.Message{c, &own, &twice}
	}},
	{"an earlier round's signatures", func(t traitor, c *protocol.Certificate) []protocol.Message {
		old := clone(overheard[*protocol.Certificate](t.w)[0])
		if old.Header == c.Header {
			return nil
		}
		c.Agents, old.Header = old.Agents, c.Header
		return []protocol.Message{c, old}
	}},
	{"every earlier round again", func(t traitor, c *protocol.Certificate) (replays []protocol.Message) {
		for _, old := range overheard[*protocol.Certificate](t.w) {
			for _, r := range overheard[*protocol.Round](t.w) {
				if r.Header == old.Header && r.Header != c.Header && t.w.chance(0.3) {
					replays = append(replays, cut(t.roster(r.Header.Roster), r, t.w.agents[len(t.w.agents)-1].party), old)
				}
			}
		}
		return replays
	}},
	{"a round's certificate for the final one", func(t traitor, c *protocol.Certificate) []protocol.Message {
		list := overheard[*protocol.Certificate](t.w)
		if !c.Header.Final || len(list) < 2 || list[len(list)-2].Header.Final {
			return []protocol.Message{c}
		}
		last, relabelled := list[len(list)-2], clone(list[len(list)-2])
		relabelled.Header = c.Header
		return []protocol.Message{last, relabelled}
	}},
}

// shorten makes a certificate's aggregate a valid one of one agent too few.
func (t traitor) shorten(c *protocol.Certificate) {
	roster, digest, shares := t.roster(c.Header.Roster), c.Header.Digest(), map[int]bls.Share{}
	for i, n := range t.w.agents[:2*t.w.Regions/3] {
		shares[i] = n.keys.For(roster, n.party).Round.Sign(digest[:]) // as that agent has sent it
	}
	c.Agents.Signature, c.Agents.Signers, _ = must(roster.RoundGroup()).Aggregate(digest[:], shares)
}
