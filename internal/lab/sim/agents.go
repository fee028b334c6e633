package sim

import (
	"math"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Spoilers are agents that do all but give a good share of the seal to everyone.
var Spoilers = []Harm{
	spoiler("withheld seal share", func(_ traitor, _ pool.Party, s *message.Share) { s.Sealed = false }),
	spoiler("bad seal share", func(_ traitor, _ pool.Party, s *message.Share) { s.Seal[0] ^= 1 }),
	spoiler("seal share for witnesses only", func(t traitor, to pool.Party, s *message.Share) { s.Sealed = to != t.w.leader().party }),
	// The witnesses then see no reason to leave the region out, and the leader cannot do with it.
	spoiler("bad seal share for the leader only", func(t traitor, to pool.Party, s *message.Share) {
		if to == t.w.leader().party {
			s.Seal[0] ^= 1
		}
	}),
	spoiler("declines to the leader only", func(t traitor, to pool.Party, s *message.Share) {
		if to == t.w.leader().party {
			*s = message.Share{Header: s.Header, Declined: true}
		}
	}),
	BorrowedNonce,
}

func spoiler(name string, spoil func(t traitor, to pool.Party, s *message.Share)) Harm {
	return treachery(name, pool.AgentRole, func(t traitor) plot {
		return func(p packet) []packet {
			if genuine, ok := p.Message.(*message.Share); ok && genuine.Sealed {
				s := *genuine
				spoil(t, p.To, &s)
				return carrying(p, &s)
			}
			return []packet{p}
		}
	})
}

// Dawdler is an agent that gives each answer as late as it thinks that it can.
var Dawdler = treachery("dawdler", pool.AgentRole, func(t traitor) plot {
	timing := limits.TimingOf(t.w.pool.Current())
	delay := pick(t.w.rng, limits.LongGrace, timing.AllowedDelay, timing.Patience/2, timing.Patience) * 9 / 10
	return func(p packet) []packet {
		if _, agentStatus := p.Message.(*message.AgentStatus); p.From == t.party && !agentStatus {
			t.later(delay, p)
			return nil
		}
		return []packet{p}
	}
})

// Partisan is an agent that answers some replicas and never the others. The leader
// and the witnesses then disagree about whether it is there.
var Partisan = treachery("answers some replicas only", pool.AgentRole, func(t traitor) plot {
	kind, favourite := t.w.rng.IntN(3), pick(t.w.rng, t.w.replicas...).party
	return func(p packet) []packet {
		leads := p.To == t.w.leader().party
		if p.From == t.party && ![]bool{leads, !leads, p.To == favourite}[kind] {
			return nil
		}
		return []packet{p}
	}
})

// FalseConfirmer is an agent whose confirmations are of something else.
var FalseConfirmer = treachery("bad confirmations", pool.AgentRole, func(t traitor) plot {
	return func(p packet) []packet {
		if genuine, ok := p.Message.(*signed.Confirmation); ok {
			other := pool.RandomHash(t.w.entropy)
			share := t.secret(other).Round.Sign(other[:])
			return carrying(p, &signed.Confirmation{Digest: other, Share: share}, &signed.Confirmation{Digest: genuine.Digest, Share: share})
		}
		return []packet{p}
	}
})

// Decliner is an agent that finds fault with every dispatch.
var Decliner = treachery("declines everything", pool.AgentRole, func(traitor) plot {
	return func(p packet) []packet {
		if share, ok := p.Message.(*message.Share); ok && share.Header.Final {
			return carrying(p, &message.Share{Header: share.Header, Declined: true})
		}
		return []packet{p}
	}
})

// Parrot is an agent that passes another's shares off as its own, many times.
var Parrot = treachery("duplicate shares", pool.AgentRole, func(t traitor) plot {
	return func(p packet) []packet {
		if own, ok := p.Message.(*message.Share); ok {
			for _, other := range overheard[*message.Share](t.w) {
				if s := *own; other.Header == own.Header && other.Signed && other.Share != own.Share {
					s.Share = other.Share
					return carrying(p, &s, &s, &s)
				}
			}
		}
		return []packet{p}
	}
})

// Flood is an agent that adds to each report a crowd of well-signed others: of
// new incarnations, and of rounds and intervals yet to come.
var Flood = treachery("flood", pool.AgentRole, func(t traitor) plot {
	sent := uint64(0)
	return func(p packet) []packet {
		genuine, ok := p.Message.(*signed.Report)
		if !ok {
			return []packet{p}
		}
		packets := []packet{p}
		for range 4 {
			sent++
			rep := clone(genuine)
			switch rep.Answers = pool.RandomHash(t.w.entropy); t.w.rng.IntN(3) {
			case 0:
				rep.Incarnation += sent
			case 1:
				rep.Incarnation, rep.Round = rep.Incarnation+sent, rep.Round+uint64(sent%100)
			default:
				rep.Interval += sent
			}
			rep.Sign(t.secret(rep.Roster))
			agentStatus := &message.AgentStatus{Challenge: sent, Interval: rep.Interval, AgeMs: math.MaxInt64}
			packets = append(packets, carrying(p, rep, agentStatus, &signed.Confirmation{Digest: rep.Answers})...)
		}
		return packets
	}
})
