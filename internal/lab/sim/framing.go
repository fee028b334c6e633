package sim

import (
	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The leaders in this file send only what is right, but at moments that they have
// chosen so that an honest agent cannot answer. If a witness then finds the agent
// late, the leader may leave its region out. They need an interval of many rounds.

// dispatchOf puts the results that answer a round together, as a leader would. It
// returns nil if some region has shown none.
func (t traitor) dispatchOf(closing *signed.Round, number uint64) *signed.Round {
	h, roster := closing.Header, t.roster(closing.Header.Roster)
	answered, results := h.Digest(), make([]*signed.Report, len(roster.Agents))
	for _, rep := range t.w.wiretap.reports {
		if index, _ := roster.Index(rep.Region); rep.Answers == answered && rep.Result != nil {
			results[index] = rep
		}
	}
	r, d := &signed.Round{}, &dispatch.Draft{}
	var nonces []musig.PublicNonce
	for _, rep := range results {
		if rep == nil {
			return nil
		}
		r.Inputs, nonces = append(r.Inputs, signed.Input{Digest: rep.Digest()}), append(nonces, rep.Result.Nonce)
		d.Parts, d.Boundaries, d.Endorsements = append(d.Parts, rep.Part()), append(d.Boundaries, rep.Result.Boundary), append(d.Endorsements, rep.Result.Endorsement)
	}
	d.Head = dispatch.Head{
		Roster: h.Roster, Interval: h.Interval, OpenedMs: roster.Settings.Opening(h.Interval).UnixMilli(),
		Previous: h.Previous, Rounds: answered,
	}
	d.Bind(roster)
	h.Round, h.Parent, h.Nonces = number, pool.Hash{}, must(musig.SumNonces(nonces))
	r.Header, r.Draft = h, d
	r.Sign(t.secret(h.Roster))
	t.forged(r)
	return r
}

// publish sends a round to some nodes.
func (t traitor) publish(r *signed.Round, nodes ...*node) (packets []packet) {
	for _, n := range nodes {
		if n != t.node {
			packets = append(packets, t.instead(packet{From: t.party, To: n.party}, r)...)
		}
	}
	return packets
}

// lend answers a witness's request from all that was ever overheard.
func (t traitor) lend(to pool.Party, need *message.GetByDigest) []packet {
	var m signed.Objects
	var messages []message.Message
	for _, digest := range need.Digests {
		if rep := t.w.wiretap.reports[digest]; rep != nil {
			m.Reports, m.Equivalents = append(m.Reports, rep), append(m.Equivalents, t.w.wiretap.equivalents[rep.Equivalent])
		} else if r := t.w.wiretap.rounds[digest]; r != nil {
			bare := clone(r)
			bare.Parent, messages = nil, append(messages, bare) // an older certificate could crowd it out
		}
	}
	return carrying(packet{From: t.party, To: to}, append(messages, &m)...)
}

// ownRounds follows the updates that the traitor's core issues in one interval.
type ownRounds []*signed.Round

func (l *ownRounds) note(t traitor, p packet) {
	r, ok := p.Message.(*signed.Round)
	if !ok || p.From != t.party || r.Draft != nil || r.Header.Leader != t.party.ID || l.back(0) == r {
		return
	}
	if last := l.back(0); last != nil && last.Header.Interval != r.Header.Interval {
		*l = nil
	}
	*l = append(*l, r)
}

// back is the round so many before the newest, or nil.
func (l ownRounds) back(rounds int) *signed.Round {
	if rounds >= len(l) {
		return nil
	}
	return l[len(l)-1-rounds]
}

// sitsOut keeps up the traitor's heartbeats and little else, while its trap works.
func (t traitor) sitsOut(p packet) []packet {
	switch m := p.Message.(type) {
	case *message.GetByDigest:
		if p.To == t.party {
			return t.lend(p.From, m)
		}
	case *message.ReplicaStatus:
		return []packet{p}
	}
	return nil
}

// Antiquarian makes its dispatch of results so old that the agents may no longer
// hold the nonces that came with them.
var Antiquarian = treachery("a dispatch of old results", pool.ReplicaRole, func(t traitor) plot {
	var rounds ownRounds
	var struck uint64
	return func(p packet) []packet {
		if struck > t.w.referee.Committed() && t.leads() {
			return t.sitsOut(p)
		}
		rounds.note(t, p)
		if old := rounds.back(limits.RoundWindow + 2); old != nil && struck < old.Header.Interval {
			if final := t.dispatchOf(old, rounds.back(0).Header.Round+1); final != nil {
				struck = old.Header.Interval
				return t.publish(final, t.w.nodes...)
			}
		}
		return []packet{p}
	}
})

// Overtaker keeps one update from its victim, and has a final round certified
// before a witness can pass that update on. It shows the victim this later
// certificate, and then hides the final round behind one that it does not finish.
var Overtaker = treachery("a certificate that overtakes an update", pool.ReplicaRole, func(t traitor) plot {
	victim := pick(t.w.rng, t.w.agents...)
	var rounds ownRounds
	var withheld *signed.Round
	var final *twin
	var sent, shown bool
	return func(p packet) []packet {
		if withheld == nil || withheld.Header.Interval <= t.w.referee.Committed() || !t.leads() {
			rounds.note(t, p)
			if withheld = nil; rounds.back(1) != nil && p.To == victim.party && t.whole(p.Message) == rounds.back(0) {
				if r := t.dispatchOf(rounds.back(1), rounds.back(0).Header.Round+8); r != nil {
					withheld, final, sent, shown = rounds.back(0), newTwin(t.roster(r.Header.Roster), r), false, false
					return nil
				}
			}
			return []packet{p}
		}
		if c, ok := p.Message.(*signed.Certificate); ok && c.Header == withheld.Header && !sent {
			sent = true
			for _, n := range t.w.nodes {
				if n != victim {
					t.later(t.w.Latency, t.publish(final.round, n)...)
				}
			}
		}
		if h := headerOf(p.Message); !sent || h != nil && *h == withheld.Header {
			if p.To == victim.party {
				return nil
			}
			return []packet{p}
		}
		if !final.add(p) || shown || len(final.shares) < final.roster.Quorum() || 1+len(final.witnesses) < final.roster.Majority() {
			return t.sitsOut(p)
		}
		shown = true
		cover := t.restated(withheld, func(r *signed.Round) {
			r.Header.Round, r.Inputs[0].Digest = final.round.Header.Round+1, pool.Hash{1} // a report that nobody can find
			r.Header.Parent = final.round.Header.Digest()
		})
		return append(t.publish(cover, t.w.replicas...), t.to([]*node{victim}, final.certificate())...)
	}
})

// Outrunner sends its victim each certificate and no update, and leaves the
// witnesses to learn of certificates as late as they can.
var Outrunner = treachery("certificates without updates", pool.ReplicaRole, func(t traitor) plot {
	victim := pick(t.w.rng, t.w.agents...).party
	return func(p packet) []packet {
		_, certificate := p.Message.(*signed.Certificate)
		if p.From == t.party && (p.To == victim && opensRound(p.Message) || p.To.IsReplica() && certificate) {
			return nil
		}
		return []packet{p}
	}
})

// Rewinder bases an update on a report so old that its victim may no longer hold
// the state behind it, and must start over. It does so again in each new incarnation.
var Rewinder = treachery("updates from forgotten reports", pool.ReplicaRole, func(t traitor) plot {
	victim := pick(t.w.rng, t.w.agents...).party
	const forgotten = 260 // a few more reports than an optimiser keeps
	var incarnation []*signed.Report
	return func(p packet) []packet {
		if _, forwarded := p.Message.(*signed.Objects); forwarded && p.To == t.party && t.leads() {
			return nil
		}
		rep, ok := p.Message.(*signed.Report)
		if !ok || p.From != victim || !t.leads() {
			return []packet{p}
		}
		if rep.Round == 0 {
			incarnation = nil
			return []packet{p}
		}
		if len(incarnation) == 0 || incarnation[len(incarnation)-1].Round < rep.Round {
			if incarnation = append(incarnation, rep); len(incarnation) == forgotten {
				return carrying(p, incarnation[0])
			}
		}
		return nil
	}
})
