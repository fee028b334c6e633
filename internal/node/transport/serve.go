package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/sleep"
)

// Serve accepts links until ctx ends, and runs handle for each in a goroutine of
// its own. A link is closed when its handle returns, when ctx ends, or when its
// key has opened two newer ones. Visits are handled too, and counted apart.
// Serve closes the listener and waits for every handle before it returns; the error
// is nil if it was ctx that stopped it.
func Serve(ctx context.Context, l net.Listener, lobby *Lobby, self Identity, accept func(Key) bool, lim func(Key) Limits, handle func(*Link)) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer l.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { l.Close() })

	gate.DeferAccept(l)
	begun := make(chan struct{})
	for {
		raw, err := l.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			if errors.Is(err, net.ErrClosed) {
				return fmt.Errorf("cannot listen for links any longer: %w", err)
			}
			sleep.For(ctx, minBackoff)
			continue
		}
		running.Go(func() {
			link := lobby.admit(ctx, raw, begun, self, accept, lim)
			if link == nil {
				return // the dialling end reports it; a stranger must not fill our log
			}
			room := lobby.member(link.peer).links
			if link.visit {
				room = lobby.member(link.peer).visits
			}
			leave := room.Enter("", link.Close)
			// A fresh goroutine, so that the stack which the handshake grew is freed.
			running.Go(func() {
				defer leave()
				use(ctx, link, handle)
			})
		})
		// Under a flood, new connections could otherwise push this one out before
		// its goroutine had read the knock that came with it.
		<-begun
	}
}

// admit takes a connection through the lobby, or closes it and returns nil.
func (lb *Lobby) admit(ctx context.Context, raw net.Conn, begun chan<- struct{}, self Identity, accept func(Key) bool, lim func(Key) Limits) *Link {
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	evict := func() { gate.Reset(raw); stopWaiting() }
	leave := lb.arrivals.Enter(gate.Source(raw), evict)
	defer leave()
	defer context.AfterFunc(ctx, evict)()
	_ = raw.SetReadDeadline(time.Now().Add(handshakeTimeout)) // if closed, Read says so
	begun <- struct{}{}
	k, err := readKnock(raw)
	if err != nil {
		evict()
		return nil
	}
	_ = raw.SetReadDeadline(time.Time{})
	key := self()
	if accept(k.client()) && lb.honours(lb.member(k.client()), &k, key) {
		leave()
		defer lb.member(k.client()).handshakes.Enter("", evict)()
	} else if !lb.hearsStranger() {
		evict()
		return nil
	}
	link, _ := handshake(ctx, raw, key, func(under net.Conn, config *tls.Config) (*Link, error) {
		defer time.AfterFunc(handshakeTimeout, stopWaiting).Stop()
		queued := &queuedConn{Conn: under, ctx: waiting, turns: lb.turns}
		defer queued.endTurn()
		return welcome(raw, tls.Server(queued, config), accept, lim)
	})
	return link
}
