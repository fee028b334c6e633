package message

import (
	"reflect"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

// An Advisory carries a message of an outlook over a link. The binding run never looks inside.
type Advisory struct {
	After uint64 // the interval of the outlook's base
	Frame []byte
}

func (a *Advisory) Code(c *wire.Coder) {
	wire.Uint(c, &a.After)
	c.Bytes(&a.Frame)
}

var advisoryKind = Encode(new(Advisory))[0]

// IsAdvisory reports whether a frame holds an Advisory.
func IsAdvisory(frame []byte) bool { return len(frame) > 0 && frame[0] == advisoryKind }

// OpenAdvisory returns the frame inside such a frame, if that is of the outlook after an interval. It has yet to be checked.
func OpenAdvisory(frame []byte, after uint64) (inside []byte, ok bool) {
	var a Advisory
	err := wire.DecodeWithin(frame[1:], &a, 2*len(frame))
	return a.Frame, err == nil && a.After == after
}

// MayAdvise reports whether a message has a place in an outlook. That has one roster, and no vault, standby, detour, audit or reader.
func MayAdvise(m Message) bool {
	switch m.(type) {
	case *Advisory, *Amendments, *Busy, *Detour, *GetRevisions, *Lull, *Outline, *Plea, *Present, *Recency, *Revisions, *RollCall, *Watch,
		*dispatch.AuditRequest, *dispatch.AuditReply:
		return false
	}
	return reflect.TypeOf(m).Elem().PkgPath() != reflect.TypeFor[vault.Offer]().PkgPath()
}
