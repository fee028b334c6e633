package transport

import (
	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/trace"
)

// A tracer follows one link's frames from the outbox to the kernel. The link's lock guards it.
// A link that is not traced has a nil one.
type tracer struct {
	link   *Link
	frames map[*byte]*trace.Record // those that are queued, by their first byte
}

// watching returns a link's tracer, and what its outbox must tell of each frame's fate.
func watching(l *Link) (*tracer, func([]byte, outbox.Fate)) {
	if l.limits.Trace == nil {
		return nil, l.limits.Watch
	}
	t := &tracer{l, map[*byte]*trace.Record{}}
	return t, func(frame []byte, fate outbox.Fate) {
		if l.limits.Watch != nil {
			l.limits.Watch(frame, fate)
		}
		t.watch(frame, fate)
	}
}

func (t *tracer) watch(frame []byte, fate outbox.Fate) {
	switch {
	case len(frame) == 0 || fate == outbox.Duplicate:
	case fate == outbox.Sent: // wrote is about to hear of its last chunk
	case fate == outbox.Queued:
		t.frames[&frame[0]] = &trace.Record{Kind: trace.Sent, At: t.link.limits.Trace.Now()}
	default:
		delete(t.frames, &frame[0])
	}
}

// wrote notes a chunk that has been put into a batch.
func (t *tracer) wrote(c outbox.Chunk, wireBytes int) {
	if t == nil || len(c.Frame) == 0 {
		return
	}
	r := t.frames[&c.Frame[0]]
	if r == nil { // the same frame was queued twice
		return
	}
	r.WireBytes += wireBytes
	if c.Last() {
		delete(t.frames, &c.Frame[0])
		lim := &t.link.limits
		r.End, r.Resent = lim.Trace.Now(), stateOf(t.link.raw).resent
		lim.Describe(r, c.Frame)
		lim.Trace.Add(*r)
	}
}
