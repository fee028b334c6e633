package signed

import (
	"errors"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Query asks the other agents whether they keep a note of a region that its agent's disk lacks. If it has a note, it also
// asks them to keep that. It is for when a replica does not answer: see "Notes of an agent's inputs" in docs/protocol.md.
type Query struct {
	Region  int
	Version int      // of the roster, whose agents are asked
	Run     uint64   // as in a note
	Serial  uint64   // new for each query, so that no reply to an earlier one will do
	Found   Revision // on the disk at the start, or after the last loss
	Lineage Lineage

	// A query with no note changes nothing, and so needs no signature. One with a note must be signed, or a
	// replica could give a note that it had kept back a false lineage, and so have it displace a confirmed one.
	Note      *RevisionNote
	Signature pool.Signature
}

// A Reply is one agent's answer to a query. It has either that agent's signature, which says that it keeps no note which
// the disk lacks and has stored the query's, or else the note that the disk lacks, which speaks for itself.
type Reply struct {
	Region, Keeper int // who asked, and who answers
	Serial         uint64
	Lacked         *RevisionNote
	Signature      pool.Signature
}

// Digest is what the region's agent signs. r is the roster of the query's version.
func (q *Query) Digest(r *pool.Roster) pool.Hash { return q.digest("query", r) }

// ReplyDigest is what an agent signs in reply.
func (q *Query) ReplyDigest(r *pool.Roster) pool.Hash { return q.digest("reply", r) }

func (q *Query) digest(label string, r *pool.Roster) pool.Hash {
	return pool.Digest(label, pool.Fields(func(c *wire.Coder) {
		r.Hash.Code(c)
		q.codeSigned(c)
	}))
}

// Verify checks a query of the roster in force: that it is a member's, and that the member signed what it asks to have kept.
func (q *Query) Verify(p *pool.Pool) error {
	r := p.Current()
	m := r.Member(pool.Agent(q.Region))
	switch n := q.Note; {
	case m == nil:
		return errors.New("the query is of no region in the pool")
	case n == nil:
		return nil
	case n.Region != q.Region:
		return errors.New("the query has another region's note")
	case !m.Keys.Message.Verify(q.Digest(r), q.Signature):
		return errors.New("the region's agent did not sign that query")
	}
	return q.Note.Verify(p)
}

// Lacks reports whether a note of the query's region shows that the disk has lost something.
func (q *Query) Lacks(n *RevisionNote) bool { return n.Run != q.Run && q.Lineage.Lacks(q.Found, n) }

func (q *Query) codeSigned(c *wire.Coder) {
	wire.Uint(c, &q.Region)
	wire.Uint(c, &q.Version)
	wire.Uint(c, &q.Run)
	wire.Uint(c, &q.Serial)
	q.Found.Code(c)
	q.Lineage.Code(c)
	wire.Optional(c, &q.Note)
}

func (q *Query) Code(c *wire.Coder) {
	q.codeSigned(c)
	if q.Note != nil {
		c.Fixed(q.Signature[:])
	}
}

func (r *Reply) Code(c *wire.Coder) {
	wire.Uint(c, &r.Region)
	wire.Uint(c, &r.Keeper)
	wire.Uint(c, &r.Serial)
	wire.Optional(c, &r.Lacked)
	if r.Lacked == nil {
		c.Fixed(r.Signature[:])
	}
}
