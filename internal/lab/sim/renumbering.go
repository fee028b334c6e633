package sim

import (
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The leaders in this file send the right content under other headers than their cores signed.

// restated is a round under another header, which the traitor signs.
func (t traitor) restated(r *signed.Round, change func(*signed.Round)) *signed.Round {
	r = clone(r)
	change(r)
	r.Sign(t.secret(r.Header.Roster))
	t.forged(r)
	return r
}

// setAside gives a header a parent that no other has. No witness accepts it then, but it is no half of a proof either.
func setAside(h *signed.Header) { h.Parent = pool.Digest("no parent", new(h.Ballot())) }

// signInChain signs a bound header of the traitor's own making, on the one with the number before. It sets the
// header aside if there is none. So the traitor can make any number of them without being convicted for that.
func (t traitor) signInChain(h *signed.Header) {
	h.Parent = pool.Hash{}
	if h.Round > 1 {
		setAside(h)
	}
	before, known := t.w.wiretap.headers[signed.Slot{Interval: h.Interval, Round: h.Round - 1, Leader: h.Leader}]
	if known && before.SameTurn(h) {
		h.Parent = before.Digest()
	}
	h.Sign(t.secret(h.Roster))
	t.w.wiretap.keep(h)
}

// urged is the round of the traitor's that a packet is cut from or vouches for, or nil.
func (t traitor) urged(p packet) *signed.Round {
	if word, ok := p.Message.(*message.Vouch); ok && p.From == t.party && t.w.wiretap.rounds[word.Header] != nil {
		return t.whole(t.w.wiretap.rounds[word.Header])
	}
	return t.whole(p.Message)
}

// instead is p with its recipient's copy of another round, or with a vouch for that if p has one.
// No agent signs a dispatch that leaves a region out until its leader vouches, and a liar does so at once.
func (t traitor) instead(p packet, r *signed.Round) []packet {
	if p.To.IsReplica() {
		return carrying(p, r)
	}
	word := &message.Vouch{Header: r.Header.Digest()}
	if _, vouches := p.Message.(*message.Vouch); vouches {
		return carrying(p, word)
	}
	own := cut(t.roster(r.Header.Roster), r, p.To)
	if r.Draft != nil && len(r.Draft.Head.Absent) > 0 {
		return carrying(p, own, word)
	}
	return carrying(p, own)
}

// An alias is another header on a dispatch that the core has signed.
type alias struct{ genuine, forged pool.Hash }

// audited has the core serve a victim's audit under either header, or that would never end. It returns nil for any other packet.
func (a alias) audited(p packet, victim pool.Party) []packet {
	if q, ok := p.Message.(*dispatch.AuditRequest); ok && q.Final == a.forged {
		q = new(*q)
		q.Final = a.genuine
		return carrying(p, q)
	}
	if reply, ok := p.Message.(*dispatch.AuditReply); ok && reply.Final == a.genuine && p.To == victim {
		reply = new(*reply)
		reply.Final = a.forged
		return carrying(p, reply, p.Message)
	}
	return nil
}

// Decoy is a leader that sends one agent, just ahead of each round, another under a
// later number. The true one then looks stale, and the core is kept from learning why.
var Decoy = treachery("decoy", pool.ReplicaRole, func(t traitor) plot { return t.decoy(pick(t.w.rng, t.w.agents...).party) })

func (t traitor) decoy(victim pool.Party) plot {
	ahead := pick[uint64](t.w.rng, limits.MaxRoundJump/2, limits.MaxRoundJump-2, limits.MaxRounds)
	decoys := map[signed.Slot]*signed.Round{}
	var last alias
	return func(p packet) []packet {
		if packets := last.audited(p, victim); packets != nil {
			return packets
		}
		if share, ok := p.Message.(*message.Share); ok && decoys[share.Header.Slot()] != nil && decoys[share.Header.Slot()].Header == share.Header {
			return nil
		}
		if _, agentStatus := p.Message.(*message.AgentStatus); agentStatus && p.From == victim && t.leads() {
			return nil
		}
		round := t.urged(p)
		if round == nil || p.To != victim {
			return []packet{p}
		}
		slot := round.Header.Slot()
		if slot.Round += ahead; decoys[slot] == nil {
			decoys[slot] = t.restated(round, func(r *signed.Round) { r.Header.Round = slot.Round; setAside(&r.Header) })
		}
		last = alias{round.Header.Digest(), decoys[slot].Header.Digest()}
		return append(t.instead(p, decoys[slot]), p)
	}
}

// NonceThief has one agent spend its nonce on a dispatch that nobody else is sent.
// Everyone then gets the right one, in the next round, which that agent cannot seal.
var NonceThief = treachery("spends a victim's nonces", pool.ReplicaRole, func(t traitor) plot {
	victim := pick(t.w.rng, t.w.agents...).party
	var genuine, bait, right *signed.Round
	return func(p packet) []packet {
		if h := headerOf(p.Message); right != nil && p.To == t.party && (h != nil || message.Name(p.Message) == "Share") && t.leads() {
			return nil // the core would give itself up
		}
		round := t.urged(p)
		if round == nil || round.Draft == nil {
			return []packet{p}
		}
		if round != genuine {
			genuine = round
			bait = t.restated(round, func(r *signed.Round) {
				r.Header.Round++
				setAside(&r.Header)
				copy(r.Header.Nonces[:32], r.Header.Nonces[32:])
			})
			right = t.restated(round, func(r *signed.Round) { r.Header.Round, r.Header.Parent = r.Header.Round+2, bait.Header.Digest() })
		}
		if p.To == victim {
			return append(t.instead(p, bait), t.instead(p, right)...)
		}
		return t.instead(p, right)
	}
})

// rewriting is a leader that sends everyone another header than its core signed.
// It hides their signatures from the core, and certifies what it can itself.
// A renumbered header on the parent of the core's own would convict it. So it chains
// those, from a round that it shows the witnesses and then drops.
func rewriting(name string, final bool, change func(*signed.Round)) Harm {
	return treachery(name, pool.ReplicaRole, func(t traitor) plot {
		f := &forger{traitor: t, twins: map[pool.Hash]*twin{}}
		rewritten := map[signed.Header]*signed.Round{}
		var last signed.Header
		return func(p packet) []packet {
			round := t.urged(p)
			if p.To == t.party {
				return f.shield(p)
			} else if round == nil || final && round.Draft == nil {
				return []packet{p}
			}
			var dropped []packet
			if rewritten[round.Header] == nil {
				r := clone(round)
				if change(r); r.Header.Round != round.Header.Round {
					if !last.SameTurn(&r.Header) {
						bridge := t.restated(round, func(r *signed.Round) { r.Header.Round++ })
						last, dropped = bridge.Header, t.to(t.w.replicas, bridge)
					}
					r.Header.Parent = last.Digest()
				}
				rewritten[round.Header], last = r, f.sign(r).Header
			}
			return append(dropped, t.instead(p, rewritten[round.Header])...)
		}
	})
}

var (
	// WrongNonces names a false sum of the nonces, so that every share of the seal seems bad.
	WrongNonces = rewriting("a false sum of nonces", true, func(r *signed.Round) { copy(r.Header.Nonces[:32], r.Header.Nonces[32:]) })
	// Backdater misstates when the interval opened, which agents that go by the clock must decline.
	Backdater = rewriting("a false opening time", true, func(r *signed.Round) { r.Draft.Head.OpenedMs-- })
	// Leaper numbers each round nearly as far ahead as agents allow.
	Leaper = rewriting("leaping rounds", false, func(r *signed.Round) { r.Header.Round += limits.MaxRoundJump - 2 })
	// Spendthrift uses the very last round numbers that its turn may begin with.
	Spendthrift = rewriting("the highest round numbers", false, func(r *signed.Round) {
		r.Header.Round = signed.RoundCeiling(r.Header.Turn, 0) - r.Header.Round%2
	})
)
