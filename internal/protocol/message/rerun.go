package message

import (
	"bytes"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Summons is a replica's call to solve a correction's interval again, in the idle time after a dispatch.
// The binding run never sees one. It speaks for itself, so a liar can only call for what a quorum has allowed.
type Summons struct {
	After      uint64 // the interval of that dispatch
	Correction signed.Correction
	// These are only for an agent, which keeps no old outcomes. First has its part of the dispatch that is
	// to be corrected. Before is the decision that this followed, unless it was the pool's first.
	First, Before *Decision
}

func (s *Summons) Code(c *wire.Coder) {
	wire.Uint(c, &s.After)
	s.Correction.Code(c)
	wire.Optional(c, &s.First)
	wire.Optional(c, &s.Before)
}

// A Rerunning carries a message of a rerun over a link, as an Advisory does an outlook's.
type Rerunning struct {
	Correction pool.Hash // its digest
	Advisory
}

func (r *Rerunning) Code(c *wire.Coder) {
	r.Correction.Code(c)
	r.Advisory.Code(c)
}

var summonsKind, rerunningKind = Encode(new(Summons))[0], Encode(new(Rerunning))[0]

// IsSummons reports whether a frame holds a Summons.
func IsSummons(frame []byte) bool { return len(frame) > 0 && frame[0] == summonsKind }

// IsSummonsAfter reports whether it is for the idle time after an interval. It reads no further than that number.
func IsSummonsAfter(frame []byte, after uint64) bool {
	return bytes.HasPrefix(frame, wire.Append([]byte{summonsKind}, pool.Fields(func(c *wire.Coder) { wire.Uint(c, &after) })))
}

// RerunOf returns the correction that a frame is for, if it holds a Rerunning.
func RerunOf(frame []byte) (correction pool.Hash, ok bool) {
	ok = len(frame) > len(correction) && frame[0] == rerunningKind
	if ok {
		copy(correction[:], frame[1:])
	}
	return correction, ok
}
