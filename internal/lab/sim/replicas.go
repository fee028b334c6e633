package sim

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// DroppedReports is a leader that goes on with an old report of one region.
var DroppedReports = treachery("dropped reports", pool.ReplicaRole, func(t traitor) plot {
	victim := pick(t.w.rng, t.w.agents...).party.ID
	return func(p packet) []packet {
		switch m := p.Message.(type) {
		case *signed.Report:
			if m.Region == victim && m.Round > 0 {
				return nil
			}
		case *signed.Objects:
			if p.To == t.party {
				return nil
			}
		}
		return []packet{p}
	}
})

// SplitLog is a leader that hands some witnesses other final rounds than the
// rest: a refusal in the place of a dispatch, or one that is not what it says.
var SplitLog = treachery("different ledger entries", pool.ReplicaRole, func(t traitor) plot {
	var victims []*node
	for _, i := range t.w.rng.Perm(t.w.Replicas)[:1+t.w.rng.IntN(t.w.Replicas-1)] {
		victims = append(victims, t.w.replicas[i])
	}
	rubbish, ahead := t.w.chance(0.3), t.w.rng.Uint64N(2)*limits.MaxRoundJump/2
	return func(p packet) []packet {
		round := t.whole(p.Message)
		if round == nil || round.Draft == nil || !slices.Contains(victims, t.w.byParty[p.To]) {
			return []packet{p}
		}
		lie := t.proposal(round.Header.Round + ahead)
		if rubbish {
			lie.Header = round.Header
		}
		return carrying(p, lie)
	}
})

// proposal puts forward a refusal of the open interval, in the present turn.
func (t traitor) proposal(round uint64) *signed.Proposal {
	f := t.refusal()
	p := &signed.Proposal{Refusal: f, Header: signed.Header{
		Roster: f.Roster, Interval: f.First, Turn: t.w.turn, Round: round, Leader: t.party.ID, Previous: f.Previous,
	}}
	p.Bind()
	t.signInChain(&p.Header)
	return p
}

// refusal is a well-formed refusal of the open interval.
func (t traitor) refusal() *signed.Refusal {
	committed := t.w.referee.Committed()
	inForce, previous := t.w.referee.Outcome(committed).InForce()
	return &signed.Refusal{Roster: t.w.pool.Current().Hash, First: committed + 1, Last: committed + 1, InForce: inForce, Previous: previous, Reason: "a lie"}
}

// FalseOutcome is a replica that tells everyone, at each final round, that the
// interval is committed, on its own receipt and others that it forges.
var FalseOutcome = treachery("a save that did not happen", pool.ReplicaRole, func(t traitor) plot {
	var draft *dispatch.Draft
	return func(p packet) []packet {
		if lock, ok := p.Message.(*signed.Lock); ok && lock.Head != nil && p.To.IsReplica() && draft != nil {
			// The seal is genuine now, and the final round's signatures pass for confirmations.
			o := lock.Outcome()
			o.Confirmed, o.Parts = lock.Certificate.Agents, draft.Parts
			o.AddReceipt(signed.NewReceipt(o, t.party.ID, t.secret(o.Voters)))
			return append(t.claim(o, draft), p)
		}
		round, ok := p.Message.(*signed.Round)
		if !ok || round.Draft == nil {
			return []packet{p}
		}
		packets, roster, d := []packet{p}, t.roster(round.Header.Roster), round.Draft
		secret := t.secret(roster.Hash)
		draft = d
		saved := signed.Outcome{Head: &d.Head, Seal: secret.Sign(d.Head.Digest()), Parts: d.Parts}
		for _, o := range []signed.Outcome{saved, {Refusal: t.refusal()}} {
			o.Voters, o.Ballot = roster.Hash, round.Header.Ballot()
			for _, signers := range [][]*node{{t.node}, t.w.replicas} {
				for _, n := range signers {
					o.AddReceipt(signed.NewReceipt(&o, n.party.ID, secret))
				}
				packets = append(packets, t.claim(clone(&o), d)...)
			}
		}
		return packets
	}
})

func (t traitor) claim(o *signed.Outcome, d *dispatch.Draft) []packet {
	packets := t.to(t.w.replicas, o, &message.Records{Outcomes: []*signed.Outcome{o}}, &message.Repair{Outcome: *o})
	for i, n := range t.w.agents {
		decision := &message.Decision{Latest: o.Summary(), Part: &d.Parts[i], Path: dispatch.PartsTree(d.Parts).Path(i)}
		packets = append(packets, t.to([]*node{n}, decision)...)
	}
	return packets
}

// Denier is a replica that answers every probe at once, and says that it knows of
// no lock and no recent outcome. It keeps its receipts to itself, so it alone may
// know that an interval is committed.
var Denier = denial("denies what is newest", func(pool.Party) bool { return true })

