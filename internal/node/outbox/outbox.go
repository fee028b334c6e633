package outbox

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// ErrFull means that the link should be closed. Dropping a frame that nothing
// replaces would leave a gap that the peer cannot see, and over a new link the
// two ends find out what each lacks.
var ErrFull = errors.New("the peer does not take frames as fast as they are sent")

// An Outbox is the sending side of one link. It is not safe for concurrent use.
// It holds at most its limit of queued frames, and two windows of sent ones.
type Outbox struct {
	maxBytes int
	watch    func(frame []byte, fate Fate)

	lanes       [Lanes][]*item
	queuedBytes int
	unacked     []*item // sent whole, oldest first
	// These find what is queued or unacknowledged.
	byContent map[fingerprint]*item
	byTopic   map[Route]*item // the newest

	// These count bytes from the start of the link.
	sent, acked, asked uint64
	curious            bool // it wants to know whether all has arrived
	committed          uint64
}

type item struct {
	frame []byte
	route Route
	print fingerprint
	taken int    // bytes of the frame
	end   uint64 // what the link had sent with its last chunk; 0 until then
}

// A fingerprint only finds a candidate. Frames are compared in full.
type fingerprint struct {
	length int
	sum    uint32
}

// New returns an empty outbox that queues up to maxBytes, or else one frame of
// any size. watch, if not nil, hears what becomes of each frame.
func New(maxBytes int, watch func(frame []byte, fate Fate)) *Outbox {
	if watch == nil {
		watch = func([]byte, Fate) {}
	}
	return &Outbox{maxBytes: maxBytes, watch: watch, byContent: map[fingerprint]*item{}, byTopic: map[Route]*item{}}
}

// Push queues a frame. It does not copy it, so the caller must not change it.
func (o *Outbox) Push(frame []byte, route Route) error {
	if topic := route.Withdraws; topic != 0 {
		o.dropAll(Replaced, func(r Route) bool { return r.Topic == topic && r.Run == route.Run })
		route.Withdraws = 0
	}
	it := &item{frame: frame, route: route}
	if !route.Repeat {
		it.print = fingerprint{len(frame), crc32.ChecksumIEEE(frame)}
	}
	// A replacement goes to the back even if it is identical, because it may
	// depend on a frame that was pushed in between.
	if old := o.byTopic[route.topic()]; old != nil && old.taken == 0 && old.end == 0 {
		o.lanes[route.Lane] = slices.DeleteFunc(o.lanes[route.Lane], func(other *item) bool { return other == old })
		o.drop(old, Replaced)
	} else if twin := o.twin(it); twin != nil {
		// The peer may have had the twin long ago, and had nothing to say since.
		o.curious = o.curious || twin.end > o.asked
		o.watch(frame, Duplicate)
		return nil
	}
	if route.Spare && !o.makeRoom(it) || o.crowds(it) {
		o.watch(frame, Duplicate)
		return nil
	}
	if o.queuedBytes > 0 && o.queuedBytes+it.cost() > o.maxBytes {
		return fmt.Errorf("%w: %d bytes are waiting", ErrFull, o.queuedBytes)
	}
	o.lanes[route.Lane] = append(o.lanes[route.Lane], it)
	o.queuedBytes += it.cost()
	if !route.Repeat {
		o.byContent[it.print] = it
	}
	if route.Topic != 0 {
		o.byTopic[route.topic()] = it
	}
	o.watch(frame, Queued)
	return nil
}

// twin finds the frame that makes it needless. In a topic only the newest can,
// or a sender that said A, B and A again would leave its peer believing B.
func (o *Outbox) twin(it *item) *item {
	twin := o.byContent[it.print]
	if it.route.Topic != 0 {
		twin = o.byTopic[it.route.topic()]
	}
	if it.route.Repeat || twin == nil || !bytes.Equal(twin.frame, it.frame) {
		return nil
	}
	return twin
}

// makeRoom reports whether a spare frame may be queued. The spare frames of all lanes draw on one account,
// so those of less urgent lanes give way to it, the last first. A frame that is alone always fits.
func (o *Outbox) makeRoom(it *item) bool {
	ahead := o.spareUpTo(it.route.Lane)
	if ahead > 0 && ahead+it.cost() > SpareBytes {
		return false
	}
	excess := o.spareUpTo(Evidence) + it.cost() - SpareBytes
	for lane := Evidence; lane > it.route.Lane; lane-- {
		for i := len(o.lanes[lane]) - 1; i >= 0 && excess > 0; i-- {
			if other := o.lanes[lane][i]; other.route.Spare {
				excess -= other.cost()
				o.lanes[lane] = slices.Delete(o.lanes[lane], i, i+1)
				o.drop(other, Replaced)
			}
		}
	}
	return true
}

