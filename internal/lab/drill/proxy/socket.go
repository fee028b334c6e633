package proxy

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

const (
	// segmentBytes is TCP's segment on a link with packets of 1,500 bytes.
	segmentBytes = 1460
	// pieceBytes is how much a connection sends in one turn on a capped link.
	pieceBytes = 2 * segmentBytes
	// lead is how far reading may run ahead of a capped link, so that a goroutine
	// that wakes late does not leave the link idle. No frame arrives sooner for it.
	lead = 10 * time.Millisecond
	// buffered is how much of a capped link's time the proxy's sockets are asked
	// to hold, all together. Linux doubles what it is asked for.
	buffered = 90 * time.Millisecond
	// With less room than a few segments, TCP would stop and wait for timers.
	minBufferBytes, maxBufferBytes = 3 * segmentBytes, 128 << 10
)

// A socket is the proxy's end of a connection, beneath TLS. It takes bytes from
// its party only as fast as the network would carry them away. The rest stay
// with the sender, which so feels a full or a cut link as it would a real one.
type socket struct {
	net.Conn
	proxy *Proxy
	life  context.Context
	end   context.CancelFunc

	route   atomic.Pointer[route]     // nil during the handshake
	through atomic.Pointer[time.Time] // when all that was read will have crossed the capped links
	writing sync.Mutex
}

// A route says where the bytes that a socket reads are going.
type route struct {
	from, to pool.Party
	far      *socket
}

func (p *Proxy) newSocket(ctx context.Context, conn net.Conn) *socket {
	s := &socket{Conn: conn, proxy: p}
	s.life, s.end = context.WithCancel(ctx)
	s.through.Store(new(time.Time))
	return s
}

func (s *socket) connect(from, to pool.Party, far *socket) { s.route.Store(&route{from, to, far}) }

func (s *socket) crossed() time.Time { return *s.through.Load() }

func (s *socket) Read(b []byte) (int, error) {
	r, wires := s.route.Load(), s.proxy.wires
	if r == nil {
		return s.Conn.Read(b)
	}
	if wires.capped() {
		if wait := time.Until(s.crossed().Add(-lead)); wait > 0 {
			sleep.For(s.life, wait)
		}
		// A receiver that does not read holds up the write to it, and so its sender.
		r.far.writing.Lock()
		b = b[:min(len(b), pieceBytes)]
		r.far.writing.Unlock()
	}
	s.awaitPath(r)
	n, err := s.Conn.Read(b)
	if wires.capped() && n > 0 {
		through := wires.book(r.from, r.to, n)
		s.through.Store(&through)
	}
	return n, err
}

// awaitPath returns when a route is not severed, or the socket is closed.
func (s *socket) awaitPath(r *route) {
	severed := func() bool { return s.proxy.Conditions().severed(r.from, r.to) && s.life.Err() == nil }
	for severed() {
		// Look again once the channel is in hand, or a change could slip between.
		if changed := s.proxy.nextChange(); severed() {
			select {
			case <-changed:
			case <-s.life.Done():
			}
		}
	}
}

func (s *socket) Write(b []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.Conn.Write(b)
}

func (s *socket) Close() error {
	s.end()
	return s.Conn.Close()
}

// narrow keeps the kernel from hiding a capped link from its sender. On loopback
// it would take megabytes at once: into the proxy's receive buffer, and into the
// sender's own send buffer, which it sizes by the segment. So the proxy asks for
// small buffers, and for the segments of a real link.
func (c Config) narrow(_, _ string, raw syscall.RawConn) error {
	if c.Network.AgentMbitS == 0 && c.Network.ReplicaMbitS == 0 {
		return nil
	}
	bufferBytes := maxBufferBytes
	share := func(mbitS float64, connections int) {
		if mbitS > 0 {
			bufferBytes = min(bufferBytes, int(bytesPerSecond(mbitS)*buffered.Seconds())/max(1, connections))
		}
	}
	share(c.Network.AgentMbitS, len(c.Backends))
	share(c.Network.ReplicaMbitS, c.Agents+len(c.Backends)-1)
	bufferBytes = max(bufferBytes, minBufferBytes)
	var refused error
	err := raw.Control(func(fd uintptr) {
		refused = errors.Join(
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentBytes),
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, bufferBytes),
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, max(bufferBytes, 32<<10)))
	})
	return errors.Join(err, refused)
}