// TwoFaced denies to half of the parties only.
var TwoFaced = denial("two-faced", func(p pool.Party) bool { return p.ID%2 == 0 })

func denial(name string, deceives func(pool.Party) bool) Harm {
	return treachery(name, pool.ReplicaRole, func(t traitor) plot {
		committed := t.w.referee.Committed()
		return func(p packet) []packet {
			if p.From != t.party || !deceives(p.To) {
				return []packet{p}
			}
			switch m := p.Message.(type) {
			case *signed.Outcome, *message.Records, *message.Repair, *message.Decision, *dispatch.Body:
				return nil
			case *signed.Lock:
				if m.Certificate.Header.Leader != t.party.ID {
					return nil
				}
			case *message.StatusToAgent:
				v := *m
				v.Committed, v.Locked = committed, signed.Ballot{}
				return carrying(p, &v)
			case *message.ReplicaStatus:
				s := *m
				s.Committed, s.Locked, s.Certified, s.Recovering = committed, signed.Ballot{}, 0, false
				return carrying(p, &s)
			}
			return []packet{p}
		}
	})
}

// Boaster is a member that claims to be further than it can show, so that others
// might wait to catch up with it.
var Boaster = treachery("claims to be ahead", 0, func(t traitor) plot {
	field, by := t.w.rng.IntN(5), pick[uint64](t.w.rng, 1, 1, 50, 1<<30)
	boast := func(p *signed.Progress, rounds ...*uint64) {
		switch field {
		case 0:
			p.Version += int(by)
		case 1:
			p.Turn += by
		case 2:
			p.Committed += by
		case 3:
			p.Locked = signed.Ballot{Turn: p.Turn, Round: by}
		default:
			for _, round := range rounds {
				*round += by
			}
		}
	}
	return func(p packet) []packet {
		if p.From != t.party {
			return []packet{p}
		}
		switch m := p.Message.(type) {
		case *message.AgentStatus:
			s := *m
			boast(&s.Progress, &s.Signed, &s.Certified, &s.Acted)
			return carrying(p, &s)
		case *message.StatusToAgent:
			v := *m
			boast(&v.Progress)
			return carrying(p, &v)
		case *message.ReplicaStatus:
			s := *m
			boast(&s.Progress, &s.Certified)
			return carrying(p, &s)
		}
		return []packet{p}
	}
})

// Framing is a witness that accuses the leader, with all that it can make of
// what the leader has really signed.
var Framing = treachery("framing", pool.ReplicaRole, func(t traitor) plot {
	var last *signed.Round
	return func(p packet) []packet {
		if status, ok := p.Message.(*message.ReplicaStatus); ok && p.From == t.party {
			s := *status
			s.Barred = []pool.Party{t.w.leader().party}
			return carrying(p, &s)
		}
		round, ok := p.Message.(*signed.Round)
		if !ok || p.To != t.party {
			return []packet{p}
		}
		lie := skewed(round, 0)
		lie.Sign(t.secret(lie.Header.Roster))
		stolen := lie.Header
		stolen.Signature = round.Header.Signature
		objects, _ := t.w.wiretap.objects(round.Inputs)
		proofs := []message.Message{
			signed.ProveEquivocation(round.Header, lie.Header), signed.ProveEquivocation(round.Header, stolen),
			signed.ProveEquivocation(round.Header, round.Header),
			signed.ProveMiscomputation(*lie, objects), signed.ProveMiscomputation(*round, objects),
		}
		lie.Header = round.Header
		proofs = append(proofs, signed.ProveMiscomputation(*lie, objects))
		if last != nil {
			older, _ := t.w.wiretap.objects(last.Inputs)
			proofs = append(proofs, signed.ProveEquivocation(last.Header, round.Header), signed.ProveMiscomputation(*round, older))
		}
		last = round
		return append(t.to(t.w.replicas, proofs...), p)
	}
})

// BurntRounds is a witness that signs headers of its own, some way ahead of the
// leader's, in the hope that the interval runs out of round numbers.
var BurntRounds = treachery("burnt round numbers", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		round, ok := p.Message.(*signed.Round)
		if !ok || p.To != t.party || round.Verify(t.w.pool.Current()) != nil {
			return []packet{p}
		}
		own := clone(round)
		own.Header.Leader, own.Header.Round = t.party.ID, own.Header.Round+limits.MaxRoundJump/2
		for t.w.Seed%2 == 1 && signed.LeaderOf(t.w.pool.Current(), own.Header.Turn) != t.party.ID {
			own.Header.Turn++
		}
		setAside(&own.Header)
		own.Sign(t.secret(own.Header.Roster))
		packets := t.to(t.w.replicas, own)
		for _, n := range t.w.agents {
			packets = append(packets, t.to([]*node{n}, cut(t.roster(own.Header.Roster), own, n.party))...)
		}
		return append(packets, p)
	}
})
