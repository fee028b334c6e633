// Package transport carries frames of opaque bytes over mutual TLS 1.3 links
// whose ends know each other by their Ed25519 keys.
//
// What a link sends next is decided by its outbox. The link takes from that only
// as fast as the network takes from the link, so that the queue stays where
// frames can still be replaced, dropped and overtaken.
package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/outbox"
)

// On the wire a link is a series of records. Each begins with its type (1 byte)
// and a number (4, big-endian).
const (
	// The first chunk of a frame has the frame's length as its number, and each
	// further chunk has 0. The lane is added to the type. Then come chunkBytes of
	// the frame, or what is left of it.
	firstChunk = 0x10
	nextChunk  = 0x20
	// With this added, a length (2 bytes) and that many bytes of pieces take the chunk's place: see pack.go and history.go.
	packed = 0x40
	// These have no content. Their number is the low 32 bits of how many bytes of
	// chunks have been received. An ask also wants an acknowledgement at once.
	// Otherwise one goes only ahead of chunks, or as a keepalive.
	acknowledgement = 0x30
	ask             = 0x31

	headerBytes = outbox.HeaderBytes
	chunkBytes  = 4 << 10
)

// Why a link ended, to test for with errors.Is.
var (
	ErrClosed        = errors.New("the link was closed")
	ErrQueueFull     = outbox.ErrFull
	ErrFrameTooLarge = errors.New("the frame is too large")
	ErrMalformed     = errors.New("the peer broke the rules of the link")
	ErrIdle          = errors.New("the peer has gone silent")
)

// Link is an authenticated stream of frames, in order within each lane. Any
// goroutine may send and Close. One at a time must call Receive, which also
// takes in the peer's acknowledgements.
type Link struct {
	raw      net.Conn
	conn     net.Conn // TLS over raw
	peer     Key
	visit    bool
	greeting greeting // the peer's
	limits   Limits
	life     context.Context // its cause is why the link ended
	end      context.CancelCauseFunc

	roundTrip time.Duration // the shortest during the handshake, or 0 if the system does not say

	reader   reader
	received atomic.Uint64 // bytes of chunks
	heard    atomic.Uint64 // rises whenever anything arrives
	unpacked atomic.Bool   // the peer has packed a chunk
	wrote    chan struct{} // has a token if anything was written: see awaitBackOff

	writer writer // belongs to whoever set writing

	mu        sync.Mutex // guards the rest
	outbox    *outbox.Outbox
	tracer    *tracer
	writing   bool
	owed      byte   // acknowledgement or ask, if one must go even with no chunk
	reported  uint64 // the last count of received that went to the peer
	credit    int    // bytes that the uplink has granted
	applying  bool   // for more
	keepalive *time.Timer
	written   bool // since the keepalive last looked
}

func newLink(raw, conn net.Conn, peer Key, lim Limits, peerIdleTimeout time.Duration) *Link {
	l := &Link{raw: raw, conn: conn, peer: peer, limits: lim.withDefaults(), wrote: make(chan struct{}, 1)}
	l.life, l.end = context.WithCancelCause(context.Background())
	tracer, watch := watching(l)
	l.outbox, l.tracer, l.writer.batchBytes = outbox.New(l.limits.MaxQueueBytes, watch), tracer, firstBatchBytes
	l.reader.bytes = gate.Bucket{PerSecond: lim.ReadBytesPerSecond, Burst: burst}
	l.reader.frames = gate.Bucket{PerSecond: lim.ReadFramesPerSecond, Burst: burst}
	gate.LimitUnsent(raw, unsentBytes)
	resendSoon(raw)
	l.roundTrip = stateOf(raw).roundTrip
	if peerIdleTimeout > 0 {
		l.keepAlive(max(peerIdleTimeout/4, minKeepalivePeriod))
	}
	return l
}

// Peer returns the key that the other end proved it holds.
func (l *Link) Peer() Key { return l.peer }

// Close ends the link at once and wakes Receive. Frames still queued are lost,
// as they would be in a crash. It may be called more than once.
func (l *Link) Close() { l.fail(ErrClosed) }

// fail ends the link, and returns the first reason that it was given. It closes
// the connection beneath TLS, whose own farewell can block on a stalled peer;
// the frames' lengths already show where a stream was cut.
func (l *Link) fail(reason error) error {
	l.end(reason)
	l.raw.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.outbox.Close()
	if l.keepalive != nil {
		l.keepalive.Stop()
	}
	return context.Cause(l.life)
}
