package node

import (
	"runtime"
	"sync"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signed"
)

// preparing bounds the cores that a preparer takes. Links do not take turns as the loop
// makes them do, so without it a few members could keep every core busy.
var preparing = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// A preparer checks reports' figures on many cores, before they reach a replica's loop. The loop remains the judge,
// and does whatever has been left undone. The zero preparer is ready, and safe for concurrent use.
type preparer struct {
	mu      sync.Mutex
	regions map[int]groundwork
}

type groundwork struct {
	replica.Groundwork
	// A few bytes can stand for a large report, so only one is restored for each that the loop has filed.
	restored bool
	// Likewise, only one difference is applied to the lines that the loop has taken.
	rewired bool
}

// reportIn returns the report that a message is, or that it passes on by itself. Otherwise it returns nil.
func reportIn(m message.Message) *signed.Report {
	if passed, ok := m.(*signed.Objects); ok && len(passed.Reports) == 1 {
		return passed.Reports[0]
	}
	rep, _ := m.(*signed.Report)
	return rep
}

// learn is for the loop, when it has given its machine a message.
func (p *preparer) learn(machine *replica.Replica, m message.Message) {
	rep := reportIn(m)
	if rep == nil {
		return
	}
	if g, member := machine.GroundworkAfter(rep); member {
		p.keep(rep.Region, g)
	}
}

func (p *preparer) keep(region int, g replica.Groundwork) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.regions == nil {
		p.regions = map[int]groundwork{}
	}
	old := p.regions[region]
	p.regions[region] = groundwork{g, old.restored && old.Newest == g.Newest, old.rewired && old.Topology.Lines == g.Topology.Lines}
}

// take returns what is needed to prepare a report, or false if that must be left to the loop.
func (p *preparer) take(rep *signed.Report) (replica.Groundwork, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	g, known := p.regions[rep.Region]
	if !rep.Abridged() {
		return g.Groundwork, known
	}
	if g.Newest == nil || g.restored {
		return g.Groundwork, false
	}
	p.regions[rep.Region] = groundwork{g.Groundwork, true, g.rewired}
	return g.Groundwork, true
}

// prepare checks a report, if a core is free for that by some time.
func (p *preparer) prepare(known *pool.Pool, rep *signed.Report, by time.Time) {
	g, ok := p.take(rep)
	if !ok {
		return
	}
	select {
	case preparing <- struct{}{}:
	case <-time.After(time.Until(by)):
		return
	}
	g.Prepare(known, rep)
	<-preparing
}

// rewire returns the lines that an agent's difference stands for, or nil if the loop must ask for them.
func (p *preparer) rewire(known *pool.Pool, region int, m *message.Rewiring) (*signed.Lines, error) {
	p.mu.Lock()
	g := p.regions[region]
	fits := g.Topology.Lines != nil && g.Topology.Lines.Digest() == m.Base && !g.rewired
	if fits {
		p.regions[region] = groundwork{g.Groundwork, g.restored, true}
	}
	p.mu.Unlock()
	if !fits {
		return nil, nil
	}
	return m.On(known, g.Topology.Lines)
}

// A preparingQueue passes one link's arrivals to the loop, in their order. A leader passes on all the large reports
// at once, so those are prepared side by side. Each arrival holds its credits meanwhile.
type preparingQueue struct {
	links *links
	from  *sender
	cores chan struct{} // the part of preparing that this link may take
	last  chan struct{} // closed once the last arrival that had to wait has been passed on
}

func newPreparingQueue(ls *links, from *sender) *preparingQueue {
	return &preparingQueue{links: ls, from: from, cores: make(chan struct{}, max(1, cap(preparing)/3))}
}

func (q *preparingQueue) put(a arrival) {
	rep, sender := reportIn(a.message), a.link.party
	by := time.Now().Add(prepareWait) // from now, or the waits of all that a leader passes on would add up
	if rep != nil && sender == pool.Agent(rep.Region) {
		q.links.preparer.prepare(q.links.pool.Load(), rep, by)
	}
	relayed := rep != nil && sender.IsReplica()
	if !relayed && q.empty() {
		q.from.put(a)
		return
	}
	before, done := *q, make(chan struct{})
	q.last = done
	go func() {
		defer close(done)
		if relayed {
			q.cores <- struct{}{}
			q.links.preparer.prepare(q.links.pool.Load(), rep, by)
			<-q.cores
		}
		before.drain()
		q.from.put(a)
	}()
}

func (q *preparingQueue) empty() bool {
	select {
	case <-q.last:
		q.last = nil
	default:
	}
	return q.last == nil
}

// drain waits until all that has been put has been passed on.
func (q *preparingQueue) drain() {
	if q.last != nil {
		<-q.last
	}
}
