package signed_test

import (
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The tests' pool has four agents and three replicas.
const quorum = 3

// Both ballots are replica 1's.
var early, late = signed.Ballot{Turn: 1, Round: 7}, signed.Ballot{Turn: 4, Round: 9}

// resigned returns h after a change, signed by the leader that it then names.
func resigned(p *pooltest.Pool, h signed.Header, change func(*signed.Header)) signed.Header {
	change(&h)
	h.Sign(p.Secret(pool.Replica(h.Leader)))
	return h
}

// headerChanges alters each signed field of a final header in turn.
var headerChanges = map[string]func(*signed.Header){
	"roster":   func(h *signed.Header) { h.Roster[0]++ },
	"interval": func(h *signed.Header) { h.Interval++ },
	"turn":     func(h *signed.Header) { h.Turn += 3 },
	"round":    func(h *signed.Header) { h.Round++ },
	"leader":   func(h *signed.Header) { h.Leader++ },
	"final":    func(h *signed.Header) { h.Final = !h.Final },
	"refuses":  func(h *signed.Header) { h.Refuses = !h.Refuses },
	"previous": func(h *signed.Header) { h.Previous[0]++ },
	"parent":   func(h *signed.Header) { h.Parent[0]++ },
	"inputs":   func(h *signed.Header) { h.Inputs[0]++ },
	"update":   func(h *signed.Header) { h.Update[0]++ },
	"nonces":   func(h *signed.Header) { h.Nonces[0]++ },
}
