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

// heedsLateLock reports whether, with late=1 as well, retired keys can make a lock of what only the agents have signed, and the voter
// does not withstand it (Signer.Withstands).
func (c *config) heedsLateLock(s *state, v *voter, replica bool, p vote) bool {
	o := p.outcome()
	if s.halfSigned&p.bit() == 0 || o.isDispatch() && s.sealed&o.bit() == 0 {
		return false
	}
	guards := replica && v.lock != 0 && !v.lock.outcome().isDispatch() && v.lock.outcome() != o
	return !guards || p.ballot() <= v.refused || c.is("LATE_LOCK_RELEASES")
}

// noteRefusal is what a voter stores when it signs a final round (Signer.signFinal). The real replica keeps the ballot of its
// last dispatch apart, and for late locks alone. Here it counts for forged ones too, which only allows more runs.
func (c *config) noteRefusal(v *voter, replica bool, p vote) {
	lockedOnIt := v.lock != 0 && v.lock.outcome() == p.outcome()
	counts := !lockedOnIt || c.is("ANY_REFUSAL_COUNTS")
	if p.outcome().isDispatch() {
		counts = replica && c.late != 0 && !lockedOnIt
	}
	if c.retired != 0 && counts {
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
