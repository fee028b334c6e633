package vault

// An agent has one live copy, and its operator may move that to a standby. Every note carries its copy's term, which is
// the run in which that copy took over, or 0. A copy that is shown a note of a later term stops for good.
//
// A standby gets its term only once its claim is confirmed, and so is above every earlier copy's. Only the region's key
// can sign a note. So a liar can stop no copy whose operator has not moved away from it, and can make nothing of a move
// that was given up.

// A Copy says which of an agent's copies a writer belongs to.
type Copy struct {
	Term    uint64
	Moving  bool // it is a standby that has been told to take over, and has no term yet
	Standby bool // it is the one that the roster lists as such: see copies.go
	Copied  bool // a standby has been made of it
}

// HasStandby reports whether another copy may take over from this one. One that has taken over has left such a copy behind.
func (c Copy) HasStandby() bool { return c.Copied || c.Term != 0 }

// term is 0 for a standby's claim. That names its own run as its term, but only so that the replicas take it.
func (n Note) term() uint64 {
	if n.Seq == 0 && n.Term == n.Run || n.Term == standbyTerm {
		return 0
	}
	return n.Term
}

// supersedes reports whether the shelf shows that a copy, with a key of some era, is no longer the live one.
// A retired key has no say in that.
func (s *shelf) supersedes(era, term uint64) bool {
	later := func(n Note) bool { return n.era() >= era && n.term() > term }
	return (later(s.claim) || later(s.head)) && !s.cfg.Standbys[s.region]
}

// Copy is the writer's. The agent's folder must have its term before anything that the writer has signed leaves.
func (w *Writer) Copy() Copy { return w.copy }

// Superseded reports whether a standby has taken over from this copy.
func (w *Writer) Superseded() bool {
	return !w.copy.Moving && w.shelf.supersedes(w.cfg.Era, w.copy.Term)
}
