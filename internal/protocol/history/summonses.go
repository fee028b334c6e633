package history

import (
	"fmt"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Summonses makes each party's summons to one rerun.
type Summonses struct {
	common        message.Summons
	first, before Chain
}

// NewSummonses takes the dispatch that is to be corrected, and a ledger that ends just before it.
func NewSummonses(p *pool.Pool, after uint64, c *signed.Correction, first *signed.Outcome, before Ledger) (*Summonses, error) {
	s := &Summonses{common: message.Summons{After: after, Correction: *c}, first: Chain{latest: first}}
	s.first.putInForce(p, first)
	s.before.Load(before, p)
	if s.before.Unread() != 0 {
		return nil, fmt.Errorf("the record of interval %d cannot be read", s.before.Unread())
	}
	return s, nil
}

// For returns a party's.
func (s *Summonses) For(party pool.Party) *message.Summons {
	m := s.common
	if party.IsReplica() {
		return &m
	}
	m.First = s.first.Decision(party.ID)
	if s.before.Latest() != nil {
		m.Before = s.before.Decision(party.ID)
	}
	return &m
}
