package history

import (
	"errors"
	"maps"
	"sync"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Copy returns a store with the same stand-ins, which nobody modifies, and no dispatches.
func (s *DispatchStore) Copy() *DispatchStore {
	return &DispatchStore{
		dispatches: map[pool.Hash]*dispatch.Body{}, standIns: maps.Clone(s.standIns), past: maps.Clone(s.past), stored: maps.Clone(s.stored),
	}
}

// A ShortLedger is that of a second run: what it goes on from, and its own outcomes. It is kept only in memory.
type ShortLedger struct {
	mu      sync.Mutex
	entries []machine.Entry
}

// EndingWith returns one that has the outcome of an interval, which may be 0, and the dispatch that was then in force.
func EndingWith(whole Ledger, interval uint64) (*ShortLedger, error) {
	l := new(ShortLedger)
	for interval != 0 {
		entry, err := whole.Get(interval)
		if err != nil {
			return nil, err
		}
		record, err := machine.ReadRecord(entry.Data)
		if err != nil {
			return nil, err
		}
		l.entries = append([]machine.Entry{entry}, l.entries...)
		if record.Outcome.Saved() {
			break
		}
		interval = record.Outcome.Refusal.InForce
	}
	return l, nil
}

// Append adds entries that follow the last.
func (l *ShortLedger) Append(entries ...machine.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, entries...)
}

// Last implements Ledger.
func (l *ShortLedger) Last() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.entries) == 0 {
		return 0
	}
	return l.entries[len(l.entries)-1].Last
}

// Get implements Ledger.
func (l *ShortLedger) Get(interval uint64) (machine.Entry, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range l.entries {
		if e.First <= interval && interval <= e.Last {
			return e, nil
		}
	}
	return machine.Entry{}, errors.New("the second run has no such interval")
}
