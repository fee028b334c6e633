package machine

import (
	"errors"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Record is one entry of a replica's ledger. Only its outcome ever comes from another
// party, and the pool has signed that. The rest is the replica's own, so replicas may
// differ on it, and no message carries a Record.
type Record struct {
	Outcome signed.Outcome
	// Proofs are the digests of the proofs that came to light since the entry before. A liar
	// chooses what its proof holds, so the proofs themselves are kept apart: see package evidence.
	Proofs []pool.Hash

	// These notes are zero if the replica learned the outcome from its peers' history.
	Rounds    uint64
	ElapsedMs int64 // from the opening until this replica committed it
}

// An Entry is a record as the ledger stores it: the outcome of the intervals First to Last. Data is
// an encoded Record.
type Entry struct {
	First, Last uint64
	Data        []byte
}

// ErrDamaged is what a ledger's error wraps if the disk has spoiled an entry.
var ErrDamaged = errors.New("damaged on this disk; it needs another replica's copy")

// MaxProofsPerRecord is how many proofs one record names. Any more wait for the next.
const MaxProofsPerRecord = pool.MaxAgents

// ReadRecord decodes a record from the party's own ledger.
func ReadRecord(data []byte) (*Record, error) {
	r := new(Record)
	if err := wire.DecodeOwn(data, r); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Record) Code(c *wire.Coder) {
	r.Outcome.Code(c)
	wire.List(c, &r.Proofs, MaxProofsPerRecord)
	wire.Uint(c, &r.Rounds)
	wire.Uint(c, &r.ElapsedMs)
}
