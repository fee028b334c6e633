package rounds

import (
	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A Seal gathers the agents' shares of the seal of a new dispatch. Shares go to
// all replicas, so any of them can make the seal. The zero Seal is ready to use.
type Seal struct {
	shares  map[int]musig.Share // by index
	spoiled map[int]bool        // who has sent a bad one
	session *session
	sealed  *pool.Signature
}

// A session is what it takes to tell a good share from a bad one.
type session struct {
	group   *musig.Group
	header  *signed.Header
	signers []int // indices, in the group's order
	index   map[int]int
	nonces  []musig.PublicNonce
}

// Open is called once the dispatch has been checked, with the nonce of each
// region that it covers, in order. Their sum must be the one in the header.
func (s *Seal) Open(roster *pool.Roster, body *signed.Round, nonces []musig.PublicNonce) error {
	group, err := roster.SealGroup(body.Draft.Head.Absent)
	if err != nil {
		return err
	}
	s.session = &session{group: group, header: &body.Header, index: map[int]int{}, nonces: nonces}
	for index := range roster.Agents {
		if body.Absent(index) {
			delete(s.shares, index)
			continue
		}
		s.session.index[index] = len(s.session.signers)
		s.session.signers = append(s.session.signers, index)
	}
	return nil
}

// Add takes an agent's share, unless it has one already. Checking a share by
// itself is slow, so that is done only if it did not come from its own agent, or
// if that agent has sent a bad one before. Add reports false if it fails.
func (s *Seal) Add(index int, share musig.Share, relayed bool) bool {
	if s.Has(index) {
		return true
	}
	if s.session != nil {
		if _, signs := s.session.index[index]; !signs {
			return true
		}
	}
	if (relayed || s.spoiled[index]) && !s.good(index, share) {
		return false
	}
	if s.shares == nil {
		s.shares, s.spoiled = map[int]musig.Share{}, map[int]bool{}
	}
	s.shares[index] = share
	return true
}

func (s *Seal) good(index int, share musig.Share) bool {
	if s.session == nil {
		return false
	}
	i, h := s.session.index[index], s.session.header
	return s.session.group.VerifyShare(i, s.session.nonces[i], h.Nonces, h.Update[:], share)
}

// Share returns an agent's share, unless that is missing or known to be bad.
func (s *Seal) Share(index int) (share musig.Share, ok bool) {
	share, ok = s.shares[index]
	return share, ok
}

// Has reports whether Share would return one.
func (s *Seal) Has(index int) bool {
	_, ok := s.shares[index]
	return ok
}

// Combine returns the seal once every share is in and good, and otherwise nil. It
// also lists the indices whose shares this call has found bad, and dropped.
func (s *Seal) Combine() (seal *pool.Signature, bad []int) {
	if s.sealed != nil || s.session == nil || len(s.shares) < len(s.session.signers) {
		return s.sealed, nil
	}
	shares, h := make([]musig.Share, len(s.session.signers)), s.session.header
	for i, index := range s.session.signers {
		shares[i] = s.shares[index]
	}
	if signature, err := s.session.group.Combine(h.Nonces, h.Update[:], shares); err == nil {
		s.sealed = (*pool.Signature)(&signature)
		return s.sealed, nil
	}
	for i, index := range s.session.signers {
		if !s.good(index, shares[i]) {
			delete(s.shares, index)
			s.spoiled[index], bad = true, append(bad, index)
		}
	}
	return nil, bad
}
