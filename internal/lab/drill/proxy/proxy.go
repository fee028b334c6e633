// Package proxy is the network of a drill. It stands at the replicas' public
// addresses and, holding every key, ends TLS on both sides of each link. So it
// can count, pace, delay, hold back and spoil frames, while the processes at
// either end are those of production and know nothing of it.
package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Config is what a proxy starts from.
type Config struct {
	Fronts   []string // where each replica is dialled
	Backends []string // and where it really listens
	Network  workload.Network
	Seed     int64
	Agents   int // in the whole pool
	// WiresFile is where the proxies of one drill keep account of the replicas'
	// links, which they all share. It is needed if those have a cap.
	WiresFile string

	// Tap, if set, sees each frame as it leaves its sender, on that link's
	// goroutine, and calls forward with whatever is to travel in its place.
	Tap func(f Frame, forward func(Frame)) `json:"-"`
	// Ended, if set, hears of each frame that was forwarded, once it has been
	// handed to its receiver's connection or lost with the link.
	Ended func(f Frame, delivered bool) `json:"-"`
}

// A Frame is one message on its way.
type Frame struct {
	From, To pool.Party
	Data     []byte
	Sent     time.Time // when it was read, which on a link that was cut may be after its sender's death
	Linked   time.Time // when its link was made, which tells the life of the sender that it is from
	Forged   bool      // an attacker made it, or sent it out of turn
	Tampered bool      // a bit of it is to be flipped, beneath TLS

	crossed time.Time // when its last byte is through the capped links of both its ends
}

// Conditions are the faults of the network. They must not change once set.
type Conditions struct {
	Cut      map[pool.Party]bool
	Hubs     []pool.Party                 // replicas; two others cannot reach each other
	Late     map[pool.Party]time.Duration // added to all that a party sends
	Lapses   []Lapse
	Tampered map[pool.Party]bool // agents, all of whose incoming frames are spoiled
}

// severed reports whether nothing passes between two parties.
func (c *Conditions) severed(a, b pool.Party) bool {
	bypassed := func(hub pool.Party) bool { return hub != a && hub != b }
	return c.Cut[a] || c.Cut[b] || a.IsReplica() && b.IsReplica() && slices.ContainsFunc(c.Hubs, bypassed)
}

// A Lapse makes a random share of all agents' messages late.
type Lapse struct {
	Share float64
	Delay time.Duration
}

// Traffic counts the frames delivered between agents and replicas, their bytes
// with the length prefix but without TLS, and the links that are up now.
type Traffic struct {
	Messages, Bytes, Links int64
}

var linkLimits = transport.Limits{MaxFrameBytes: limits.MaxFrameBytes, MaxQueueBytes: maxHeldBytes, PackedInBytes: limits.PackedFromReplicaBytes}

// A Proxy carries the links that are dialled at its fronts.
type Proxy struct {
	config     Config
	keys       atomic.Pointer[Keys]
	conditions atomic.Pointer[Conditions]
	clock      *clock
	wires      *wires
	stop       context.CancelFunc
	running    sync.WaitGroup

	messages, bytes, links atomic.Int64

	mu      sync.Mutex
	changed chan struct{} // closed when the conditions are next set
	lanes   map[*lane]bool
	ways    map[[2]pool.Party]*lane // the newest from one party to another
}

// Start listens at the fronts, until Close.
func Start(config Config, keys *Keys) (*Proxy, error) {
	wires, err := openWires(config)
	if err != nil {
		return nil, fmt.Errorf("the drill's proxy cannot cap the replicas' links: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &Proxy{
		config: config, stop: stop, clock: newClock(), wires: wires,
		changed: make(chan struct{}), lanes: map[*lane]bool{}, ways: map[[2]pool.Party]*lane{},
	}
	p.keys.Store(keys)
	p.conditions.Store(new(Conditions))
	p.running.Go(func() { p.clock.run(ctx) })
	for i, address := range config.Fronts {
		l, err := (&net.ListenConfig{Control: config.narrow}).Listen(ctx, "tcp", address)
		if err != nil {
			p.Close()
			return nil, fmt.Errorf("the drill's proxy cannot listen: %w", err)
		}
		context.AfterFunc(ctx, func() { l.Close() })
		p.running.Go(func() { p.serve(ctx, l, i+1) })
	}
	return p, nil
}

// Close ends every link, and waits until no hook can be called again.
func (p *Proxy) Close() {
	p.stop()
	p.running.Wait()
	p.wires.close()
}

// SetKeys replaces the keys, for links that are dialled from now on.
func (p *Proxy) SetKeys(keys *Keys) { p.keys.Store(keys) }

// Set replaces the conditions, and lets go what the old ones alone held back.
func (p *Proxy) Set(c *Conditions) {
	p.conditions.Store(c)
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.changed)
	p.changed = make(chan struct{})
	for l := range p.lanes {
		l.flush()
	}
}

