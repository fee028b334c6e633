package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/outbox"
)

// A reader is what belongs to the goroutine that calls Receive.
type reader struct {
	bytes, frames gate.Bucket
	deadline      time.Time
	header        [headerBytes]byte
	lanes         [outbox.Lanes]partial
	memory        memory
	histories     [outbox.Lanes]*history // of each lane's frame, or nil if that is not packed
	pieces        []byte                 // of the last packed chunk
}

// A partial is a frame whose chunks are still arriving.
type partial struct {
	frame  []byte
	length int // 0 if there is none
	// skipped is how much has come of a frame that is thrown away. Its chunks overwrite each other.
	skipped int
}

// Receive waits for the next frame, which the caller then owns. Any error means
// that the link has ended, and says why.
func (l *Link) Receive() ([]byte, error) {
	for {
		frame, err := l.readRecord()
		if err != nil {
			return nil, l.fail(err)
		}
		if frame != nil {
			return frame, nil
		}
	}
}

// readRecord returns a frame if the next record completes one.
func (l *Link) readRecord() ([]byte, error) {
	r := &l.reader
	if err := l.fill(r.header[:]); err != nil {
		return nil, err
	}
	kind, lane, number := r.header[0]&0xf0&^packed, r.header[0]&0x0f, binary.BigEndian.Uint32(r.header[1:])
	if kind != nextChunk {
		throttle(l.life, &r.frames, 1)
	}
	switch {
	case r.header[0] == acknowledgement || r.header[0] == ask:
		return nil, l.acknowledged(number, r.header[0] == ask)
	case lane >= outbox.Lanes:
	case kind == firstChunk:
		// Lanes must not multiply what a peer can make this end hold.
		r.lanes[lane], r.histories[lane] = partial{}, nil
		limit, unfinished := int64(l.limits.MaxFrameBytes), int64(number)
		for _, p := range r.lanes {
			unfinished += int64(p.length)
		}
		if int64(number) > limit || unfinished > 2*limit {
			return nil, fmt.Errorf("%w: the peer announced %d bytes and the limit is %d", ErrFrameTooLarge, number, limit)
		}
		r.lanes[lane] = partial{frame: []byte{}, length: int(number)}
		return l.readFirstChunk(&r.lanes[lane])
	case kind == nextChunk && number == 0 && r.lanes[lane].skipped > 0:
		return nil, l.skipChunk(&r.lanes[lane])
	case kind == nextChunk && number == 0 && r.lanes[lane].length > 0:
		return l.readChunk(&r.lanes[lane])
	}
	return nil, ErrMalformed
}

// readFirstChunk begins a frame, and has it judged.
func (l *Link) readFirstChunk(p *partial) ([]byte, error) {
	length := p.length
	whole, err := l.readChunk(p)
	start := whole
	if whole == nil {
		start = p.frame
	}
	if err != nil || length == 0 {
		return whole, err
	}
	if l.limits.Admit != nil && !l.limits.Admit(start[0], length) {
		p.skip()
		return nil, nil
	}
	if whole == nil && l.limits.MaxUnfinishedBytes != nil {
		l.makeRoom(p)
	}
	return whole, nil
}

// makeRoom keeps a peer from leaving a large frame unfinished in every lane.
func (l *Link) makeRoom(newest *partial) {
	room := l.limits.MaxUnfinishedBytes() - newest.length
	for lane := range l.reader.lanes {
		p := &l.reader.lanes[lane]
		switch {
		case p == newest || p.skipped > 0 || p.length == 0:
		case p.length > room:
			p.skip()
		default:
			room -= p.length
		}
	}
}

// skip lets go of what has come of a frame, and has the rest thrown away.
func (p *partial) skip() {
	p.skipped = len(p.frame)
	p.frame = make([]byte, min(chunkBytes, p.length))
}

func (l *Link) skipChunk(p *partial) error {
	chunk := p.frame[:min(chunkBytes, p.length-p.skipped)]
	if err := l.fillChunk(chunk); err != nil {
		return err
	}
	l.received.Add(uint64(headerBytes + len(chunk)))
	p.skipped += len(chunk)
	if p.skipped == p.length {
		*p = partial{}
	}
	return nil
}

