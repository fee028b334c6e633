package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/protocol/message"
)

// Bandwidth is what each party's whole line carries, each way, in bytes a second.
type Bandwidth struct {
	Agent, Replica int
	// Untold leaves the rate out of every agent's configuration.
	Untold bool
}

func (b Bandwidth) unlimited() bool { return b.Agent == 0 && b.Replica == 0 }

// toldMbitS is the rate in an agent's configuration, or 0 if there is none.
func (b Bandwidth) toldMbitS() float64 {
	const unlimitedMbitS = 10
	if b.Untold {
		return 0
	}
	return cmp.Or(float64(b.Agent)*8/1e6, unlimitedMbitS)
}

// The simulator's grids are small, and so are its frames and its lines. These are
// scaled down with them, so that a large frame takes several chunks.
const (
	chunkBytes = 512
	// chunksInTransit is how many chunks of one link may be past its outbox and not
	// yet through both lines. So a sender feels the receiver's line too, as with TCP.
	chunksInTransit = 2
	maxQueueBytes   = 1 << 20
	// An agent sizes its answers by its line, so on a fast one an outbox holds so many seconds' worth.
	queueSeconds = 8
)

// A line is one direction of a party's attachment to the network. It carries one
// write at a time. No link has more than chunksInTransit waiting, so the links
// share it about evenly, however much one of them has to send.
type line struct {
	busyUntil time.Duration
	queue     []*passage // in order
}

// A passage is a write that is on a line, and what happens once it is through.
type passage struct {
	bytes int
	then  func()
}

// A pipe is what package transport keeps for one end of a link. Its writes pass
// the sender's line, the receiver's line and then the network, in order.
type pipe struct {
	from, to  *node
	outbox    *outbox.Outbox
	inTransit int
	received  uint64 // bytes of the peer's chunks
	asked     bool   // the peer waits to hear that number
}

// A write is a chunk, or none, behind the acknowledgement that must precede it.
type write struct {
	acknowledges uint64
	chunk        outbox.Chunk
	asks         bool
}

func (w *world) newPipe(from, to *node) *pipe {
	if w.Bandwidth.unlimited() {
		return nil
	}
	return &pipe{from: from, to: to, outbox: outbox.New(max(maxQueueBytes, queueSeconds*w.Bandwidth.Agent), func(_ []byte, fate outbox.Fate) {
		w.result.Counts["frame "+fate.String()]++
	})}
}

// post queues a frame as a node does. A link whose outbox is full is closed.
func (w *world) post(l *link, frame []byte) {
	route := outbox.Route{Lane: outbox.Bulk} // for an attacker's rubbish
	if m, err := message.Decode(frame, l.from.party.Role, l.to.party.Role); err == nil {
		route = outbox.RouteOf(m)
	}
	if l.outbox.Push(frame, route) != nil {
		w.result.Counts["outbox full"]++
		w.hangUp(l.from, l.to, true)
		return
	}
	w.after(0, func() { w.drain(l) }) // once the step's other frames are queued too
}

// dropCommitted tells a node's outboxes which intervals it holds the outcome of.
func (w *world) dropCommitted(n *node) {
	if w.Bandwidth.unlimited() {
		return
	}
	var committed uint64
	if n.agent != nil {
		committed = n.agent.Status().Committed
	} else {
		committed = n.ledger.Last()
	}
	for _, l := range n.links { // in any order, since nothing is sent
		l.outbox.Commit(committed)
	}
}

// drain writes for as long as the link has something to say and room to say it.
func (w *world) drain(l *link) {
	for l.inTransit < chunksInTransit && l.from.up() && l.from.links[l.to.party] == l {
		chunk, some := l.outbox.Next(chunkBytes, outbox.Evidence)
		wr := write{l.received, chunk, l.outbox.Ask()}
		if !some && !wr.asks && !l.asked {
			return
		}
		l.asked = false
		l.inTransit++
		bytes := outbox.HeaderBytes + chunk.Bytes()
		w.occupy(l.from, &l.from.uplink, bytes, func() {
			w.occupy(l.to, &l.to.downlink, bytes, func() {
				l.inTransit--
				w.cross(l, wr)
				w.drain(l)
			})
		})
	}
}

