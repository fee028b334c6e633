package transport

import (
	"crypto/ed25519"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A starvedConn charges one slow processor for each of the server's flights. The first is much the dearest.
type starvedConn struct {
	net.Conn
	processor chan struct{}
	cost      time.Duration
}

func (c *starvedConn) Write(b []byte) (int, error) {
	c.processor <- struct{}{}
	time.Sleep(c.cost)
	<-c.processor
	c.cost = time.Millisecond
	return c.Conn.Write(b)
}

// The server has time for under 250 of the 400. If it began them all before it ended any, none would succeed, nor on any later try.
func TestHandshakesAtAStarvedServerDoNotAllTimeOutTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const members = 400
		lobby, processor, server := NewLobby(members), make(chan struct{}, 1), secret(0)
		begun := make(chan struct{}, members)
		var running sync.WaitGroup
		var linked atomic.Int64
		for n := range uint64(members) {
			near, far := net.Pipe()
			running.Go(func() {
				conn := &starvedConn{far, processor, 40 * time.Millisecond}
				if link := lobby.admit(t.Context(), conn, begun, func() ed25519.PrivateKey { return server }, anyone, func(Key) Limits { return Limits{} }); link != nil {
					link.Close()
				}
			})
			running.Go(func() {
				if link, err := Client(t.Context(), near, secret(n+1), KeyOf(server), Limits{}); err == nil {
					linked.Add(1)
					link.Close()
				}
			})
		}
		running.Wait()
		if linked.Load() < members/4 {
			t.Errorf("only %d of %d members have a link", linked.Load(), members)
		}
	})
}
