package history

import (
	"errors"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/raftlog"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
	"tieline.dev/tieline/internal/wire"
)

const (
	// byteTime paces what is read for one peer to 100 Mbit/s, whatever it acknowledges.
	byteTime = 80 * time.Nanosecond
	// leastReadBytes is what even the smallest read counts as: the ledger loads an index for it.
	leastReadBytes = 64 << 10
)

// sourcePace is how often the replica's Raft group ticks, and how much it sends at a time.
type sourcePace struct {
	tick    timer.Timer
	batch   uint64          // in intervals
	sizedBy *signed.Outcome // the dispatch from whose size that was worked out
}

// sending is one peer's budget for being sent history.
type sending struct {
	answers []*message.Learned // for Raft to step
	leaving []raftlog.Outgoing // in order
	fetch   *message.Fetch     // its newest request for a repair
	levelAt time.Duration      // when it was last not behind

	reading bool
	read    *reading      // what that job has found
	readAt  time.Duration // the earliest for the next
}

// A reading is the result of a job that has read the ledger for a peer.
type reading struct {
	message message.Message // nil if there is nothing to send
	bytes   int
	damaged uint64 // an interval whose record it could not read, or 0
	short   bool   // it has less than Raft takes it to have sent
}

// lead runs this replica's Raft group, and queues what that sends.
func (m *Mesh) lead(now time.Duration, peers []Peer) {
	if m.chain.Unread() != 0 {
		return
	}
	committed := m.chain.Latest().Last()
	if m.source == nil {
		m.source = raftlog.NewSource(m.self, 1+len(peers), committed)
	}
	m.source.Extend(committed, m.batch())
	for _, peer := range peers {
		to := &m.to[peer.ID]
		for _, answer := range to.answers {
			m.source.Receive(peer.ID, answer)
		}
		to.answers = nil
		if !peer.Up || peer.Committed >= committed {
			to.levelAt, to.leaving = now, nil
		}
	}
	if m.pace.tick.Due(now, limits.Heartbeat) {
		m.source.Tick()
	}
	for _, message := range m.source.Drain() {
		// A peer usually has a new outcome within a moment, from the receipts. To Raft,
		// a message that is not sent is one that was lost.
		if to := &m.to[message.To]; now-to.levelAt > limits.InFlight && len(to.leaving) < maxWaiting {
			to.leaving = append(to.leaving, message)
		}
	}
}

// batch is how many dispatches like the one in force nearly fill a message.
func (m *Mesh) batch() uint64 {
	inForce := m.chain.InForce()
	if inForce == nil {
		return limits.FetchRecords
	}
	if inForce != m.pace.sizedBy {
		cost := wire.Measure(&message.Records{Outcomes: []*signed.Outcome{inForce}})
		fitting := min(limits.FetchBytes/cost.Bytes, limits.FetchMemory/cost.Memory) * 9 / 10
		m.pace.sizedBy, m.pace.batch = inForce, uint64(min(max(fitting, 1), limits.FetchRecords))
	}
	return m.pace.batch
}

// send posts what has been read for a peer, and starts the next read if its budget allows.
func (m *Mesh) send(now time.Duration, peer Peer, out *machine.Output) []machine.Job {
	to, party, l := &m.to[peer.ID], pool.Replica(peer.ID), m.ledger
	if found := to.read; found != nil {
		to.reading, to.read = false, nil
		to.readAt += time.Duration(max(found.bytes, leastReadBytes)) * byteTime
		if found.damaged != 0 {
			m.repairer.note(found.damaged)
		}
		if found.short {
			to.leaving = nil // the peer could use nothing that follows a gap
		}
		if found.message != nil {
			out.Post(party, found.message)
		}
	}
	if to.reading || now < to.readAt {
		return nil
	}
	if fetch := to.fetch; fetch != nil {
		to.fetch = nil
		return to.start(now, func() reading { return readRepair(l, fetch.Interval) })
	}
	for len(to.leaving) > 0 {
		next := to.leaving[0]
		to.leaving = to.leaving[1:]
		next.First = max(next.First, min(peer.Committed, next.Last)+1) // other sources may have got there first
		if next.First <= next.Last {
			return to.start(now, func() reading { return readBatch(l, next) })
		}
		out.Post(party, &next.Message)
	}
	return nil
}

func (to *sending) start(now time.Duration, read func() reading) []machine.Job {
	to.reading, to.readAt = true, now
	return []machine.Job{func() (func(), time.Duration) {
		found := read()
		return func() { to.read = &found }, time.Duration(found.bytes) * 10 * time.Nanosecond
	}}
}

func readRepair(l Ledger, interval uint64) reading {
	outcomes, found := read(l, interval, interval)
	if len(outcomes) > 0 {
		found.message = &message.Repair{Outcome: *outcomes[0]}
	}
	return found
}

func readBatch(l Ledger, next raftlog.Outgoing) reading {
	outcomes, found := read(l, next.First, next.Last)
	next.Message.Outcomes = outcomes
	found.message = &next.Message
	found.short = len(outcomes) == 0 || outcomes[len(outcomes)-1].Last() < next.Last
	return found
}

// read returns the outcomes of some intervals, or as many as fit in a message. It stops at a damaged record.
func read(l Ledger, first, last uint64) (outcomes []*signed.Outcome, found reading) {
	var taken wire.Cost
	for next := first; next <= last && len(outcomes) < limits.FetchRecords; {
		stored, err := l.Get(next)
		if errors.Is(err, machine.ErrDamaged) {
			found.damaged = next
		}
		if err != nil {
			break
		}
		found.bytes += len(stored.Data)
		record, err := machine.ReadRecord(stored.Data)
		if err != nil {
			break
		}
		// Each is counted with a whole message around it, which leaves room for the real one.
		cost := wire.Measure(&message.Records{Outcomes: []*signed.Outcome{&record.Outcome}})
		taken.Bytes, taken.Memory = taken.Bytes+cost.Bytes, taken.Memory+cost.Memory
		if len(outcomes) > 0 && !taken.Within(wire.Cost{Bytes: limits.FetchBytes, Memory: limits.FetchMemory}) {
			break
		}
		outcomes, next = append(outcomes, &record.Outcome), stored.Last+1
	}
	return outcomes, found
}
