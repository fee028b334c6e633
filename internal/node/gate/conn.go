package gate

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

// A conn is a connection to a Port, and the places that it holds there.
type conn struct {
	net.Conn
	port   *Port
	source string
	life   context.Context // ends when the connection is closed
	end    context.CancelFunc
	begun  chan struct{}
	begin  func()
	disarm func() bool

	progress progress

	// Only the goroutine that serves the connection changes these, under the lock.
	mu    sync.Mutex
	leave func() // gives up its place in a room of connections
	class *class
	name  string // of the token's holder, or else the source

	// This belongs to that goroutine.
	release func() // gives up its place for a large answer; nil without one
}

type connKey struct{}

func (p *Port) newConn(open context.Context, raw net.Conn) *conn {
	c := &conn{Conn: raw, port: p, source: Source(raw), begun: make(chan struct{}), leave: func() {}}
	c.life, c.end = context.WithCancel(open)
	c.disarm = context.AfterFunc(open, c.evict)
	c.class, c.name, c.begin = &p.guests, c.source, sync.OnceFunc(func() { close(c.begun) })
	LimitUnsent(raw, unsentBytes)
	c.moveTo(p.arrivals.Enter)
	return c
}

// moveTo gives up the connection's place for a new one, in the same room or another.
func (c *conn) moveTo(enter func(name string, evict func()) (leave func())) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leave()
	if c.life.Err() == nil {
		c.leave = enter(c.name, c.evict)
	}
}

// idle offers the connection's place to whoever needs one. It keeps the place if
// the kernel has yet to send part of an answer, which an eviction would discard.
func (c *conn) idle() {
	if !hasUnsent(c.Conn) {
		c.moveTo(c.class.connections.enterIdle)
	}
}

// evict takes no lock, since it is called from another connection's moveTo.
func (c *conn) evict() {
	c.end()
	Reset(c.Conn)
}

func (c *conn) Close() error {
	c.begin()
	c.disarm()
	c.end()
	err := c.Conn.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leave()
	return err
}

func (c *conn) Read(b []byte) (int, error) {
	c.begin()
	n, err := c.Conn.Read(b)
	c.progress.moved(n)
	return n, err
}

// Write gives each piece a deadline, so a client that stops reading is dropped
// and one on a slow line is not.
func (c *conn) Write(b []byte) (written int, err error) {
	for piece := range slices.Chunk(b, pieceBytes) {
		if err := c.awaitUplink(len(piece)); err != nil {
			return written, err
		}
		_ = c.Conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // if closed, Write says so
		n, err := c.Conn.Write(piece)
		c.progress.moved(n)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *conn) awaitUplink(bytes int) error {
	if from, ok := c.RemoteAddr().(*net.TCPAddr); c.port.uplink == nil || ok && from.IP.IsLoopback() {
		return nil
	}
	c.mu.Lock()
	member, name := c.class == &c.port.members, c.name
	c.mu.Unlock()
	c.progress.excuse()
	defer c.progress.restart()
	return c.port.uplink.spendOnClient(c.life, member, name, bytes)
}

// CloseWrite lets package http end an answer without cutting it short.
func (c *conn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

// awaitHandshake comes before the costly part of TLS. A connection that has
// waited for that becomes a guest, so that new arrivals cannot waste the work.
func (c *conn) awaitHandshake() error {
	err := c.port.handshakes.Spend(c.life, c.source, 1)
	if err == nil {
		c.moveTo(c.port.guests.connections.Enter)
	}
	return err
}

// admit comes before each request.
func (c *conn) admit(holder string) error {
	c.mu.Lock()
	c.class, c.name = &c.port.guests, c.source
	if holder != "" {
		c.class, c.name = &c.port.members, holder
	}
	c.mu.Unlock()
	c.moveTo(c.class.connections.Enter)
	return c.class.requests.Spend(c.life, c.name, 1)
}

// Idle says that a request only waits for news, as a long poll does, until it
// calls resume. In a full room, it gives way to requests that can be answered now.
func Idle(ctx context.Context) (resume func()) {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		return func() {}
	}
	c.idle()
	return func() { c.moveTo(c.class.connections.Enter) }
}

// Reserve waits until the request of this context may hold something large in
// memory. It then may until Release, or until it ends. Outside a Port, Reserve
// and Work do not wait.
func Reserve(ctx context.Context) (err error) {
	if c, ok := ctx.Value(connKey{}).(*conn); ok && c.release == nil {
		c.progress.excuse()
		defer c.progress.restart()
		c.release, err = c.class.answers.Wait(c.life, c.name, c.evict, c.progress.stalled)
	}
	return err
}

type turnsKey struct{}

// WithTurns returns a context in which Work takes one of these turns, and not one of the port's
// few workers. It is for work that mostly waits on the network.
func WithTurns(ctx context.Context, turns *Turns) context.Context {
	return context.WithValue(ctx, turnsKey{}, turns)
}

// Release says that a request no longer holds anything large.
func Release(ctx context.Context) {
	if c, ok := ctx.Value(connKey{}).(*conn); ok && c.release != nil {
		c.release()
		c.release = nil
	}
}

// Work calls Reserve, and then does costly work for a request in its turn. The
// work must not wait for the client.
func Work[T any](ctx context.Context, work func() (T, error)) (none T, err error) {
	if err := Reserve(ctx); err != nil {
		return none, err
	}
	if err := ctx.Err(); err != nil {
		return none, err
	}
	if c, ok := ctx.Value(connKey{}).(*conn); ok {
		c.progress.excuse()
		defer c.progress.restart()
		turns, own := ctx.Value(turnsKey{}).(*Turns)
		if !own {
			turns = c.port.workers
		}
		if err := turns.Take(ctx, c.name); err != nil {
			return none, err
		}
		defer turns.Done()
	}
	return work()
}
