package signed

import (
	"cmp"
	"errors"

	"tieline.dev/tieline/internal/protocol/limits"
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
func (r Revision) Before(other Revision) bool { return r.Compare(other) < 0 }

// Compare sorts revisions from the earliest.
func (r Revision) Compare(other Revision) int {
	return cmp.Or(cmp.Compare(r.Version, other.Version), cmp.Compare(r.Count, other.Count))
}

func (r *Revision) Code(c *wire.Coder) {
	wire.Uint(c, &r.Version)
	wire.Uint(c, &r.Count)
}

// A Lineage says which run of an agent counted each of a disk's revisions, as far back as the disk remembers.
type Lineage struct {
	Newest Revision
	Runs   []Stretch // newest first
}

// A Stretch is the counts of one run. It ends where the next begins.
type Stretch struct {
	Run  uint64 `json:"run,omitempty"`
	From uint64 `json:"from,omitempty"`
}

// Author is the run that counted a revision on the disk, or 0 if the disk does not say.
func (l Lineage) Author(r Revision) uint64 {
	if r.Version != l.Newest.Version || l.Newest.Before(r) {
		return 0
	}
	for _, s := range l.Runs {
		if s.From <= r.Count {
			return s.Run
		}
	}
	return 0
}

// Lacks reports whether a note of an earlier run shows a loss: the disk was found at an earlier revision, or got to the note's by other changes.
func (l Lineage) Lacks(found Revision, n *RevisionNote) bool {
	author := l.Author(n.Revision)
	return found.Before(n.Revision) || author != 0 && author != n.Author
}

func (l *Lineage) Code(c *wire.Coder) {
	l.Newest.Code(c)
	wire.Each(c, &l.Runs, limits.RunsRemembered, func(c *wire.Coder, s *Stretch) {
		wire.Uint(c, &s.Run)
		wire.Uint(c, &s.From)
	})
}

// A RevisionNote is an agent's word that its disk has held a revision. Other parties keep the newest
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
	n.Revision.Code(c)
	wire.Uint(c, &n.Run)
	wire.Uint(c, &n.Author)
}

func (n *RevisionNote) Code(c *wire.Coder) {
	n.codeSigned(c)
	c.Fixed(n.Signature[:])
}
