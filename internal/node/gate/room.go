package gate

import (
	"container/heap"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A Room is a fixed number of places, for connections or anything else that a
// caller can hold on to. When it is full, the caller with the most places loses
// one, so a flood displaces only itself and those who share its name.
type Room struct {
	capacity int
	grace    time.Duration
	queue    *Turns        // of those who Wait
	freed    chan struct{} // wakes the first of them

	mu        sync.Mutex
	count     int
	enteredAt time.Time // by the last to come
	evicted   uint64
	byName    map[string]*holder
	heaviest  holders
}

// A holder is one caller, with its places, oldest first.
type holder struct {
	name   string
	places []*place
	index  int // in the heap
}

type place struct {
	holder *holder // nil once the place has been given up
	since  time.Time
	idle   bool // nothing is being done for its holder, so evicting it wastes nothing
	evict  func()
	// stalled is how long its holder has now kept the party waiting. Only a place that was waited for has it.
	stalled func() time.Duration
}

// NewRoom returns an empty room. grace is how long an honest caller may need a place.
func NewRoom(capacity int, grace time.Duration) *Room {
	return &Room{capacity: capacity, grace: grace, queue: NewTurns(1), freed: make(chan struct{}, 1), byName: map[string]*holder{}}
}

// Enter takes a place at once. evict is called if the place is taken away again.
// leave gives it up, and may be called more than once.
func (r *Room) Enter(name string, evict func()) (leave func()) {
	return r.enter(name, &place{evict: evict})
}

// enterIdle is Enter for a caller who is owed nothing at present. Such a place
// is taken away before any other of the same name.
func (r *Room) enterIdle(name string, evict func()) (leave func()) {
	return r.enter(name, &place{evict: evict, idle: true})
}

func (r *Room) enter(name string, p *place) (leave func()) {
	r.mu.Lock()
	r.add(name, p)
	var victim *place
	if r.count > r.capacity {
		victim = r.heaviest[0].victim(r.grace)
		r.remove(victim)
		r.evicted++
	}
	r.mu.Unlock()
	if victim != nil {
		victim.evict()
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.remove(p)
	}
}

// victim chooses which of its places a caller loses. Idle ones go first, or a
// crowd of them would leave no place in which a request could be finished.
//
// Of the others, evicting the oldest is best against callers who sit still. But one who
// opens connections fast enough would then push out everyone of its name before they
// could finish. So the older half of a caller's places is left alone for the
// grace period, and only the newer half turns over. Some newcomers always pass
// from the one into the other, and so an honest caller who tries again gets in.
func (h *holder) victim(grace time.Duration) *place {
	if at := slices.IndexFunc(h.places, func(p *place) bool { return p.idle }); at >= 0 {
		return h.places[at]
	}
	if time.Since(h.places[0].since) >= grace {
		return h.places[0]
	}
	return h.places[(len(h.places)-1)/2]
}

// Wait is Enter for those who can afford to queue. A room is entered in only one of the two ways.
// stalled says how long the caller has gone without progress. Callers who make progress do not displace each other: see [Room.oust].
func (r *Room) Wait(ctx context.Context, name string, evict func(), stalled func() time.Duration) (leave func(), err error) {
	p, arrived := &place{evict: evict, stalled: stalled}, time.Now()
	for leave == nil && err == nil {
		leave, err = r.tryInTurn(ctx, name, p, time.Since(arrived))
	}
	return leave, err
}

// tryInTurn returns nil and no error if no place came. The turn is short, since
// a caller of another name may be entitled to a place although this one is not.
func (r *Room) tryInTurn(ctx context.Context, name string, p *place, waited time.Duration) (leave func(), err error) {
	if err := r.queue.take(ctx, name, waited); err != nil {
		return nil, err
	}
	defer r.queue.Done()
	for turnEnds := time.After(r.grace / 25); !r.makePlace(name); {
		select {
		case <-r.freed:
		case <-turnEnds:
			return nil, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return r.enter(name, p), nil
}

// makePlace reports whether there is a place for a caller who waits.
func (r *Room) makePlace(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count < r.capacity {
		return true
	}
	victim := r.oust(name)
	if victim == nil {
		return false
	}
	r.remove(victim)
	r.evicted++
	victim.evict()
	return true
}

// oust chooses who gives way to a caller that waits, if anyone must. That is whoever has stalled.
//
// But callers could keep every place by reading just fast enough. So if nobody at all has got in for a grace, one who holds
// more than its share gives way too, and after far longer even one who does not. It loses its newest place, so that the others finish.
func (r *Room) oust(name string) *place {
	for _, h := range r.heaviest {
		for _, p := range h.places {
			if p.stalled() >= stallGraces*r.grace {
				return p
			}
		}
	}
	heaviest, own := r.heaviest[0].places, 0
	if h := r.byName[name]; h != nil {
		own = len(h.places)
	}
	patience := deadlockGraces * r.grace
	if len(heaviest) > own+1 {
		patience = r.grace
	}
	if time.Since(r.enteredAt) < patience {
		return nil
	}
	return heaviest[len(heaviest)-1]
}

// Use says how many places are held now, and how many were ever taken away.
func (r *Room) Use() (held int, evicted uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.count, r.evicted
}

func (r *Room) add(name string, p *place) {
	p.holder, p.since = r.byName[name], time.Now()
	if p.holder == nil {
		p.holder = &holder{name: name, places: []*place{p}}
		r.byName[name] = p.holder
		heap.Push(&r.heaviest, p.holder)
	} else {
		p.holder.places = append(p.holder.places, p)
		heap.Fix(&r.heaviest, p.holder.index)
	}
	r.count++
	r.enteredAt = p.since
}

func (r *Room) remove(p *place) {
	h := p.holder
	if h == nil {
		return
	}
	if at := slices.Index(h.places, p); len(h.places) > 1 {
		h.places = slices.Delete(h.places, at, at+1)
		heap.Fix(&r.heaviest, h.index)
	} else {
		heap.Remove(&r.heaviest, h.index)
		delete(r.byName, h.name)
	}
	p.holder = nil
	r.count--
	select {
	case r.freed <- struct{}{}:
	default:
	}
}

// holders is a heap. Its first has the most places, and of those the oldest.
type holders []*holder

func (h holders) Len() int { return len(h) }

func (h holders) Less(i, j int) bool {
	a, b := h[i].places, h[j].places
	return len(a) > len(b) || len(a) == len(b) && a[0].since.Before(b[0].since)
}

func (h holders) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *holders) Push(x any) {
	x.(*holder).index = len(*h)
	*h = append(*h, x.(*holder))
}

func (h *holders) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// Source names a caller by its IPv4 address or its IPv6 /64, which is what one
// host can have for nothing.
func Source(conn net.Conn) string {
	tcp, ok := conn.RemoteAddr().(*net.TCPAddr)
	if !ok {
		return ""
	}
	addr := tcp.AddrPort().Addr().Unmap()
	return netip.PrefixFrom(addr, min(addr.BitLen(), 64)).Masked().String()
}

// Reset closes a connection, and has the kernel forget what is still unsent.
func Reset(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // fails only if it is closed already
	}
	conn.Close()
}
