package proxy

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/protocol/pool"
)

const (
	// maxHeldBytes bounds what waits in one lane. Past it the link breaks, as it
	// would once the sender's own queue had filled.
	maxHeldBytes = 256 << 20
	prefixBytes  = 4
	// setUpTrips is what TCP, TLS and the greeting would cost a new link.
	setUpTrips = 3
	// linger lets a sender's last frames be written before its peer is hung up on.
	linger = 5 * time.Millisecond
)

// A lane is one direction of a link. As in TCP, frames keep their order, so a
// late one holds up those behind it, and a cut loses nothing: what was sent
// meanwhile arrives when it heals.
type lane struct {
	proxy         *Proxy
	from, to      pool.Party
	out           *transport.Link
	path          *tamperable // beneath out, if that leads to whoever dialled
	delay, jitter time.Duration
	ready         time.Time

	mu        sync.Mutex
	random    *rand.Rand
	queue     []parcel
	heldBytes int
	alarm     time.Time // the earliest that the clock has been asked for; zero if none
	abandoned bool
}

// A parcel is a frame that waits in a lane.
type parcel struct {
	Frame
	due  time.Time     // on a healthy network
	late time.Duration // on top of that, for as long as the sender is slow
	last bool          // no frame, but the end of the link
}

// newLane puts all the jitter on the way from whoever dialled. Each round trip
// has one such leg, and so gets the uniform extra that the scenario asks for.
func (p *Proxy) newLane(from, to pool.Party, out *transport.Link, path *tamperable) *lane {
	trip := p.config.Network.AgentRTT()
	if from.IsReplica() && to.IsReplica() {
		trip = p.config.Network.ReplicaRTT()
	}
	stream := uint64(from.Role)<<56 | uint64(from.ID)<<28 | uint64(to.ID)
	l := &lane{proxy: p, from: from, to: to, out: out, path: path, delay: trip / 2, ready: time.Now().Add(setUpTrips * trip)}
	l.random = rand.New(rand.NewPCG(uint64(p.config.Seed), stream))
	if path == nil {
		l.jitter = p.config.Network.Jitter()
	}
	return l
}

func (l *lane) push(f Frame) { l.enqueue(parcel{Frame: f}) }

// hangUp closes the far end once all that was sent before has arrived.
func (l *lane) hangUp() { l.enqueue(parcel{last: true}) }

func (l *lane) enqueue(p parcel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.abandoned {
		l.end(p, false)
		return
	}
	now, c := time.Now(), l.proxy.Conditions()
	p.due = slices.MaxFunc([]time.Time{now, l.ready, p.crossed}, time.Time.Compare)
	p.due, p.late = p.due.Add(l.delay+time.Duration(l.random.Float64()*float64(l.jitter))), c.Late[l.from]
	for _, lapse := range c.Lapses {
		if !l.from.IsReplica() && l.random.Float64() < lapse.Share {
			p.late += lapse.Delay
		}
	}
	l.queue = append(l.queue, p)
	if l.heldBytes += len(p.Data); l.heldBytes > maxHeldBytes && len(l.queue) > 1 {
		l.out.Close()
	}
	l.release(now)
}

// flush delivers what is due.
func (l *lane) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.release(time.Now())
}

// release delivers what is due, and has the clock wake the lane for the next.
func (l *lane) release(now time.Time) {
	c := l.proxy.Conditions()
	if !l.alarm.After(now) {
		l.alarm = time.Time{}
	}
	for len(l.queue) > 0 && !c.severed(l.from, l.to) {
		p := l.queue[0]
		due := p.due
		if c.Late[l.from] > 0 || len(c.Lapses) > 0 && !l.from.IsReplica() {
			due = due.Add(p.late)
		}
		if due.After(now) {
			if l.alarm.IsZero() || due.Before(l.alarm) {
				l.alarm = due
				l.proxy.clock.wake(l, due)
			}
			return
		}
		l.queue[0] = parcel{}
		l.queue, l.heldBytes = l.queue[1:], l.heldBytes-len(p.Data)
		l.deliver(p, c)
	}
}

func (l *lane) deliver(p parcel, c *Conditions) {
	if p.last {
		time.AfterFunc(linger, l.out.Close)
		return
	}
	if p.Tampered = l.path != nil && (p.Tampered || c.Tampered[l.to]); p.Tampered {
		l.path.spoil.Store(true)
	}
	delivered := l.out.Send(p.Data)
	if delivered && l.from.Role != l.to.Role {
		l.proxy.messages.Add(1)
		l.proxy.bytes.Add(int64(prefixBytes + len(p.Data)))
	}
	l.end(p, delivered)
}

func (l *lane) end(p parcel, delivered bool) {
	if ended := l.proxy.config.Ended; ended != nil && !p.last {
		ended(p.Frame, delivered)
	}
}

// abandon drops what is still on its way over a link that has ended.
func (l *lane) abandon() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.queue {
		l.end(p, false)
	}
	l.queue, l.abandoned = nil, true
}

// A tamperable is a connection with someone on its path. That someone has no
// key: all that it can do is flip a bit of what TLS has encrypted.
type tamperable struct {
	net.Conn
	spoil atomic.Bool // the next write
}

func (t *tamperable) Write(b []byte) (int, error) {
	if t.spoil.Swap(false) {
		b = append([]byte{}, b...)
		b[len(b)/2] ^= 1
	}
	return t.Conn.Write(b)
}
