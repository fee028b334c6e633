package replica

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/node/volumes"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// Package sim has too little history to fill a batch, and scales its queues down. A yard
// is the replicas alone, between two intervals, with a long history of records as large as
// Westmark's. They have real ledgers and outboxes, of the sizes that package node gives them.
const (
	yardTick    = 10 * time.Millisecond
	yardLatency = 20 * time.Millisecond
	yardChunk   = 1250
	megabit     = 125_000 // in bytes a second
	megabyte    = 1e6
	yardRecords = 600
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// longHistory has dispatches of about 50 kB. Fork it before adding to it.
var longHistory = map[int]func() *pooltest.Pool{3: historyOf(3), 5: historyOf(5)}

func historyOf(replicas int) func() *pooltest.Pool {
	return sync.OnceValue(func() *pooltest.Pool {
		p := pooltest.NewWithReplicas(replicas, 4, 2000)
		for range yardRecords {
			p.Save()
		}
		return p
	})
}

type yard struct {
	*testing.T
	p      *pooltest.Pool
	epoch  time.Time
	now    time.Duration
	hosts  []*host // by number, from 1
	pipes  []*pipe
	agenda map[time.Duration][]func()
	// plot, if set, decides what is sent in a message's place. It may return nil.
	plot func(from, to int, m message.Message) message.Message
}

type host struct {
	*Replica // nil while it is away
	id       int
	disk     *disktest.FS
	ledger   *ledger.Ledger
	stored   map[string][]byte
	rate     int           // of its line, each way
	jobTime  time.Duration // that each of its jobs takes
	jobs     int           // how many it has started
	read     int           // bytes that it has read from its ledger
	up, down int           // what its line can still carry in this tick
}

// Last and Get let a host count what its replica reads.
func (h *host) Last() uint64 { return h.ledger.Last() }

func (h *host) Get(interval uint64) (ledger.Record, error) {
	r, err := h.ledger.Get(interval)
	h.read += len(r.Data)
	return r, err
}

type pipe struct {
	from, to           *host
	outbox             *outbox.Outbox
	queued, peak, sent int
}

// newYard gives each replica so many of the pool's records. One that is given -1 is away.
// If the pool has more replicas than that, the others hold as many as the first does.
func newYard(t *testing.T, p *pooltest.Pool, held ...int) *yard {
	if pooltest.Method() == pool.ADMM && p.Pool.Current().Settings.Method != pool.ADMM {
		t.Skip("this history was made under bids, and has been played already")
	}
	for len(held) < len(p.Pool.Current().Replicas) {
		held = append(held, held[0])
	}
	y := &yard{T: t, p: p, hosts: []*host{nil}, agenda: map[time.Duration][]func(){}}
	y.epoch = p.Pool.Current().Settings.Opening(p.Latest().Last()).Add(2 * time.Second)
	for i, count := range held {
		h := &host{id: i + 1, disk: disktest.New(), stored: Founded(), rate: 100 * megabit}
		h.ledger, y.hosts = must(ledger.Open(h.disk)), append(y.hosts, h)
		var records []ledger.Record
		for _, r := range p.Records[:max(count, 0)] {
			first, last := r.Outcome.Span()
			records = append(records, ledger.Record{First: first, Last: last, Data: wire.Encode(r)})
		}
		if must(0, h.ledger.Append(records...)); count >= 0 {
			y.start(h.id)
		}
	}
	for _, from := range y.hosts[1:] {
		for _, to := range y.hosts[1:] {
			y.pipes = append(y.pipes, &pipe{from: from, to: to})
			y.pipes[len(y.pipes)-1].open()
		}
	}
	return y
}

func (l *pipe) open() {
	l.queued, l.outbox = 0, outbox.New(2*limits.MaxFrameBytes, func(frame []byte, fate outbox.Fate) {
		if fate == outbox.Queued {
			l.queued += len(frame)
			l.peak = max(l.peak, l.queued)
		} else if fate != outbox.Duplicate {
			l.queued -= len(frame)
		}
	})
}

func (y *yard) start(id int) {
	h := y.hosts[id]
	h.Replica = must(New(Config{
		Signer: newSigner(y.p, id, h.stored), Stored: maps.Clone(h.stored), History: h, VaultFiles: volumes.Open(h.disk),
		Solve: (*coordinator.Solver).Solve,
	}))
}

func (y *yard) pipe(from, to int) *pipe { return y.pipes[(from-1)*(len(y.hosts)-1)+to-1] }

func (y *yard) after(delay time.Duration, do func()) {
	at := y.now + max(delay.Round(yardTick), yardTick)
	y.agenda[at] = append(y.agenda[at], do)
}

func (y *yard) every(period time.Duration, do func()) {
	y.after(period, func() { do(); y.every(period, do) })
}

// send posts a message, which no plot sees. A link whose outbox is full is made anew.
func (y *yard) send(from, to int, m message.Message) {
	y.sendFrame(from, to, message.Encode(m), outbox.RouteOf(m))
}

func (y *yard) sendFrame(from, to int, frame []byte, route outbox.Route) {
	if l := y.pipe(from, to); l.to.Replica != nil && l.outbox.Push(frame, route) != nil {
		l.open()
	}
}

// run lets time pass, until done, if given, reports true. It returns how much has passed.
func (y *yard) run(limit time.Duration, done func() bool) time.Duration {
	began := y.now
	for y.now-began < limit && (done == nil || !done()) {
		y.now += yardTick
		for _, do := range y.agenda[y.now] {
			do()
		}
		delete(y.agenda, y.now)
		for _, h := range y.hosts[1:] {
			if h.up, h.down = h.rate/int(time.Second/yardTick), h.rate/int(time.Second/yardTick); h.Replica != nil {
				y.step(h)
			}
		}
		y.carry()
	}
	return y.now - began
}

// catchUp runs until a replica holds the whole history.
func (y *yard) catchUp(id int, limit time.Duration) time.Duration {
	return y.run(limit, func() bool { return y.hosts[id].Last() == y.p.Latest().Last() })
}

func (y *yard) step(h *host) {
	machine := h.Replica
	out := machine.Step(y.epoch.Add(y.now))
	for _, r := range out.Repair {
		if err := h.ledger.Repair(r); !errors.Is(err, ledger.ErrIntact) {
			must(0, err)
		}
	}
	must(0, h.ledger.Append(out.Append...))
	maps.Copy(h.stored, out.Store)
	maps.DeleteFunc(h.stored, func(_ string, value []byte) bool { return value == nil })
	for _, e := range out.Send {
		m := e.Message
		if y.plot != nil && e.To.IsReplica() {
			m = y.plot(h.id, e.To.ID, m)
		}
		if m != nil && e.To.IsReplica() {
			y.send(h.id, e.To.ID, m)
		}
	}
	h.jobs += len(out.Jobs)
	for _, job := range out.Jobs {
		y.after(h.jobTime, func() {
			if h.Replica == machine {
				job.RunNow()
			}
		})
	}
}

// carry shares each line evenly among the links that have something to send.
func (y *yard) carry() {
	turn := int(y.now/yardTick) * 7 % len(y.pipes)
	for busy := slices.Concat(y.pipes[turn:], y.pipes[:turn]); len(busy) > 0; {
		busy = slices.DeleteFunc(busy, func(l *pipe) bool { return !y.carryChunk(l) })
	}
}

func (y *yard) carryChunk(l *pipe) bool {
	if l.from.up <= 0 || l.to.down <= 0 {
		return false
	}
	c, ok := l.outbox.Next(yardChunk, outbox.Evidence)
	if !ok {
		return false
	}
	l.from.up, l.to.down, l.sent = l.from.up-c.Bytes(), l.to.down-c.Bytes(), l.sent+c.Bytes()
	if box, count := l.outbox, l.outbox.Sent(); box.Ask() || c.Last() {
		y.after(2*yardLatency, func() { box.Acknowledge(count) })
	}
	if c.Last() {
		y.after(yardLatency, func() {
			if m, err := message.Read(y.p.Pool.Current(), c.Frame, pool.Replica(l.from.id), pool.ReplicaRole); err == nil && l.to.Replica != nil {
				l.to.Receive(y.epoch.Add(y.now), pool.Replica(l.from.id), m)
			}
		})
	}
	return true
}

// received is the bytes that a replica's line has brought it.
func (y *yard) received(id int) (bytes int) {
	for _, h := range y.hosts[1:] {
		bytes += y.pipe(h.id, id).sent
	}
	return bytes
}

// damage flips a bit in one of a replica's records.
func (y *yard) damage(id int, interval uint64) {
	h := y.hosts[id]
	data := must(h.ledger.Get(interval)).Data
	for _, name := range must(h.disk.List()) {
		f := must(h.disk.Open(name))
		content := make([]byte, must(f.Size()))
		_, _ = f.ReadAt(content, 0)
		if at := bytes.Index(content, data); at >= 0 {
			must(f.WriteAt([]byte{content[at] ^ 1}, int64(at)))
		}
	}
}

// record is what a replica would serve for an interval.
func (y *yard) record(id int, interval uint64) (r *machine.Record, size int, err error) {
	stored, err := y.hosts[id].ledger.Get(interval)
	if r = new(machine.Record); err == nil {
		err = wire.Decode(stored.Data, r)
	}
	return r, len(stored.Data), err
}

// claiming is a status with another end of the ledger, or else the message as it is.
func claiming(m message.Message, committed uint64) message.Message {
	if s, ok := m.(*message.ReplicaStatus); ok {
		claim := *s
		claim.Committed = committed
		return &claim
	}
	return m
}
