package transport

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/sleep"
)

// Links borrow a buffer, and have a writing goroutine, only while they have
// something to write. Thousands of quiet links cost neither.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// A writer is what belongs to the goroutine that is writing.
type writer struct {
	batchBytes     int // how much it takes from the outbox for one write
	uncheckedBytes int // written since it last saw that the kernel had room
	memory         memory
	packers        [outbox.Lanes]packer // one has no history unless its lane's frame is packed
}

// Post queues a frame and never blocks. Frames that are queued together share a
// write. Post does not change or copy the frame, so it may be given to many
// links, and the caller must not change it afterwards.
//
// Post returns false if the link has ended, as it does when its outbox is full.
func (l *Link) Post(frame []byte, route outbox.Route) bool {
	err := l.push(frame, route)
	if err != nil {
		l.fail(err)
	}
	return err == nil
}

// Send is Post for a caller that wants every frame to arrive, and all in order.
func (l *Link) Send(frame []byte) bool { return l.Post(frame, outbox.Route{Repeat: true}) }

// Commit drops what is still queued for the intervals up to this one.
func (l *Link) Commit(interval uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.outbox.Commit(interval)
}

// DropSecond is that of the link's outbox.
func (l *Link) DropSecond(run, interval uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.outbox.DropSecond(run, interval)
}

func (l *Link) push(frame []byte, route outbox.Route) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.life.Err() != nil:
		return ErrClosed
	case int64(len(frame)) > math.MaxUint32:
		return ErrFrameTooLarge
	}
	defer l.wake()
	return l.outbox.Push(frame, route)
}

// owe sends an acknowledgement or an ask, even if there is nothing else to send.
func (l *Link) owe(record byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.owed = max(l.owed, record)
	l.wake()
}

// keepAlive sends an acknowledgement whenever nothing has been written from one beat to the next, so
// the link is never quiet for more than two periods. All links share the beat, and wake their process once.
func (l *Link) keepAlive(period time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keepalive = time.AfterFunc(sleep.Beat(period), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !l.written {
			l.owed = max(l.owed, acknowledgement)
			l.wake()
		}
		l.written = false
		if l.life.Err() == nil {
			l.keepalive.Reset(sleep.Beat(period))
		}
	})
}

// wake starts a writer unless there is one. The caller holds the lock.
func (l *Link) wake() {
	if !l.writing && l.life.Err() == nil {
		l.writing = true
		go l.drain()
	}
}

// drain writes until nothing more may be written.
func (l *Link) drain() {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	for {
		l.awaitRoom()
		*buffer = l.nextBatch((*buffer)[:0])
		if len(*buffer) == 0 {
			return
		}
		l.writer.uncheckedBytes += len(*buffer)
		select {
		case l.wrote <- struct{}{}:
		default:
		}
		if _, err := l.conn.Write(*buffer); err != nil {
			l.fail(fmt.Errorf("the link broke: %w", err))
			return
		}
	}
}

// awaitRoom waits until the kernel has sent nearly all that it was given. What
// it holds is beyond the outbox's reach, so a link that makes the writer wait
// long gets small batches, and a fast one gets large ones, which cost less.
func (l *Link) awaitRoom() {
	w := &l.writer
	if w.uncheckedBytes < chunkBytes {
		return
	}
	started := time.Now()
	awaitWritable(l.raw)
	if time.Since(started) > slowWrite {
		w.batchBytes = chunkBytes
	} else if w.uncheckedBytes >= w.batchBytes {
		w.batchBytes = min(w.batchBytes+chunkBytes, maxBatchBytes)
	}
	w.uncheckedBytes = 0
}

// nextBatch appends the records of the next write. If there are none, the writer
// is done, and the next wake starts another.
func (l *Link) nextBatch(batch []byte) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	// The acknowledgement goes first: the peer must know of it before it reads
	// a request that this end made after receiving.
	received := l.received.Load()
	if received != l.reported || l.owed == acknowledgement {
		batch = appendHeader(batch, acknowledgement, uint32(received))
	}
	needed := l.owed != 0
	for taken := 0; len(batch) < l.writer.batchBytes && taken < maxBatchBytes; { // the lock is held while it packs
		c, ok := l.nextChunk()
		if !ok {
			break
		}
		taken += c.Bytes()
		before := len(batch)
		batch, needed = l.appendChunk(batch, c), true
		l.tracer.wrote(c, len(batch)-before)
	}
	if l.outbox.Ask() || l.owed == ask {
		batch, needed = appendHeader(batch, ask, uint32(received)), true
	}
	l.writing = needed
	if !needed {
		return batch[:0]
	}
	l.owed, l.reported, l.written = 0, received, true
	return batch
}

func (l *Link) appendChunk(batch []byte, c outbox.Chunk) []byte {
	kind, number, content := byte(nextChunk), 0, c.Frame[c.From:c.To]
	p, labelled := &l.writer.packers[c.Lane], []byte(nil)
	if c.From == 0 {
		kind, number, labelled = firstChunk, len(c.Frame), l.beginPacking(p, c)
	}
	if p.history == nil {
		return append(appendHeader(batch, kind|byte(c.Lane), uint32(number)), content...)
	}
	batch = append(appendHeader(batch, packed|kind|byte(c.Lane), uint32(number)), 0, 0)
	start := len(batch)
	batch = p.pack(append(batch, labelled...), content)
	binary.BigEndian.PutUint16(batch[start-2:], uint16(len(batch)-start))
	if c.Lane != outbox.Urgent {
		l.credit += len(content) - len(batch[start-2:])
	}
	return batch
}

// beginPacking decides whether a frame is packed, and if so returns its label.
func (l *Link) beginPacking(p *packer, first outbox.Chunk) []byte {
	w, length, most := &l.writer, len(first.Frame), l.limits.PackedOutBytes
	p.history = nil
	label, fits := w.memory.label(first.Lane, first.Series, length, most)
	if !fits || !l.packs(first) {
		return nil
	}
	p.begin(w.memory.begin(first.Lane, label, length, most), length)
	return label.append(nil)
}

// packs reports whether a frame is worth packing, and may be. A visit may be with an old program.
func (l *Link) packs(first outbox.Chunk) bool {
	if first.Series == (outbox.Series{}) || l.visit {
		return false
	}
	return l.limits.Pack || l.unpacked.Load()
}

func appendHeader(batch []byte, kind byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(append(batch, kind), number)
}

// nextChunk takes a chunk that the uplink has room for. Urgent ones never wait for that.
func (l *Link) nextChunk() (outbox.Chunk, bool) {
	uplink, last := l.limits.Uplink, outbox.Evidence
	if l.outbox.Unacknowledged() >= backgroundWindowBytes && uplink.Busy() {
		last = outbox.Bulk
	}
	if uplink.Paced() && l.credit <= 0 {
		last = outbox.Urgent
		if lane, leftBytes, any := l.outbox.Waiting(); any && lane != outbox.Urgent && !l.applying {
			l.applying = true
			bytes := min(headerBytes+leftBytes, grantBytes) - l.credit
			if lane > outbox.Bulk && uplink.Busy() {
				bytes = min(bytes, backgroundGrantBytes)
			}
			go l.applyForCredit(bytes)
		}
	}
	c, ok := l.outbox.Next(chunkBytes, last)
	if ok && c.Lane != outbox.Urgent {
		l.credit -= c.Bytes()
	}
	return c, ok
}

func (l *Link) applyForCredit(bytes int) {
	if l.limits.Uplink.Spend(l.life, l.limits.Share, bytes, l.roundTrip) != nil {
		return // the link has ended
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.credit, l.applying = l.credit+bytes, false
	l.wake()
}