// nextChange is closed when the conditions are next set.
func (p *Proxy) nextChange() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.changed
}

// Conditions are those in force.
func (p *Proxy) Conditions() *Conditions { return p.conditions.Load() }

// Traffic is what has passed since the start.
func (p *Proxy) Traffic() Traffic {
	return Traffic{p.messages.Load(), p.bytes.Load(), p.links.Load()}
}

func (p *Proxy) serve(ctx context.Context, l net.Listener, replica int) {
	for {
		raw, err := l.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(20 * time.Millisecond) // out of descriptors, for now
		default:
			p.running.Go(func() { p.join(ctx, raw, replica) })
		}
	}
}

// join makes one link of two connections. The replica is dialled first, so that
// a dead one's address hangs up before any handshake.
func (p *Proxy) join(ctx context.Context, raw net.Conn, replica int) {
	defer raw.Close()
	dialled, err := (&net.Dialer{Control: p.config.narrow}).DialContext(ctx, "tcp", p.config.Backends[replica-1])
	if err != nil {
		return
	}
	ahead, behind := p.newSocket(ctx, raw), p.newSocket(ctx, dialled)
	defer ahead.Close()
	defer behind.Close()
	keys, path := p.keys.Load(), &tamperable{Conn: ahead}
	front, err := transport.Accept(ctx, path, keys.replicas[replica-1], keys.knows, linkLimits)
	if err != nil {
		return
	}
	defer front.Close()
	if front.IsVisit() {
		return // it must not pass for a link, and the drill hands out amendments itself
	}
	called := time.Now() // a paused replica may answer only when the caller is long gone
	caller, callee := keys.holders[front.Peer()], pool.Replica(replica)
	back, err := transport.Client(ctx, behind, caller.key, transport.KeyOf(keys.replicas[replica-1]), linkLimits)
	if err != nil {
		return
	}
	defer back.Close()
	defer context.AfterFunc(ctx, func() { front.Close(); back.Close() })()

	up, down := p.newLane(caller.party, callee, back, nil), p.newLane(callee, caller.party, front, path)
	ahead.connect(caller.party, callee, behind)
	behind.connect(callee, caller.party, ahead)
	p.add(up, down)
	defer p.remove(up, down)
	var both sync.WaitGroup
	both.Go(func() { p.pump(back, behind, down, time.Now()) })
	p.pump(front, ahead, up, called)
	both.Wait()
}

// pump reads one end of a link until that ends, and then has the other closed.
func (p *Proxy) pump(in *transport.Link, beneath *socket, l *lane, linked time.Time) {
	forward := func(f Frame) {
		if f.From == l.from && f.To == l.to {
			l.push(f)
		} else if other := p.way(f.From, f.To); other != nil {
			other.push(f)
		}
	}
	for {
		data, err := in.Receive()
		if err != nil {
			l.hangUp()
			return
		}
		if f := (Frame{From: l.from, To: l.to, Data: data, Sent: time.Now(), Linked: linked, crossed: beneath.crossed()}); p.config.Tap != nil {
			p.config.Tap(f, forward)
		} else {
			l.push(f)
		}
	}
}

func (p *Proxy) way(from, to pool.Party) *lane {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ways[[2]pool.Party{from, to}]
}

func (p *Proxy) add(lanes ...*lane) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.links.Add(1)
	for _, l := range lanes {
		p.lanes[l], p.ways[[2]pool.Party{l.from, l.to}] = true, l
	}
}

func (p *Proxy) remove(lanes ...*lane) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.links.Add(-1)
	for _, l := range lanes {
		l.abandon()
		delete(p.lanes, l)
		if way := [2]pool.Party{l.from, l.to}; p.ways[way] == l {
			delete(p.ways, way)
		}
	}
}
