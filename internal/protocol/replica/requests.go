package replica

import (
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A kind is what a request is for. A digest is only its sender's word for something, so an
// answer is kept only if it is of the kind that was asked for. Otherwise a leader could name
// anything at all as a report, and have the witnesses keep it.
type kind uint8

const (
	// A leader's round names reports. They are wanted until its turn ends.
	reportKind kind = iota
	// A lock or a committed outcome names a dispatch, and that names stand-ins. They are wanted
	// until the interval ends.
	dispatchKind
	standInKind
	kinds
)

// requests are what a replica has asked of one peer. Only the newest request of each kind
// stands, so the peer can be owed no more than one round or one dispatch names.
type requests struct {
	wanted [kinds]map[pool.Hash]bool
	unsent []pool.Hash // until the end of this step
}

// ask requests some things, in place of all earlier ones of their kind.
func (r *requests) ask(k kind, digests ...pool.Hash) {
	r.wanted[k] = map[pool.Hash]bool{}
	for _, digest := range digests {
		r.wanted[k][digest] = true
	}
	r.remind(digests...)
}

// remind requests things that need no permission from here: a round, which is taken from its
// leader during its turn whether or not it was asked for, or a topology, whose request
// rounds.Topologies keeps.
func (r *requests) remind(digests ...pool.Hash) { r.unsent = append(r.unsent, digests...) }

// wants reports whether a request for a thing of this kind and digest stands.
func (r *requests) wants(k kind, digest pool.Hash) bool { return r.wanted[k][digest] }

// endTurn ends the requests that the turn's leader gave rise to.
func (r *requests) endTurn() { r.wanted[reportKind] = nil }

// endInterval ends all requests.
func (r *requests) endInterval() { clear(r.wanted[:]) }

// need returns what has yet to be sent, as far as a GetByDigest has room for it, or nil. The rest is
// asked for again once the first things have come.
func (r *requests) need(agents int) *message.GetByDigest {
	digests := r.unsent[:min(len(r.unsent), limits.MaxRequested(agents))]
	r.unsent = nil
	if len(digests) == 0 {
		return nil
	}
	return &message.GetByDigest{Digests: digests}
}
