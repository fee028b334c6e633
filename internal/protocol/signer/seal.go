package signer

import (
	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A seal is one MuSig2 signature by every agent that a dispatch covers. It binds nobody, so there
// is nothing to store. But a nonce that signed twice would give away the agent's key. So each is
// drawn for one answer, is kept only in memory, and is erased by the first dispatch that uses it.

// These are an agent's refusals to seal.
const (
	ErrOtherDispatch Refusal = "the header is not for that dispatch"
	ErrNoNonce       Refusal = "the agent has no unused nonce for the round that the dispatch closes on"
)

// A nonce went out with the agent's answer to the round of this ballot.
type nonce struct {
	round  signed.Ballot
	secret *musig.SecretNonce
}

func (a *Agent) drawNonce(round *signed.Header) musig.PublicNonce {
	secret, err := musig.NewNonce(a.random, a.secret().Seal)
	if err != nil {
		panic("signer: the source of randomness failed: " + err.Error())
	}
	a.incarnation.nonces[round.Digest()] = nonce{round.Ballot(), secret}
	return secret.Public()
}

// MaySeal returns nil if the agent could seal the dispatch in a final round. The dispatch must
// close on an earlier round of the same turn, for which the agent's nonce is unused.
func (a *Agent) MaySeal(h *signed.Header, head *dispatch.Head) error {
	if err := a.Heeds(h); err != nil {
		return err
	}
	if !h.Proposes(&signed.Outcome{Head: head}) {
		return ErrOtherDispatch
	}
	if a.incarnation == nil {
		return ErrNoNonce
	}
	n := a.incarnation.nonces[head.Rounds]
	if n.secret == nil || n.round.Turn != h.Turn || n.round.Round >= h.Round {
		return ErrNoNonce
	}
	return nil
}

// Seal returns the agent's share of a dispatch's seal. That says that the region's part is right,
// which the state machine must have checked.
func (a *Agent) Seal(h *signed.Header, head *dispatch.Head) (musig.Share, error) {
	if err := a.MaySeal(h, head); err != nil {
		return musig.Share{}, err
	}
	secret := a.incarnation.nonces[head.Rounds].secret
	a.Decline(head) // no other dispatch gets the nonce, even if this one fails below
	group, err := a.roster().SealGroup(head.Absent)
	if err != nil {
		return musig.Share{}, err
	}
	share, err := group.Sign(a.secret().Seal, secret, h.Nonces, h.Update[:])
	a.sealed[h.Digest()] = err == nil
	if err == nil {
		a.gate.sealed = append(a.gate.sealed, h.Update)
	}
	return share, err
}

// HasSealed reports whether the agent has sealed the dispatch of the header with this digest.
func (a *Agent) HasSealed(header pool.Hash) bool { return a.sealed[header] }

// Decline erases the nonce that a dispatch would use.
func (a *Agent) Decline(head *dispatch.Head) {
	if a.incarnation != nil {
		delete(a.incarnation.nonces, head.Rounds)
	}
}
