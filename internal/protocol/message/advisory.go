package message

import (
	"reflect"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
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

// Wrap returns the frame that carries a second run's message. correction is zero for an outlook.
func Wrap(m Message, after uint64, correction pool.Hash) []byte {
	a := Advisory{After: after, Frame: Encode(m)}
	if correction.IsZero() {
		return Encode(&a)
	}
	return Encode(&Rerunning{correction, a})
}

// Unwrap returns the frame inside an Advisory's or a Rerunning's, if its run follows an interval. It has yet to be checked.
func Unwrap(frame []byte, after uint64) (inside []byte, ok bool) {
	encoded := frame[1:]
	if _, ofRerun := RerunOf(frame); ofRerun {
		encoded = encoded[len(pool.Hash{}):]
	}
	var a Advisory
	err := wire.DecodeWithin(encoded, &a, 2*len(frame))
	return a.Frame, err == nil && a.After == after
}

// HasPlaceIn reports whether a message has a place in a roster's run. A second run has one roster, and no vault,
// standby, detour or reader. An outlook has no audits either.
func HasPlaceIn(r *pool.Roster, m Message) bool {
	if !r.IsSecondRun() {
		return true
	}
	switch m.(type) {
	case *Advisory, *Amendments, *Busy, *Detour, *GetRevisions, *Lull, *Outline, *Plea, *Present, *Recency, *Rerunning, *Revisions,
		*RollCall, *Summons, *Watch:
		return false
	case *dispatch.AuditRequest, *dispatch.AuditReply:
		return r.IsRerun()
	}
	return reflect.TypeOf(m).Elem().PkgPath() != reflect.TypeFor[vault.Offer]().PkgPath()
}
