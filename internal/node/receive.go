package node

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/transport"
)

// The code in this file runs on the links' own goroutines.

// serve accepts the links of agents, and of replicas with a lower number.
func (ls *links) serve(ctx context.Context, l net.Listener) error {
	accept := func(key transport.Key) bool {
		m := ls.member(key)
		return m != nil && (!m.Party.IsReplica() || m.Party.ID < ls.self.ID)
	}
	limits := func(key transport.Key) transport.Limits {
		if m := ls.member(key); m != nil {
			return limitsFrom(m.Party.Role, ls.self.Role)
		}
		return limitsFrom(pool.AgentRole, ls.self.Role)
	}
	var turn atomic.Uint32
	identity := func() privateKey {
		if ls.replicaCount.Load()+ls.agentCount.Load() > 0 {
			return ls.keys.link(ls.pool.Load(), 0)
		}
		return ls.keys.link(ls.pool.Load(), turn.Add(1)) // the pool may know it by a newer key
	}
	return transport.Serve(ctx, l, identity, accept, limits, func(raw *transport.Link) { ls.read(ctx, raw) })
}

func (ls *links) dial(ctx context.Context, replica pool.Party, address string) {
	accept := func(key transport.Key) bool {
		m := ls.member(key)
		return m != nil && m.Party == replica
	}
	var turn uint32
	identity := func() privateKey { return ls.keys.link(ls.pool.Load(), turn) }
	failed := func(err error) {
		if errors.Is(err, transport.ErrRefused) {
			ls.keys.reload()
			turn++
		}
		ls.log.complain("no link", replica, err)
	}
	transport.Maintain(ctx, address, identity, accept, limitsFrom(replica.Role, ls.self.Role), func(raw *transport.Link) { ls.read(ctx, raw) }, failed)
}

// read runs on the link's own goroutine, which so bears the cost of decoding
// and of checking signatures.
func (ls *links) read(ctx context.Context, raw *transport.Link) {
	m := ls.member(raw.Peer())
	if m == nil {
		return
	}
	l, queue := &link{raw, m.Party, make(chan struct{}, windowCredits)}, ls.fromAgents
	if m.Party.IsReplica() {
		queue = ls.fromReplicas
	}
	if !put(ctx, queue, arrival{link: l, up: true}) {
		return
	}
	defer put(ctx, queue, arrival{link: l})
	for {
		frame, err := raw.Receive()
		if err != nil {
			ls.log.Debug("link ended", "party", l.party, "error", err)
			return
		}
		ls.received.add(frame)
		a := arrival{link: l, credits: min(1+len(frame)/creditBytes, windowCredits)}
		if a.message, err = ls.check(ctx, l.party, frame); err != nil {
			ls.log.event(protocol.Event{Kind: protocol.Rejected, Party: l.party, Detail: err.Error()})
			continue
		}
		for range a.credits {
			put(ctx, l.window, struct{}{})
		}
		if ctx.Err() != nil || !put(ctx, queue, a) {
			return
		}
	}
}

// check pauses after a bad frame. If an amendment has come into force by then,
// it was just ahead in the queue, and the frame is judged again.
func (ls *links) check(ctx context.Context, from pool.Party, frame []byte) (protocol.Message, error) {
	known := ls.pool.Load()
	m, err := protocol.Decode(frame, from.Role, ls.self.Role)
	if err != nil {
		pause(ctx, badFramePause)
		return nil, err
	}
	if err = protocol.Precheck(known, m); err != nil {
		if pause(ctx, badFramePause); ls.pool.Load() != known {
			err = protocol.Precheck(ls.pool.Load(), m)
		}
	}
	return m, err
}

// put waits for room in a queue, and reports false if ctx ends first.
func put[T any](ctx context.Context, queue chan<- T, v T) bool {
	select {
	case queue <- v: // the usual case, which takes no lock that all links share
		return true
	default:
	}
	select {
	case queue <- v:
		return true
	case <-ctx.Done():
		return false
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
