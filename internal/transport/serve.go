package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/sleep"
)

// Serve accepts links until ctx ends, and runs handle for each in a goroutine of
// its own. A link is closed when its handle returns, when ctx ends, or when its
// key has opened 8 newer ones. Serve closes the listener and waits for every
// handle before it returns; the error is nil if it was ctx that stopped it.
func Serve(ctx context.Context, l net.Listener, self Identity, accept func(Key) bool, lim func(Key) Limits, handle func(*Link)) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer l.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { l.Close() })

	waiting, members := newLobby(maxHandshakes), &roll{links: map[Key][]*Link{}}
	for {
		raw, err := l.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			if errors.Is(err, net.ErrClosed) {
				return fmt.Errorf("cannot listen for links any longer: %w", err)
			}
			// Most likely the descriptors have run out, and strangers may hold them.
			waiting.evict()
			sleep.For(ctx, minBackoff)
			continue
		}
		leave := waiting.enter(raw)
		running.Go(func() {
			link, err := acceptWith(ctx, raw, self(), accept, lim)
			leave()
			if err != nil {
				return // the dialling end reports it; a stranger must not fill our log
			}
			// A fresh goroutine, so that the stack which the handshake grew is freed.
			running.Go(func() {
				defer members.add(link)()
				use(ctx, link, handle)
			})
		})
	}
}

// A lobby holds the connections whose handshake is under way.
//
// If a full lobby turned newcomers away, strangers could lock members out just
// by sitting in it. So it throws out the oldest connection of whichever source
// has the most. A flood then displaces only itself, and even a member who shares
// its source is safe unless a whole lobby arrives during one handshake.
type lobby struct {
	capacity int

	mu       sync.Mutex
	count    int
	arrivals uint64
	bySource map[netip.Prefix][]*visitor // oldest first
}

type visitor struct {
	conn    net.Conn
	source  netip.Prefix
	arrival uint64
}

func newLobby(capacity int) *lobby {
	return &lobby{capacity: capacity, bySource: map[netip.Prefix][]*visitor{}}
}

// sourceOf returns a connection's IPv4 address, or its IPv6 /64, which is what
// one host can have for nothing.
func sourceOf(conn net.Conn) netip.Prefix {
	tcp, ok := conn.RemoteAddr().(*net.TCPAddr)
	if !ok {
		return netip.Prefix{}
	}
	addr := tcp.AddrPort().Addr().Unmap()
	source, _ := addr.Prefix(min(addr.BitLen(), 64)) // the length always fits
	return source
}

// enter admits a connection, making room if need be.
func (lb *lobby) enter(conn net.Conn) (leave func()) {
	lb.mu.Lock()
	lb.arrivals++
	v := &visitor{conn, sourceOf(conn), lb.arrivals}
	lb.bySource[v.source] = append(lb.bySource[v.source], v)
	lb.count++
	overfull := lb.count > lb.capacity
	lb.mu.Unlock()
	if overfull {
		lb.evict()
	}
	return func() {
		lb.mu.Lock()
		defer lb.mu.Unlock()
		lb.remove(v)
	}
}

func (lb *lobby) evict() {
	lb.mu.Lock()
	defer lb.mu.Unlock()
	var most []*visitor
	for _, these := range lb.bySource {
		if len(these) > len(most) || len(these) == len(most) && these[0].arrival < most[0].arrival {
			most = these
		}
	}
	if len(most) > 0 {
		most[0].conn.Close()
		lb.remove(most[0])
	}
}

func (lb *lobby) remove(v *visitor) {
	if removeFrom(lb.bySource, v.source, v) {
		lb.count--
	}
}

// A roll lists the open links of each key, and bounds their number. Otherwise a
// member could get round its Limits by opening more.
type roll struct {
	mu    sync.Mutex
	links map[Key][]*Link // oldest first
}

func (r *roll) add(link *Link) (remove func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.links[link.peer] = append(r.links[link.peer], link)
	if links := r.links[link.peer]; len(links) > maxLinksPerKey {
		links[0].Close()
		removeFrom(r.links, link.peer, links[0])
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		removeFrom(r.links, link.peer, link)
	}
}

// removeFrom takes item out of a group, if it is there, and leaves no empty group.
func removeFrom[K, V comparable](groups map[K][]V, key K, item V) bool {
	at := slices.Index(groups[key], item)
	if at < 0 {
		return false
	}
	if groups[key] = slices.Delete(groups[key], at, at+1); len(groups[key]) == 0 {
		delete(groups, key)
	}
	return true
}
