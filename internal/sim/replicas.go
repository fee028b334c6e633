package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/raftlog"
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
			e.Data = wire.Encode(&protocol.Entry{Refusal: t.refusal()})
			if rubbish {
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

// TwoFaced is a replica that tells the agents and half of its peers that it refuses
// the interval, and signs so, while its core goes on saving it with the rest.
var TwoFaced = treachery("two-faced", pool.ReplicaRole, func(t traitor) plot {
	t.w.denials = true
	return func(p packet) []packet {
		refusal := t.refusal()
		for _, v := range overheard[*protocol.View](t.w) {
			if v.Refusing != nil && v.Refusing.First == refusal.First {
				refusal = v.Refusing
			}
		}
		deceived := p.From == t.party && p.To.ID%2 == int(t.w.Seed%2)
		switch m := p.Message.(type) {
		case *protocol.Outcome, *protocol.Records:
			if deceived {
				return nil
			}
		case *protocol.Answer:
			if a := *m; deceived {
				a.Latest, a.Vote = nil, nil
				return carrying(p, &a)
			}
		case *protocol.View:
			v := *m
			v.Refusing, v.Holding = refusal, protocol.Hash{}
			return carrying(p, &v)
		case *protocol.Status:
			if s, o := *m, (protocol.Outcome{Refusal: refusal}); deceived {
				s.Refusing, s.Resolved, s.Voted, s.Settled = refusal.Digest(), true, 0, 0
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
		proofs = append(proofs, protocol.ProveMiscomputation(*lie, materials))
		if last != nil {
			older, _ := t.w.wiretap.materials(last.Inputs)
			proofs = append(proofs, protocol.ProveEquivocation(last.Header, round.Header), protocol.ProveMiscomputation(*round, older))
		}
		last = round
		return append(t.to(t.w.replicas, proofs...), p)
	}
})

// BurntRounds is a witness that signs headers of its own, some way ahead of the
// leader's, in the hope that the interval runs out of round numbers.
var BurntRounds = treachery("burnt round numbers", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		round, ok := p.Message.(*protocol.Round)
		if !ok || p.To != t.party {
			return []packet{p}
		}
		own := clone(round)
		own.Header.Leader, own.Header.Round = t.party.ID, own.Header.Round+protocol.MaxRoundJump/2
		own.Sign(t.secret(own.Header.Roster))
		return append(t.to(t.w.replicas, own), p)
	}
})

// FalseLog answers a replica that has restarted with a Raft log that seems far
// ahead, and has little room left to grow.
var FalseLog = treachery("false Raft log", pool.ReplicaRole, func(t traitor) plot {
	t.w.denials = true
	return func(p packet) []packet {
		genuine, ok := p.Message.(*protocol.Answer)
		if !ok || p.From != t.party {
			return []packet{p}
		}
		var log raftlog.State
		check(wire.Decode(genuine.Log, &log))
		answer, term := *genuine, log.Term+pick[uint64](t.w.rng, 0, 1, 1000, 1<<19)
		for index := uint64(1) << 63; index > 0; index /= 2 {
			for _, index := range []uint64{index * term, index} {
				answer.Log = wire.Encode(&raftlog.State{Term: term, Commit: index, BaseIndex: index, BaseTerm: term})
				if wire.Decode(answer.Log, new(raftlog.State)) == nil {
					answer.Latest, answer.Vote = nil, nil
					return carrying(p, &answer)
				}
			}
		}
		return nil
	}
})

// Decoy is a leader that sends one agent, ahead of each message, two headers of
// rounds far ahead, so that the true round looks stale.
var Decoy = treachery("decoy", pool.ReplicaRole, func(t traitor) plot {
	victim := pick(t.w.rng, t.w.agents...).party
	ahead := uint64(protocol.MaxRounds)
	return func(p packet) []packet {
		rounds := overheard[*protocol.Round](t.w)
		if p.To != victim || len(rounds) == 0 || rounds[len(rounds)-1].Header.Leader != t.party.ID {
			return []packet{p}
		}
		var decoys []protocol.Message
		for range 2 {
			decoy := clone(rounds[len(rounds)-1])
			decoy.Header.Round, ahead = ahead, ahead+1
			if decoy.Draft != nil {
				decoy.Draft.Head.OpenedMs++
			}
			decoy.Sign(t.secret(decoy.Header.Roster))
			decoys = append(decoys, cut(t.roster(decoy.Header.Roster), decoy, victim))
		}
		return append(carrying(p, decoys...), p)
	}
})
