package signed

import (
	"errors"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Revision says how far an agent's inputs have got: it rises with each change that the agent accepts.
// Each roster starts a new count, above all those of earlier rosters. So whoever comes by a key can
// neither use up the numbers for good, nor outbid the agent once that key is retired.
type Revision struct {
	Version int    `json:"version"` // of the roster
	Count   uint64 `json:"count"`
}

// Before reports whether r is the earlier of two revisions.
func (r Revision) Before(other Revision) bool {
	return r.Version < other.Version || r.Version == other.Version && r.Count < other.Count
}

// A RevisionNote is an agent's word that its disk has held a revision. The replicas keep the newest
// for it, and can withhold a note or show an old one, but cannot invent one. It says nothing of the inputs themselves.
type RevisionNote struct {
	Region int
	Revision
	Run       uint64 // drawn when the agent started, so that it can tell a note that it has signed since
	Author    uint64 // the run that counted this revision, or 0. Two copies of a disk can count to the same number, but not in the same run.
	Signature pool.Signature
}

// Digest is what the agent signs. r is the roster of the note's version.
func (n *RevisionNote) Digest(r *pool.Roster) pool.Hash {
	return pool.Digest("revision", pool.Fields(func(c *wire.Coder) {
		r.Hash.Code(c)
		n.codeSigned(c)
	}))
}

// Verify checks that the region's agent signed the note, with its key in the roster that the note names.
func (n *RevisionNote) Verify(p *pool.Pool) error {
	r, err := p.Version(n.Version)
	if err != nil {
		return err
	}
	if m := r.Member(pool.Agent(n.Region)); m == nil || !m.Keys.Message.Verify(n.Digest(r), n.Signature) {
		return errors.New("the region's agent did not sign that revision of its inputs")
	}
	return nil
}

// Lapsed reports whether the region has been out of the pool since the note's roster. Its number may now be a newcomer's.
func (n *RevisionNote) Lapsed(p *pool.Pool) bool {
	for version := max(n.Version, 1); version <= p.Current().Version; version++ {
		if r, _ := p.Version(version); r.Member(pool.Agent(n.Region)) == nil {
			return true
		}
	}
	return false
}

func (n *RevisionNote) codeSigned(c *wire.Coder) {
	wire.Uint(c, &n.Region)
	wire.Uint(c, &n.Version)
	wire.Uint(c, &n.Count)
	wire.Uint(c, &n.Run)
	wire.Uint(c, &n.Author)
}

func (n *RevisionNote) Code(c *wire.Coder) {
	n.codeSigned(c)
	c.Fixed(n.Signature[:])
}
