package protocol_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// The tests' pool has four agents and three replicas.
const quorum = 3

// Both ballots are replica 1's.
var early, late = protocol.Ballot{Turn: 1, Round: 7}, protocol.Ballot{Turn: 4, Round: 9}

// newPool has saved one interval, so that the next has a dispatch to follow.
func newPool() *pooltest.Pool {
	p := pooltest.New(4, 2)
	p.Save()
	return p
}

// expect checks that err mentions want, or is nil if want is empty. Naming the
// reason keeps one check from standing in for another that has been removed.
func expect(t *testing.T, name string, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%s: got %v, want %q", name, err, want)
	}
}

// changed returns a copy of v that shares no memory with it, after a change.
func changed[T any, P wire.Pointer[T]](v P, change func(P)) P {
	c := pooltest.Copy(v)
	change(c)
	return c
}

// resigned returns h after a change, signed by the leader that it then names.
func resigned(p *pooltest.Pool, h protocol.Header, change func(*protocol.Header)) protocol.Header {
	change(&h)
	h.Sign(p.Secret(pool.Replica(h.Leader)))
	return h
}

// headerChanges alters each signed field of a final header in turn.
var headerChanges = map[string]func(*protocol.Header){
	"roster":   func(h *protocol.Header) { h.Roster[0]++ },
	"interval": func(h *protocol.Header) { h.Interval++ },
	"turn":     func(h *protocol.Header) { h.Turn += 3 },
	"round":    func(h *protocol.Header) { h.Round++ },
	"leader":   func(h *protocol.Header) { h.Leader++ },
	"final":    func(h *protocol.Header) { h.Final = !h.Final },
	"refuses":  func(h *protocol.Header) { h.Refuses = !h.Refuses },
	"previous": func(h *protocol.Header) { h.Previous[0]++ },
	"parent":   func(h *protocol.Header) { h.Parent[0]++ },
	"inputs":   func(h *protocol.Header) { h.Inputs[0]++ },
	"update":   func(h *protocol.Header) { h.Update[0]++ },
	"nonces":   func(h *protocol.Header) { h.Nonces[0]++ },
}
