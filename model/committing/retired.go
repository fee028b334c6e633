package committing

// With retired=1, whoever has the replicas' old keys can forge a lock on any refusal in any ballot. Such a lock can be
// shown to a voter with a final round, but no voter confirms or adopts it. Here that holds from the first ballot on,
// and the genuine locks keep their force, which only allows more runs.

// signShownAForgery is sign, with the latest forged lock on p's outcome that the voter would heed (Signer.credit).
func (c *config) signShownAForgery(v *voter, replica bool, p vote) bool {
	ballot := p.ballot() - 1
	if !v.adopted && !c.is("FORGERY_RELEASES") { // an agent that has only adopted its lock heeds any
		ballot = min(ballot, v.refused)
	}
	return c.retired != 0 && !p.outcome().isDispatch() && ballot != 0 && c.sign(v, replica, p, voteFor(int(ballot), p.outcome()))
}

// noteRefusal is what a voter stores when it signs a final round (Signer.signFinal).
func (c *config) noteRefusal(v *voter, p vote) {
	lockedOnIt := v.lock != 0 && v.lock.outcome() == p.outcome()
	if c.retired != 0 && !p.outcome().isDispatch() && (!lockedOnIt || c.is("ANY_REFUSAL_COUNTS")) {
		v.refused = p.ballot()
	}
}

// noteLeft is what a voter stores when it adopts a lock on another outcome (Signer.adopt). The real one stores the last ballot
// in which it signed for a refusal. Here it is the last in which it signed for anything, which only allows more runs.
func (c *config) noteLeft(v *voter, p vote) {
	moves := p.ballot() > v.lock.ballot() && p.outcome() != v.lock.outcome()
	if c.retired != 0 && v.lock != 0 && moves {
		v.refused = v.promised
	}
}

// reaffirm has a voter that has committed a refusal sign and confirm it again, whatever it has promised (Reaffirm and Reconfirm).
func (c *config) reaffirm(s *state, v *voter, replica bool, p vote) bool {
	if o := p.outcome(); c.retired == 0 || o.isDispatch() || s.committed&o.bit() == 0 && !c.is("REAFFIRM_ANYTHING") {
		return false
	}
	v.signed |= p.bit()
	if replica || c.receipted(c.receipts(s, p), p.outcome()) {
		v.confirmed |= p.bit()
	}
	return true
}
