package message

import (
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// The messages in this file carry committed outcomes from one replica's ledger to
// another's. None of them has a say in what is committed: see history.Mesh.

// Records is a Raft append or heartbeat, with the outcomes that the append's entries
// stand for. The few fields that the library needs travel in our own encoding, so
// that it never parses a peer's bytes.
type Records struct {
	Heartbeat bool
	After     uint64            // the index of the Raft entry that the append follows
	Outcomes  []*signed.Outcome // consecutive
}

// Learned is Raft's answer to Records.
type Learned struct {
	Heartbeat bool   // it answers a heartbeat, and not an append
	Rejects   bool   // the append followed an entry that the sender lacks
	Index     uint64 // of the last entry that it took, or of the one that it lacks
	Last      uint64 // the index of its newest entry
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
	c.Bool(&r.Heartbeat)
	wire.Uint(c, &r.After)
	// An outcome that is larger than a batch travels alone, as it did when it was committed.
	limit := limits.FetchRecords
	if c.Unread() > limits.FetchBytes {
		limit = 1
	}
	wire.Each(c, &r.Outcomes, limit, wire.Ref[signed.Outcome])
}

func (l *Learned) Code(c *wire.Coder) {
	c.Bool(&l.Heartbeat)
	c.Bool(&l.Rejects)
	wire.Uint(c, &l.Index)
	wire.Uint(c, &l.Last)
}

func (f *Fetch) Code(c *wire.Coder) { wire.Uint(c, &f.Interval) }

func (r *Repair) Code(c *wire.Coder) { r.Outcome.Code(c) }
