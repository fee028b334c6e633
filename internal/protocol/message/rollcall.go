package message

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A RollCall asks whether a copy of an agent is running. A folder that starts as that copy sends it to each replica,
// in a visit, and the replica passes it down that copy's link.
type RollCall struct {
	Nonce pool.Hash
}

// A Present answers it, and goes back the same way. A replica that has no link to the agent sends one with no signature.
type Present struct {
	RollCall
	Signature pool.Signature
}

// Digest is what one copy of an agent signs, in the pool with this fingerprint. It names the copy, since the other has the same key.
func (r *RollCall) Digest(fingerprint pool.Hash, by pool.Party) pool.Hash {
	return pool.Digest("roll call", pool.Fields(func(c *wire.Coder) { fingerprint.Code(c); by.Code(c); r.Code(c) }))
}

func (r *RollCall) Code(c *wire.Coder) { r.Nonce.Code(c) }

func (p *Present) Code(c *wire.Coder) {
	p.RollCall.Code(c)
	p.Signature.Code(c)
}
