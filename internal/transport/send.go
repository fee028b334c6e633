package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"sync"
	"time"
)

// A queued frame costs its prefix and its place in the queue, even if empty.
const queueOverheadBytes = 32

// Links borrow a write buffer, and have a writing goroutine, only while they
// have something to write. Thousands of quiet links cost neither.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}

// Send queues a frame and never blocks. Frames arrive in order; those that are
// queued together share a write. Send does not change or copy the frame, so it
// may be given to many links, and the caller must not change it afterwards.
//
// Send returns false if the link has ended. A full queue ends it, since
// dropping a frame would leave a gap that the peer cannot see.
func (l *Link) Send(frame []byte) bool {
	err := l.enqueue(frame)
	if err != nil {
		l.fail(err)
	}
	return err == nil
}

func (l *Link) enqueue(frame []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	costBytes := len(frame) + queueOverheadBytes
	switch {
	case l.life.Err() != nil:
		return ErrClosed
	case int64(len(frame)) >= keepalivePrefix:
		return ErrFrameTooLarge
	case l.queuedBytes > 0 && l.queuedBytes+costBytes > l.limits.MaxQueueBytes:
		return fmt.Errorf("%w: %d bytes are waiting", ErrQueueFull, l.queuedBytes)
	}
	l.queue, l.queuedBytes = append(l.queue, frame), l.queuedBytes+costBytes
	if !l.writing {
		l.writing = true
		go l.drain(false)
	}
	return nil
}

// keepAlive sends a keepalive every period, unless a write is under way.
func (l *Link) keepAlive(period time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keepalive = time.AfterFunc(period, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.life.Err() != nil {
			return
		}
		l.keepalive.Reset(period)
		if !l.writing {
			l.writing = true
			go l.drain(true)
		}
	})
}

// drain writes until the queue is empty. A bufio.Writer remembers its first
// error, so it is enough to check Flush.
func (l *Link) drain(keepalive bool) {
	w := writers.Get().(*bufio.Writer)
	w.Reset(l.conn)
	defer writers.Put(w)
	defer w.Reset(nil)
	if keepalive {
		w.Write(binary.BigEndian.AppendUint32(w.AvailableBuffer(), keepalivePrefix))
	}
	for more := true; more; more = l.moreQueued() {
		for _, frame := range l.takeQueue() {
			w.Write(binary.BigEndian.AppendUint32(w.AvailableBuffer(), uint32(len(frame))))
			w.Write(frame)
			l.release(len(frame) + queueOverheadBytes)
		}
		if err := w.Flush(); err != nil {
			l.fail(fmt.Errorf("the link broke: %w", err))
			return
		}
	}
}

func (l *Link) takeQueue() [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	frames := l.queue
	l.queue = nil
	return frames
}

func (l *Link) release(costBytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queuedBytes -= costBytes
}

// moreQueued reports whether drain must go on. If not, the next Send starts another.
func (l *Link) moreQueued() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing = len(l.queue) > 0
	return l.writing
}