// readChunk grows a frame only as bytes arrive, so announcing a large one costs
// this end nothing.
func (l *Link) readChunk(p *partial) ([]byte, error) {
	have := len(p.frame)
	want := min(have+chunkBytes, p.length)
	if want > cap(p.frame) {
		p.frame = append(make([]byte, 0, min(4*want, p.length)), p.frame...)
	}
	p.frame = p.frame[:want]
	if err := l.fillChunk(p.frame[have:]); err != nil {
		return nil, err
	}
	l.received.Add(uint64(headerBytes + want - have))
	if want < p.length {
		return nil, nil
	}
	frame := p.frame
	*p = partial{}
	return frame, nil
}

// acknowledged takes in the low bits of the peer's count. They suffice, since
// far less than 4 GiB is ever unacknowledged.
func (l *Link) acknowledged(low uint32, asked bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	sent := l.outbox.Sent()
	if !l.outbox.Acknowledge(sent - uint64(uint32(sent)-low)) {
		return ErrMalformed
	}
	if asked {
		l.owed = max(l.owed, acknowledgement)
	}
	if _, _, waiting := l.outbox.Waiting(); waiting || asked {
		l.wake()
	}
	return nil
}

// fillChunk reads the content of the record whose header has just been read. Every limit counts it as unpacked.
func (l *Link) fillChunk(chunk []byte) error {
	r := &l.reader
	lane, isPacked := outbox.Lane(r.header[0]&0x0f), r.header[0]&packed != 0
	if r.header[0]&nextChunk != 0 && isPacked != (r.histories[lane] != nil) {
		return ErrMalformed
	}
	if !isPacked {
		return l.fill(chunk)
	}
	if !l.unpacked.Swap(true) {
		r.pieces = make([]byte, maxPackedBytes)
	}
	if err := l.fill(r.pieces[:2]); err != nil {
		return err
	}
	length := int(binary.BigEndian.Uint16(r.pieces))
	if length > maxPackedBytes {
		return ErrMalformed
	}
	if err := l.fill(r.pieces[:length]); err != nil {
		return err
	}
	pieces := r.pieces[:length]
	if r.histories[lane] == nil {
		label, rest, ok := cutLabel(pieces)
		if !ok {
			return ErrMalformed
		}
		r.histories[lane], pieces = r.memory.begin(lane, label, r.lanes[lane].length, l.limits.PackedInBytes), rest
	}
	if r.histories[lane] == nil || !r.histories[lane].unpack(chunk, pieces) {
		return ErrMalformed
	}
	throttle(l.life, &r.bytes, max(len(chunk)-length, 0))
	return nil
}

// fill reads all of b. The idle timeout starts afresh with each piece, so a
// large frame on a slow line does not trip it, and nor does our own throttle.
func (l *Link) fill(b []byte) error {
	for len(b) > 0 {
		if l.life.Err() != nil {
			return context.Cause(l.life)
		}
		// Moving the deadline is costly, so it is set a little further than need be.
		if idle := l.limits.IdleTimeout; idle > 0 && time.Until(l.reader.deadline) < idle {
			l.reader.deadline = time.Now().Add(idle + idle/50)
			_ = l.conn.SetReadDeadline(l.reader.deadline) // if closed, Read says so
		}
		n, err := l.conn.Read(b)
		if n == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
			n, err = l.readWhatWaits(b)
		}
		b = b[n:]
		switch {
		case err == nil || len(b) == 0:
			l.heard.Add(1)
			throttle(l.life, &l.reader.bytes, n)
		case errors.Is(err, os.ErrDeadlineExceeded):
			return fmt.Errorf("%w for %v", ErrIdle, l.limits.IdleTimeout)
		case errors.Is(err, io.EOF):
			return fmt.Errorf("the peer closed the link: %w", err)
		default:
			return fmt.Errorf("the link broke: %w", err)
		}
	}
	return nil
}

// readWhatWaits is a last look before a link is called idle. A process that wakes from a pause finds its
// deadline passed, though the peer has been sending all along. What was sent may be the only evidence of a lie.
func (l *Link) readWhatWaits(b []byte) (int, error) {
	l.reader.deadline = time.Now().Add(l.limits.IdleTimeout / 50)
	_ = l.conn.SetReadDeadline(l.reader.deadline) // if closed, Read says so
	return l.conn.Read(b)
}
