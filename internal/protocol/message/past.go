package message

import (
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/wire"
)

// A PastStandIn answers a GetByDigest for a stand-in that the last dispatch before the switch names.
type PastStandIn struct{ Encoding past.StandIn }

// Code implements wire.Value.
func (m *PastStandIn) Code(c *wire.Coder) { m.Encoding.Code(c) }
