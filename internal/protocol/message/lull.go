package message

import "tieline.dev/tieline/internal/wire"

// A Lull is for a pool on demand, where no clock tells an agent whether its last run may have sealed the open interval.
// The agent asks with one. A replica sends it back once a quorum of the agents have since said that they have signed
// no round of that interval.
type Lull struct {
	Interval, Nonce uint64
}

func (l *Lull) Code(c *wire.Coder) {
	wire.Uint(c, &l.Interval)
	wire.Uint(c, &l.Nonce)
}
