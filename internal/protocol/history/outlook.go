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

// A ShortLedger is that of an outlook: its base, and the advisory outcomes. It is kept only in memory.
type ShortLedger struct {
	mu      sync.Mutex
	entries []machine.Entry
}

// Append adds entries that follow the last.
func (l *ShortLedger) Append(entries ...machine.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, entries...)
}

// Last implements Ledger. The ledger must have its base.
func (l *ShortLedger) Last() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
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
	return machine.Entry{}, errors.New("the outlook has no such interval")
}
