package message

import "tieline.dev/tieline/internal/wire"

// A Recency is how an agent asks a replica whether it has missed an outcome. The replica
// sends it back once a probe that it began after the question has passed.
type Recency struct {
	Nonce uint64
	// Newest, in an answer, is the last interval that is committed, or locked and so may be.
	Newest uint64
}

func (r *Recency) Code(c *wire.Coder) {
	wire.Uint(c, &r.Nonce)
	wire.Uint(c, &r.Newest)
}
