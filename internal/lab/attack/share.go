package attack

import (
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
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
	genuine, ok := p.Message.(*message.Share)
	if !ok || !f.due(genuine.Header.Interval, genuine.Header.Round, genuine.Header.Final) {
		return []Packet{p}
	}
	secret, _ := f.loot.secret(p.From, genuine.Header.Roster)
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
// signing it spoils its share of the seal too, and then its confirmation.
type badShare struct {
	*Attack
	shares      once
	unconfirmed once // the links on which it has just spoilt a final round
}

func (b *badShare) Intercept(p Packet) []Packet {
	link := [2]pool.Party{p.From, p.To}
	if c, ok := p.Message.(*signed.Confirmation); ok && b.unconfirmed[link] {
		delete(b.unconfirmed, link)
		if secret, _ := b.loot.secret(p.From, b.loot.Pool().Current().Hash); secret != nil {
			other := pool.Digest("attack/invented", c)
			return p.carrying(&signed.Confirmation{Digest: c.Digest, Share: secret.Round.Sign(other[:])})
		}
	}
	genuine, ok := p.Message.(*message.Share)
	if !ok || !genuine.Signed || !b.due(genuine.Header.Interval, genuine.Header.Round, genuine.Header.Final) {
		return []Packet{p}
	}
	secret, _ := b.loot.secret(p.From, genuine.Header.Roster)
	if secret == nil || !b.spoils(b.shares, p) {
		return []Packet{p}
	}
	s, other := *genuine, pool.Digest("attack/invented", &genuine.Header)
	b.begin(p.From, s.Header.Interval, s.Header.Round)
	s.Share, b.unconfirmed[link] = secret.Round.Sign(other[:]), s.Header.Final
	s.Seal[0] ^= 1 // the lowest bit, so that it is still a scalar
	return p.carrying(&s)
}
