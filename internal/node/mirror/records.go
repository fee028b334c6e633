package mirror

import (
	"context"
	"slices"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/sleep"
	"tieline.dev/tieline/internal/wire"
)

// Record returns an interval's outcome from whichever replica first has one that
// verifies. Its incidents are the proofs of lies told in that interval. Its
// rounds and elapsed time are that replica's word, or zero.
func (m *Mirror) Record(interval uint64) (*machine.Record, error) {
	record, err := m.outcome(interval)
	if err != nil {
		return nil, err
	}
	record = new(*record)
	for _, in := range m.Incidents() {
		if _, when, _ := in.Proof.When(); covers(record, when) {
			record.Proofs = append(record.Proofs, in.Digest())
		}
	}
	return record, nil
}

func covers(r *machine.Record, interval uint64) bool {
	if r == nil {
		return false
	}
	first, last := r.Outcome.Span()
	return first <= interval && interval <= last
}

func (m *Mirror) outcome(interval uint64) (*machine.Record, error) {
	if record := m.kept(interval); record != nil {
		return record, nil
	}
	ctx, cancel := context.WithTimeout(m.ctx, readTimeout)
	defer cancel()
	m.yield(ctx)
	c := m.currentClient()
	o, err := c.Committed(ctx, interval)
	if err != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.noteFork(err)
		return nil, err
	}
	return m.recordOf(c, o)
}

// yield waits while the line is busy. It does not wait for an interval that is
// stuck, since that is just when a control room wants its history.
func (m *Mirror) yield(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, yieldAtMost)
	defer cancel()
	for m.isBusy() && sleep.For(ctx, snapshotEvery) {
	}
}

func (m *Mirror) kept(interval uint64) *machine.Record {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, record := range append(m.tips(), m.records...) {
		if covers(record, interval) {
			return record
		}
	}
	return nil
}

// recordOf keeps an outcome that the client c has verified. It returns nil for nil.
func (m *Mirror) recordOf(c *client.Client, o *client.Outcome) (*machine.Record, error) {
	if o == nil {
		return nil, nil
	}
	if record := m.kept(o.Interval); record != nil {
		return record, nil
	}
	if err := m.follow(c); err != nil {
		return nil, err
	}
	record := &machine.Record{Rounds: uint64(max(o.Notes.Rounds, 0)), ElapsedMs: max(o.Notes.ElapsedMs, 0)}
	if err := wire.Decode(o.Encoding(), &record.Outcome); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.records = append(m.records, record)
	if len(m.records) > keptRecords {
		m.records = slices.Delete(m.records, 0, 1)
	}
	return record, nil
}
