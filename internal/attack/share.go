package attack

import (
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// A once remembers the links, from an agent to a replica, that have been struck.
type once map[[2]pool.Party]bool

// spoils reports whether p is to be spoiled: a fault that strikes once takes
// the first on each link, and lets the agent's repeats through.
func (a *Attack) spoils(o once, p Packet) bool {
	link := [2]pool.Party{p.From, p.To}
	struck := o[link]
	o[link] = true
	return !struck || !a.fault.StrikesOnce()
}

// A falseReport is an agent that tries to frame the leader. It claims to have
// been sent another header, which for want of the leader's key it signs itself.
type falseReport struct {
	*Attack
	shares once
}

func (f *falseReport) Intercept(p Packet) []Packet {
	genuine, ok := p.Message.(*protocol.Share)
	if !ok || !f.due(genuine.Header.Interval, genuine.Header.Round, genuine.Header.Final) {
		return []Packet{p}
	}
	secret, _ := f.secret(p.From, genuine.Header.Roster)
	if secret == nil || !f.spoils(f.shares, p) {
		return []Packet{p}
	}
	s := *genuine
	f.begin(p.From, s.Header.Interval, s.Header.Round)
	s.Header.Update = pool.Digest("attack/invented", &s.Header)
	s.Header.Sign(secret)
	digest := s.Header.Digest()
	s.Signed, s.Share = true, secret.Round.Sign(digest[:])
	return p.carrying(&s)
}

// A badShare is an agent that sends well-formed shares of some other message,
// which only checking the signature can tell from good ones. At the final
// signing it spoils its share of the seal too.
type badShare struct {
	*Attack
	shares, seals once
}

func (b *badShare) Intercept(p Packet) []Packet {
	switch m := p.Message.(type) {
	case *protocol.Share:
		h := &m.Header
		if !m.Signed || !b.due(h.Interval, h.Round, h.Final) {
			break
		}
		secret, _ := b.secret(p.From, h.Roster)
		if secret == nil || !b.spoils(b.shares, p) {
			break
		}
		b.begin(p.From, h.Interval, h.Round)
		if h.Final {
			b.seals[[2]pool.Party{p.From, p.To}] = false
		}
		s, other := *m, pool.Digest("attack/invented", h)
		s.Share = secret.Round.Sign(other[:])
		return p.carrying(&s)
	case *protocol.SealShare:
		link := [2]pool.Party{p.From, p.To}
		if struck, armed := b.seals[link]; !armed || struck || b.stopped {
			break
		}
		b.seals[link] = b.fault.StrikesOnce()
		s := *m
		s.Share[0] ^= 1 // the lowest bit, so that it is still a scalar
		return p.carrying(&s)
	case *protocol.Report:
		if !b.lasts(m.Interval) {
			clear(b.seals)
		}
	}
	return []Packet{p}
}
