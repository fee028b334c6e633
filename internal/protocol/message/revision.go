package message

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Note passes between an agent and a replica. The agent sends its newest note, for the replica to
// keep, or none if it only asks. The replica answers each with the newest note that it has of that agent, if any.
type Note struct {
	Signed *signed.RevisionNote
	// Stored says that the note is on the replica's disk. If it is not, another answer follows once it is.
	Stored bool
	// Displaced is the last note that the agent itself gave the replica, if a peer has since passed on a later
	// one. That may be from an old disk, which counted past what it had lost while this replica was away.
	Displaced *signed.RevisionNote
	// Unsure says that the replica's disk was emptied or restored, and may lack a note that it once stored.
	Unsure bool
}

// Notes has all the notes that a replica keeps, by rising region. They refill a peer that has
// missed some or lost its disk, which an agent that is down could not do. An agent sends those that it keeps of others too.
type Notes struct {
	List []*signed.RevisionNote
	// Unsure says that the sender is a replica which has yet to get all its own notes back.
	Unsure bool
}

// NotesOf lists notes that are kept by region.
func NotesOf(kept map[int]*signed.RevisionNote) *Notes {
	m := new(Notes)
	for _, region := range slices.Sorted(maps.Keys(kept)) {
		m.List = append(m.List, kept[region])
	}
	return m
}

// An Ask has a replica pass an agent's query on to the other agents.
type Ask struct {
	Query  signed.Query
	Agreed bls.Bitmap // by index: those that need not be asked again
}

// Queries are those that a replica passes on to one agent.
type Queries struct {
	List []*signed.Query
}

// Replies go from the agent that was asked to a replica, and from there to each agent that asked.
type Replies struct {
	List []*signed.Reply
}

func (a *Ask) Code(c *wire.Coder) {
	a.Query.Code(c)
	signed.CodeSigners(c, &a.Agreed)
}

func (q *Queries) Code(c *wire.Coder) { wire.Each(c, &q.List, pool.MaxAgents, wire.Ref[signed.Query]) }

func (r *Replies) Code(c *wire.Coder) { wire.Each(c, &r.List, pool.MaxAgents, wire.Ref[signed.Reply]) }

func (r *Note) Code(c *wire.Coder) {
	wire.Optional(c, &r.Signed)
	c.Bool(&r.Stored)
	wire.Optional(c, &r.Displaced)
	c.Bool(&r.Unsure)
}

func (r *Notes) Code(c *wire.Coder) {
	wire.Each(c, &r.List, pool.MaxAgents, wire.Ref[signed.RevisionNote])
	c.Bool(&r.Unsure)
}
