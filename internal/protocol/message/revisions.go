package message

import (
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A GetRevisions asks a replica which revisions it has after one or, with Fetch, for that one. No state machine sees it.
type GetRevisions struct {
	Nonce uint64
	Sum   pool.Hash // of the keys of all that the asker has
	Key   signed.RevisionKey
	Fetch bool
}

// A Revisions answers that.
type Revisions struct {
	Nonce    uint64
	Complete bool                 // the sender vouches that it lacks no revision
	Same     bool                 // the sum is the sender's too, so it lists nothing
	Keys     []signed.RevisionKey // rising; a full page may have another after it
	Encoding []byte               // of the revision that was asked for, if the sender has it whole
}

func (g *GetRevisions) Code(c *wire.Coder) {
	wire.Uint(c, &g.Nonce)
	g.Sum.Code(c)
	g.Key.Code(c)
	c.Bool(&g.Fetch)
}

func (r *Revisions) Code(c *wire.Coder) {
	wire.Uint(c, &r.Nonce)
	c.Bool(&r.Complete)
	c.Bool(&r.Same)
	wire.List(c, &r.Keys, limits.RevisionsListed)
	c.Bytes(&r.Encoding)
}