// occupy puts some bytes on one of a node's lines, and calls then when they are through.
func (w *world) occupy(n *node, l *line, bytes int, then func()) {
	rate := w.Bandwidth.Agent
	if n.party.IsReplica() {
		rate = w.Bandwidth.Replica
	}
	for _, throttle := range n.throttles {
		rate = min(rate, throttle)
	}
	l.busyUntil = max(l.busyUntil, w.now) + time.Duration(bytes)*time.Second/time.Duration(rate)
	p := &passage{bytes, then}
	l.queue = append(l.queue, p)
	w.after(l.busyUntil-w.now, func() {
		if len(l.queue) > 0 && l.queue[0] == p { // or else widen has planned it anew
			l.queue = l.queue[1:]
			then()
		}
	})
}

// widen has the writes that wait for a line pass at the rate that it has now.
func (w *world) widen(n *node, l *line) {
	waiting := l.queue
	*l = line{}
	for _, p := range waiting {
		w.occupy(n, l, p.bytes, p.then)
	}
}

// cross takes a write over the network. Weather harms only the frame that it
// completes, so the two ends always agree on how many bytes have passed.
func (w *world) cross(l *link, wr write) {
	atPeer := func(do func(back *link)) {
		l.arrival = max(l.arrival, w.now+w.Latency)
		w.after(l.arrival-w.now, func() {
			if l.to.up() && l.to.links[l.from.party] != nil && l.to.links[l.from.party].id == l.id {
				do(l.to.links[l.from.party])
			}
		})
	}
	atPeer(func(back *link) {
		if !back.outbox.Acknowledge(wr.acknowledges) {
			panic("an outbox refuses an honest acknowledgement")
		}
	})
	some := wr.chunk.Frame != nil
	if some && wr.chunk.Last() {
		w.carry(l.from.party, l.to, l, wr.chunk.Frame)
	}
	atPeer(func(back *link) {
		if some {
			back.received += uint64(wr.chunk.Bytes())
		}
		back.asked = back.asked || wr.asks
		w.drain(back)
	})
}

// Throttle narrows a node's line, both ways, in a pool that has a Bandwidth.
func Throttle(bytesPerSecond int) Harm {
	return Harm{"throttle", func(w *world, n *node) func() {
		w.tracef("    to %d bytes a second", bytesPerSecond)
		undo := w.trouble(n)
		n.throttles = append(n.throttles, bytesPerSecond)
		return func() {
			i := slices.Index(n.throttles, bytesPerSecond)
			n.throttles = slices.Delete(n.throttles, i, i+1)
			w.widen(n, &n.uplink)
			w.widen(n, &n.downlink)
			w.after(max(n.uplink.busyUntil, n.downlink.busyUntil, w.now)-w.now, undo)
		}
	}}
}

// thinned gives a third of all seeds thin lines. At the thin end a round spends
// more time in queues than in flight. Where the pool does not have to outlast its
// faults, one party's line may also shrink to a trickle for a while.
//
// It has its own draws, so the rest of a seed's scenario is the same either way.
func thinned(s Scenario) Scenario {
	d := drawer{rand.New(rand.NewPCG(s.Seed, 6)), s}
	if d.IntN(3) > 0 {
		return s
	}
	// A replica's line serves every agent and the other replicas' heartbeats.
	d.Bandwidth = Bandwidth{Agent: pick(d.Rand, 10, 20, 50, 200) * 1000 * d.Replicas, Replica: pick(d.Rand, 10, 20, 50, 200) * 1000 * (d.Regions + 2*d.Replicas)}
	if !d.Owed && d.IntN(2) == 0 {
		d.Faults = append(d.Faults, Fault{At: d.moment(), Whom: d.target(), For: d.span(time.Second, 30*time.Second), What: Throttle(pick(d.Rand, 1000, 3000, 10_000))})
	}
	return d.Scenario
}
