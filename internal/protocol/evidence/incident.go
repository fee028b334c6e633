package evidence

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// An Incident is a proof, with one replica's own notes on it.
type Incident struct {
	Proof         *signed.Proof
	DetectedRound uint64 // the newest round that the replica had seen begin
	DetectedMs    int64  // Unix time
	// Recipients has an entry for each header that the proof has Told. It is filled in
	// when the lie's interval is committed, with what this replica was sent by then. Its peers add theirs.
	Recipients [2]signed.Recipients

	digest pool.Hash // of the proof, if NewIncident has worked it out
}

// NewIncident has no notes yet. It remembers the proof's digest, since a proof may be large.
func NewIncident(proof *signed.Proof) Incident { return Incident{Proof: proof, digest: proof.Digest()} }

// Digest is that of the proof.
func (in *Incident) Digest() pool.Hash {
	if in.digest.IsZero() {
		return in.Proof.Digest()
	}
	return in.digest
}
