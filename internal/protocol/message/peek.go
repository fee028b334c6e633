package message

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// PeekName is the Name of the message in a frame, or "" if there is none.
func PeekName(frame []byte) string {
	if len(frame) == 0 || int(frame[0]) >= len(kinds) {
		return ""
	}
	return kinds[frame[0]].of.Name()
}

// PeekHeader reads only the header of a frame that holds an Update, a Final, a
// Round, a ShortRound or a Proposal, for those who watch links. It checks nothing.
func PeekHeader(frame []byte) (h signed.Header, ok bool) {
	switch PeekName(frame) {
	case "Update", "Final", "Round", "ShortRound", "Proposal":
		_ = wire.Decode(frame[1:], pool.Fields(h.Code)) // it complains of the rest
	}
	return h, h.Signature != pool.Signature{}
}
