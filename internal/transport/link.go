// Package transport carries frames of opaque bytes over mutual TLS 1.3 links
// whose ends know each other by their Ed25519 keys.
package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"time"

	"tieline.dev/tieline/internal/gate"
)

// On the wire a frame is its length, in four big-endian bytes, and its content.
// The largest length stands for a keepalive, which has no content.
const (
	prefixBytes     = 4
	keepalivePrefix = math.MaxUint32

	// Receive allocates no more than this, one TLS record, until bytes arrive.
	firstReadBytes = 16 << 10
)

// Why a link ended, to test for with errors.Is.
var (
	ErrClosed        = errors.New("the link was closed")
	ErrQueueFull     = errors.New("the peer does not take frames as fast as they are sent")
	ErrFrameTooLarge = errors.New("the frame is too large")
	ErrIdle          = errors.New("the peer has gone silent")
)

// Link is an authenticated, ordered stream of frames. Any goroutine may call
// Send and Close; only one at a time may call Receive.
type Link struct {
	raw    io.Closer
	conn   net.Conn // TLS over raw
	peer   Key
	limits Limits
	life   context.Context // its cause is why the link ended
	end    context.CancelCauseFunc

	bytesRead, framesRead gate.Bucket
	prefix                [prefixBytes]byte

	mu          sync.Mutex // guards the rest
	queue       [][]byte
	queuedBytes int // of the queue and of the frames being written
	writing     bool
	keepalive   *time.Timer
}

func newLink(raw io.Closer, conn net.Conn, peer Key, lim Limits, peerIdleTimeout time.Duration) *Link {
	l := &Link{raw: raw, conn: conn, peer: peer, limits: lim.withDefaults()}
	l.life, l.end = context.WithCancelCause(context.Background())
	l.bytesRead = gate.Bucket{PerSecond: lim.ReadBytesPerSecond, Burst: burst}
	l.framesRead = gate.Bucket{PerSecond: lim.ReadFramesPerSecond, Burst: burst}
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
	l.queue = nil
	if l.keepalive != nil {
		l.keepalive.Stop()
	}
	return context.Cause(l.life)
}

// Receive waits for the next frame, which the caller then owns. Any error means
// that the link has ended, and says why.
func (l *Link) Receive() ([]byte, error) {
	for {
		throttle(l.life, &l.framesRead, 1)
		if err := l.fill(l.prefix[:]); err != nil {
			return nil, err
		}
		length := int64(binary.BigEndian.Uint32(l.prefix[:]))
		if length == keepalivePrefix {
			continue
		}
		if length > int64(l.limits.MaxFrameBytes) {
			return nil, l.fail(fmt.Errorf("%w: the peer announced %d bytes and the limit is %d",
				ErrFrameTooLarge, length, l.limits.MaxFrameBytes))
		}
		return l.readContent(int(length))
	}
}

// readContent grows its buffer only as bytes arrive, so announcing a large
// frame costs this end nothing.
func (l *Link) readContent(length int) ([]byte, error) {
	frame := []byte{}
	for len(frame) < length {
		grown := make([]byte, min(length, max(firstReadBytes, 4*len(frame))))
		have := copy(grown, frame)
		frame = grown
		if err := l.fill(frame[have:]); err != nil {
			return nil, err
		}
	}
	return frame, nil
}

// fill reads all of b. The idle timeout starts afresh with each piece, so a
// large frame on a slow line does not trip it, and nor does our own throttle.
func (l *Link) fill(b []byte) error {
	for len(b) > 0 {
		if l.life.Err() != nil {
			return context.Cause(l.life)
		}
		if l.limits.IdleTimeout > 0 {
			_ = l.conn.SetReadDeadline(time.Now().Add(l.limits.IdleTimeout)) // if closed, Read says so
		}
		n, err := l.conn.Read(b)
		switch b = b[n:]; {
		case err == nil || len(b) == 0:
			throttle(l.life, &l.bytesRead, n)
		case errors.Is(err, os.ErrDeadlineExceeded):
			return l.fail(fmt.Errorf("%w for %v", ErrIdle, l.limits.IdleTimeout))
		case errors.Is(err, io.EOF):
			return l.fail(fmt.Errorf("the peer closed the link: %w", err))
		default:
			return l.fail(fmt.Errorf("the link broke: %w", err))
		}
	}
	return nil
}