// spareUpTo is the bytes of the spare frames that are queued in the lanes up to last.
func (o *Outbox) spareUpTo(last Lane) (bytes int) {
	for _, queue := range o.lanes[:last+1] {
		for _, it := range queue {
			if it.route.Spare {
				bytes += it.cost()
			}
		}
	}
	return bytes
}

func (it *item) cost() int { return len(it.frame) + queueOverheadBytes }

// Next takes the next chunk, of at most maxBytes, from the lanes up to last. It
// reports false if they are empty, or must wait for an acknowledgement.
func (o *Outbox) Next(maxBytes int, last Lane) (Chunk, bool) {
	for lane := Urgent; lane <= last; lane++ {
		if len(o.lanes[lane]) == 0 {
			continue
		}
		if o.Unacknowledged() >= 2*WindowBytes || lane != Urgent && o.Unacknowledged() >= WindowBytes {
			break
		}
		it := o.lanes[lane][0]
		c := Chunk{lane, it.frame, it.taken, min(it.taken+maxBytes, len(it.frame)), it.route.Series}
		it.taken, o.sent = c.To, o.sent+uint64(c.Bytes())
		if c.Last() {
			o.lanes[lane][0] = nil
			o.lanes[lane], o.queuedBytes = o.lanes[lane][1:], o.queuedBytes-it.cost()
			it.end = o.sent
			if !it.route.Repeat || it.route.Topic != 0 {
				o.unacked = append(o.unacked, it)
			}
			o.watch(it.frame, Sent)
		}
		return c, true
	}
	return Chunk{}, false
}

// Ask reports whether the link should now ask the peer for an acknowledgement,
// behind the chunks that it has taken. It reports each need once.
func (o *Outbox) Ask() bool {
	if !o.curious && o.sent-max(o.asked, o.acked) < AskBytes {
		return false
	}
	o.curious, o.asked = false, o.sent
	return true
}

// Acknowledge records that the peer has received this many bytes in all. It
// reports false for a count that an honest peer cannot have given.
func (o *Outbox) Acknowledge(received uint64) bool {
	if received < o.acked || received > o.sent {
		return false
	}
	for o.acked = received; len(o.unacked) > 0 && o.unacked[0].end <= received; o.unacked = o.unacked[1:] {
		o.forget(o.unacked[0])
		o.unacked[0] = nil
	}
	return true
}

// Commit drops what is queued for the intervals up to this one, even if it has
// begun. What is pushed for them afterwards is meant for a peer that is behind,
// and stays until a later interval is committed.
func (o *Outbox) Commit(interval uint64) {
	if interval > o.committed {
		o.committed = interval
		o.dropAll(Committed, func(r Route) bool { return r.Interval != 0 && r.Interval <= interval })
	}
}

// Close drops all that is queued or unacknowledged.
func (o *Outbox) Close() {
	o.dropAll(Lost, func(Route) bool { return true })
	o.Acknowledge(o.sent)
}

// Sent is the bytes of all the chunks that have been taken.
func (o *Outbox) Sent() uint64 { return o.sent }

// Unacknowledged is those of them that the peer has not acknowledged.
func (o *Outbox) Unacknowledged() int { return int(o.sent - o.acked) }

// Waiting returns the first lane that holds a frame, and how much of that frame is left.
func (o *Outbox) Waiting() (lane Lane, leftBytes int, any bool) {
	for lane, queue := range o.lanes {
		if len(queue) > 0 {
			return Lane(lane), len(queue[0].frame) - queue[0].taken, true
		}
	}
	return 0, 0, false
}

func (o *Outbox) dropAll(fate Fate, useless func(Route) bool) {
	for lane := range o.lanes {
		o.lanes[lane] = slices.DeleteFunc(o.lanes[lane], func(it *item) bool {
			if !useless(it.route) {
				return false
			}
			o.drop(it, fate)
			return true
		})
	}
}

func (o *Outbox) drop(it *item, fate Fate) {
	o.queuedBytes -= it.cost()
	o.forget(it)
	o.watch(it.frame, fate)
}

func (o *Outbox) forget(it *item) {
	if o.byContent[it.print] == it {
		delete(o.byContent, it.print)
	}
	if o.byTopic[it.route.topic()] == it {
		delete(o.byTopic, it.route.topic())
	}
}
