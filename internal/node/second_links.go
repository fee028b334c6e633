package node

import (
	"sync/atomic"

	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A second run's messages travel in the binding run's links, each inside a message.Advisory or Rerunning. Neither end ever waits
// for them: what does not fit is dropped, and its sender repeats it as after a broken link.

// A feed holds one member's frames until they have been checked.
type feed struct {
	frames chan []byte
	bytes  atomic.Int64               // of those
	from   atomic.Pointer[pool.Party] // the copy that sent the last, which is the one that speaks for its region
	heard  atomic.Bool
}

// feedFrames is how many frames a feed holds for each part of its member's weight.
const feedFrames = 64

// divert takes a frame that is not the binding run's off a link's goroutine, and reports false for any other.
func (ls *links) divert(from pool.Party, frame []byte) bool {
	var o *secondRun
	switch correction, ofRerun := message.RerunOf(frame); {
	case ofRerun:
		o = ls.rerunOf(correction)
	case message.IsAdvisory(frame):
		o = ls.outlook.Load()
	case message.IsSummons(frame):
		ls.summoned(from, frame)
	default:
		return false
	}
	if o != nil {
		o.offer(from, frame)
	}
	return true
}

func (o *secondRun) offer(from pool.Party, frame []byte) {
	f := o.feed(from.Member())
	if waiting := f.bytes.Load(); waiting > 0 && waiting+int64(len(frame)) > int64(limits.PeerShare(o.Pool.Current())) {
		return
	}
	select {
	case f.frames <- frame:
		f.bytes.Add(int64(len(frame)))
		f.from.Store(&from)
		f.heard.Store(true)
	default:
	}
}

// feed returns a member's, and begins to read it if it is new.
func (o *secondRun) feed(member pool.Party) *feed {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.feeds[member] == nil {
		f := &feed{frames: make(chan []byte, feedFrames*weight(member, o.Pool.Current()))}
		f.from.Store(&member)
		o.feeds[member] = f
		o.guard(func() { o.read(member, f) })
	}
	return o.feeds[member]
}

// hasHeard reports whether anything of the run has come from a member.
func (o *secondRun) hasHeard(member pool.Party) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.feeds[member] != nil && o.feeds[member].heard.Load()
}

// read gives a member's frames the checks that the binding run's get, within a ration of their own.
func (o *secondRun) read(member pool.Party, f *feed) {
	from, l := o.inbox.sender(member, weight(member, o.Pool.Current())), &link{party: member}
	queue := newPreparingQueue(&o.links, from)
	defer queue.drain()
	for {
		select {
		case <-o.ctx.Done():
			return
		case frame := <-f.frames:
			f.bytes.Add(-int64(len(frame)))
			inside, ok := message.Unwrap(frame, o.Base.Interval)
			if ok && !o.take(o.ctx, l, from, queue, inside) {
				return
			}
		}
	}
}

// post never blocks, and sends nothing once the run has ended.
func (o *secondRun) post(envelopes []message.Envelope) {
	frames := map[message.Message][]byte{}
	for _, e := range envelopes {
		l := o.outer.inbox.newestLink(*o.feed(e.To).from.Load())
		if l == nil || !message.HasPlaceIn(o.Pool.Current(), e.Message) {
			continue
		}
		if frames[e.Message] == nil {
			frames[e.Message] = message.Wrap(e.Message, o.Base.Interval, o.correction)
		}
		if o.ctx.Err() == nil {
			l.Post(frames[e.Message], outbox.RouteOf(e.Message).Second(o.tag()))
		}
	}
}

// dropQueued drops what waits to be sent for the run's intervals up to one, or for 0 all that is the run's.
func (o *secondRun) dropQueued(interval uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, f := range o.feeds {
		if l := o.outer.inbox.newestLink(*f.from.Load()); l != nil {
			l.DropSecond(o.tag(), interval)
		}
	}
}

// newestLink is the last that a member has had, or nil. It may have ended since.
func (in *inbox) newestLink(member pool.Party) *link {
	in.mu.Lock()
	defer in.mu.Unlock()
	if s := in.senders[source{member: member}]; s != nil {
		return s.newest.Load()
	}
	return nil
}
