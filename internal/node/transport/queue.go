package transport

import (
	"context"
	"net"
)

// A queuedConn has a server work on its first flight, which is most of a handshake, only in its turn. A server that is short
// of processors would otherwise begin every handshake before it ended any, and all would time out together, again and again.
// A turn is never held while the server waits for the client, so no client can hold up another.
type queuedConn struct {
	net.Conn
	ctx     context.Context
	turns   chan struct{} // nil once the first flight has left
	holding bool
}

func (c *queuedConn) Read(b []byte) (int, error) {
	if c.turns == nil {
		return c.Conn.Read(b)
	}
	c.endTurn()
	n, err := c.Conn.Read(b)
	if err != nil {
		return n, err
	}
	select {
	case c.turns <- struct{}{}:
		c.holding = true
		return n, nil
	case <-c.ctx.Done():
		return 0, c.ctx.Err()
	}
}

// Write does not wait for the client with the first flight, which fits in an empty socket.
func (c *queuedConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	if c.turns != nil {
		c.endTurn()
		c.turns = nil
	}
	return n, err
}

func (c *queuedConn) endTurn() {
	if c.holding {
		c.holding = false
		<-c.turns
	}
}
