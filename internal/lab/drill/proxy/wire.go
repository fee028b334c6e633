package proxy

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A wire is one direction of a party's capped link. It carries pieces one after
// another, in the order in which they were booked. Each connection books its
// next piece only when its last is nearly through, so busy ones take turns, and
// a short message waits for one piece of each and not for whole messages.
type wire struct {
	bytesPerSecond float64       // 0 if there is no cap
	busyUntil      *atomic.Int64 // in Unix nanoseconds
}

// book returns when a piece that is offered now will be through.
func (w wire) book(now int64, bytes int) int64 {
	if w.bytesPerSecond == 0 {
		return now
	}
	takes := int64(float64(bytes) / w.bytesPerSecond * float64(time.Second))
	for {
		busy := w.busyUntil.Load()
		if through := max(now, busy) + takes; w.busyUntil.CompareAndSwap(busy, through) {
			return through
		}
	}
}

// A duplex is when the two directions of one party's link are next free.
type duplex struct{ out, in atomic.Int64 }

// wires are the links of all parties. An agent's connections all go through one
// proxy. A replica's may go through several, each in a process of its own, so
// the replicas' wires are in a file that all of them map into memory.
type wires struct {
	agentRate, replicaRate float64 // in bytes a second

	mu     sync.Mutex
	links  map[pool.Party]*duplex
	mapped []byte
}

func bytesPerSecond(mbitS float64) float64 { return mbitS * 1e6 / 8 }

func openWires(c Config) (*wires, error) {
	w := &wires{agentRate: bytesPerSecond(c.Network.AgentMbitS), replicaRate: bytesPerSecond(c.Network.ReplicaMbitS), links: map[pool.Party]*duplex{}}
	if w.replicaRate == 0 {
		return w, nil
	}
	file, err := os.OpenFile(c.WiresFile, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const each = int(unsafe.Sizeof(duplex{}))
	if err := file.Truncate(int64(each * len(c.Backends))); err != nil {
		return nil, err
	}
	if w.mapped, err = syscall.Mmap(int(file.Fd()), 0, each*len(c.Backends), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED); err != nil {
		return nil, err
	}
	for i := range c.Backends {
		w.links[pool.Replica(i+1)] = (*duplex)(unsafe.Pointer(&w.mapped[i*each]))
	}
	return w, nil
}

// capped reports whether any party's link is.
func (w *wires) capped() bool { return w.agentRate > 0 || w.replicaRate > 0 }

// book returns when a piece will be through its sender's link and its receiver's.
// It crosses both at once, as a stream of packets does, so the slower one decides.
func (w *wires) book(from, to pool.Party, bytes int) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now().UnixNano()
	out, in := wire{w.rate(from), &w.link(from).out}, wire{w.rate(to), &w.link(to).in}
	return time.Unix(0, max(out.book(now, bytes), in.book(now, bytes)))
}

func (w *wires) rate(p pool.Party) float64 {
	if p.IsReplica() {
		return w.replicaRate
	}
	return w.agentRate
}

func (w *wires) link(p pool.Party) *duplex {
	if w.links[p] == nil {
		w.links[p] = new(duplex)
	}
	return w.links[p]
}

func (w *wires) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mapped != nil {
		clear(w.links)
		_ = syscall.Munmap(w.mapped) // it fails only for what was never mapped
		w.mapped = nil
	}
}
