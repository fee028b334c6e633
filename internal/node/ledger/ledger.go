// Package ledger keeps the history of intervals on disk: append-only,
// checksummed and hash-chained. Records are opaque bytes to it.
//
// The checks here find accidents: torn writes, flipped bits, lost or mixed-up
// files. They use no key, so they do not stop someone who can write to the
// folder. The signatures inside the records do that.
package ledger

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/machine"
)

const (
	maxRecordBytes = 256 << 20
	// A reader has one file open at a time, so this also bounds open files.
	maxReaders = 16
)

// Errors to test for with errors.Is.
var (
	ErrNotFound    = errors.New("not in the ledger")
	ErrDamaged     = machine.ErrDamaged
	ErrIntact      = errors.New("nothing is damaged there, and an intact record is never replaced")
	ErrBrokenChain = errors.New("the hash chain breaks, so the folder mixes files of different ledgers; restore a backup or empty it")
	ErrReadOnly    = errors.New("the ledger was opened read-only")
)

// Record is the outcome of the intervals First to Last. Records leave no gaps:
// the first starts at 1, and each other one just after the one before.
type Record = machine.Entry

func checkRecord(r Record) error {
	if r.First == 0 || r.First > r.Last || r.Last == math.MaxUint64 {
		return fmt.Errorf("%d to %d is not a range of intervals", r.First, r.Last)
	}
	if len(r.Data) > maxRecordBytes {
		return fmt.Errorf("the record of interval %d is larger than %d bytes", r.First, maxRecordBytes)
	}
	return nil
}

// Ledger is safe for concurrent use, and readers never wait for a sync. It
// keeps no file open between calls, so there is nothing to close.
type Ledger struct {
	fs       disk.FS
	readOnly bool
	readers  chan struct{}

	writing    sync.Mutex // held throughout Append and Repair; guards the next three
	tail       tail
	repairTail tail
	untidy     bool // the disk may hold unconfirmed records after the tail

	mu      sync.Mutex // guards the next two
	view    view
	damaged spans
}

// A view is the confirmed part of the ledger at one moment. The elements of its
// slices never change, so a copy can be read without a lock.
type view struct {
	head
	segments []uint64 // each one's first interval, ascending
	repairs  []repairFile
}

// A repairFile is a segment that holds replacements, in any order.
type repairFile struct {
	number uint64
	bounds span
}

func (l *Ledger) currentView() view {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.view
}

func (l *Ledger) publish(v view) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.view = v
}

// Last returns the last interval that has a record, damaged or not; 0 if none.
func (l *Ledger) Last() uint64 { return l.currentView().last }

// Get returns the record that covers an interval, after checking its hash. It
// fails with ErrNotFound or ErrDamaged, or if the system cannot open a file.
func (l *Ledger) Get(interval uint64) (Record, error) {
	r := l.newReader()
	defer r.close()
	if interval == 0 || interval > r.view.last {
		return Record{}, fmt.Errorf("interval %d: %w", interval, ErrNotFound)
	}
	found, err := r.find(interval)
	if err != nil {
		return Record{}, err
	}
	if !found.intact {
		return Record{}, fmt.Errorf("interval %d: %w", interval, ErrDamaged)
	}
	return Record{First: found.first, Last: found.last, Data: found.data}, nil
}

// Scrub checks up to n records, from the one that covers the interval from, and
// that each is chained to the one before. It returns where to go on, which is
// Last()+1 at the end. It carries on past damage: the error then wraps
// ErrDamaged or ErrBrokenChain, and next has advanced all the same.
func (l *Ledger) Scrub(from uint64, n int) (next uint64, err error) {
	r := l.newReader()
	defer r.close()
	var damage, breach error
	var before located
	for next = max(from, 1); n > 0 && next <= r.view.last; n-- {
		found, err := r.find(next)
		if err == nil && before.last == 0 {
			before, err = r.before(found.first)
		}
		switch {
		case err != nil:
			return next, err
		case !found.intact && damage == nil:
			damage = fmt.Errorf("intervals %d to %d: %w", found.first, found.last, ErrDamaged)
		case !found.follows(&before.entry) && breach == nil:
			breach = fmt.Errorf("before interval %d: %w", found.first, ErrBrokenChain)
		}
		before, next = found, found.last+1
	}
	return next, errors.Join(damage, breach)
}
