package message

import (
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// The messages in this file carry committed outcomes from one replica's ledger to
// another's. None of them has a say in what is committed: see history.Mesh.

// Records are outcomes that the receiver's ledger lacks.
type Records struct {
	Outcomes []*signed.Outcome // consecutive
}

// Learned answers Records, and so makes room for the next.
type Learned struct {
	Committed uint64 // the last interval in the sender's ledger
}

// A Fetch asks for the outcome of an interval whose record is damaged on the sender's disk.
type Fetch struct {
	Interval uint64
}

// A Repair answers a Fetch.
type Repair struct {
	Outcome signed.Outcome
}

func (r *Records) Code(c *wire.Coder) {
	// An outcome that is larger than a batch travels alone, as it did when it was committed.
	limit := limits.FetchRecords
	if c.Unread() > limits.FetchBytes {
		limit = 1
	}
	wire.Each(c, &r.Outcomes, limit, wire.Ref[signed.Outcome])
}

func (l *Learned) Code(c *wire.Coder) { wire.Uint(c, &l.Committed) }

func (f *Fetch) Code(c *wire.Coder) { wire.Uint(c, &f.Interval) }

func (r *Repair) Code(c *wire.Coder) { r.Outcome.Code(c) }
