package sim

import (
	"math"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// Spoilers are agents that do all but give a good share of the seal.
var Spoilers = []Harm{
	spoiler("withheld seal share", func(protocol.SealShare) []protocol.Message { return nil }),
	spoiler("seal share of another session", func(s protocol.SealShare) []protocol.Message {
		s.Sum = s.Nonce
		return []protocol.Message{&s}
	}),
	spoiler("bad seal share", func(s protocol.SealShare) []protocol.Message {
		s.Share[0] ^= 1
		return []protocol.Message{&s}
	}),
	// This one takes back each nonce as it offers it, so that nobody is asked to seal.
	treachery("withdrawn nonce", pool.AgentRole, func(traitor) plot {
		return func(p packet) []packet {
			if share, ok := p.Message.(*protocol.Share); ok && share.Approved {
				return carrying(p, share, &protocol.SealShare{SealRequest: protocol.SealRequest{Nonce: share.Nonce}})
			}
			if _, share := p.Message.(*protocol.SealShare); share {
				return nil
			}
			return []packet{p}
		}
	}),
}

func spoiler(name string, spoil func(protocol.SealShare) []protocol.Message) Harm {
	return treachery(name, pool.AgentRole, func(traitor) plot {
		return func(p packet) []packet {
			if share, ok := p.Message.(*protocol.SealShare); ok {
				return carrying(p, spoil(*share)...)
			}
			return []packet{p}
		}
	})
}

// Decliner is an agent that finds fault with every dispatch.
var Decliner = treachery("declines everything", pool.AgentRole, func(traitor) plot {
	return func(p packet) []packet {
		if share, ok := p.Message.(*protocol.Share); ok && share.Header.Final {
			return carrying(p, &protocol.Share{Header: share.Header, Declined: true})
		}
		return []packet{p}
	}
})

// Parrot is an agent that passes another's shares off as its own, many times.
var Parrot = treachery("duplicate shares", pool.AgentRole, func(t traitor) plot {
	return func(p packet) []packet {
		if own, ok := p.Message.(*protocol.Share); ok {
			for _, other := range overheard[*protocol.Share](t.w) {
				if s := *own; other.Header == own.Header && other.Signed && other.Share != own.Share {
					s.Share = other.Share
					return carrying(p, &s, &s, &s)
				}
			}
		}
		return []packet{p}
	}
})

// Absurd is an agent that signs values that no grid has, or that are no numbers.
var Absurd = treachery("absurd values", pool.AgentRole, func(t traitor) plot {
	value := pick(t.w.rng, math.NaN(), math.Inf(1), math.MaxFloat64, -1e300, 1e30, 1e15)
	return func(p packet) []packet {
		genuine, ok := p.Message.(*protocol.Report)
		if !ok {
			return []packet{p}
		}
		rep := clone(genuine)
		rep.Values.BaseMW[0] = value
		if t.w.Seed%2 == 0 && len(rep.Values.Slopes) > 0 {
			rep.Values.BaseMW[0], rep.Values.Slopes[0][0] = genuine.Values.BaseMW[0], value
		}
		rep.Sign(t.secret(rep.Roster))
		return carrying(p, rep)
	}
})

// Flood is an agent that adds to each report a crowd of well-signed others: of
// new lives, and of rounds and intervals yet to come.
var Flood = treachery("flood", pool.AgentRole, func(t traitor) plot {
	sent := uint64(0)
	return func(p packet) []packet {
		genuine, ok := p.Message.(*protocol.Report)
		if !ok {
			return []packet{p}
		}
		packets := []packet{p}
		for range 4 {
			sent++
			rep := clone(genuine)
			switch rep.Answers = protocol.RandomHash(t.w.entropy); t.w.rng.IntN(3) {
			case 0:
				rep.Life += sent
			case 1:
				rep.Life, rep.Round = rep.Life+sent, rep.Round+uint64(sent%100)
			default:
				rep.Interval += sent
			}
			rep.Sign(t.secret(rep.Roster))
			standing := &protocol.Standing{Challenge: sent, Interval: rep.Interval, AgeMs: math.MaxInt64}
			packets = append(packets, carrying(p, rep, standing, &protocol.Pledge{Digest: rep.Answers})...)
		}
		return packets
	}
})
