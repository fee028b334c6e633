package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/node/disk"
)

// A reader finds records in one view. It keeps the last segment that it used
// open, which makes reading in order cheap.
type reader struct {
	ledger *Ledger
	view   view

	name    string
	file    disk.File // nil if the segment is missing
	entries []entry   // those that are intact, in the order of their slots
	slots   []int     // the slot of each
	lastHit int       // in entries; searches start here
	table   [tableBytes]byte
}

// Readers are reused, since their buffers are larger than most records.
var idleReaders = sync.Pool{New: func() any { return new(reader) }}

// located is an intact record, or else only a span of intervals that are lost,
// whose links are zeros.
type located struct {
	entry
	data   []byte
	intact bool
}

func (l *Ledger) newReader() *reader {
	l.readers <- struct{}{}
	r := idleReaders.Get().(*reader)
	r.ledger, r.view = l, l.currentView()
	return r
}

func (r *reader) close() {
	r.unload()
	<-r.ledger.readers
	idleReaders.Put(r)
}

func (r *reader) unload() {
	if r.file != nil {
		r.file.Close()
	}
	r.name, r.file, r.entries, r.slots, r.lastHit = "", nil, r.entries[:0], r.slots[:0], 0
}

// load reads a segment's table. A missing file is damage, and has no entries. A
// file that cannot be opened (no descriptors left, say) is not: that is an error.
func (r *reader) load(name string) error {
	if name == r.name {
		return nil
	}
	r.unload()
	file, err := r.ledger.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("cannot read the ledger: %w", err)
	}
	r.name, r.file = name, file
	readBytes, _ := file.ReadAt(r.table[:], 0) // what cannot be read is damage
	for slot := range readBytes / entryBytes {
		if e, ok := decodeEntry(r.table[slot*entryBytes:][:entryBytes]); ok {
			r.entries, r.slots = append(r.entries, e), append(r.slots, slot)
		}
	}
	return nil
}

// data reads a record of the loaded segment, and reports whether it is intact.
func (r *reader) data(e *entry) ([]byte, bool) {
	if sizeBytes, err := r.file.Size(); err != nil || e.length > 0 && e.end() > sizeBytes {
		return nil, false
	}
	data := make([]byte, e.length)
	if n, _ := r.file.ReadAt(data, int64(e.offset)); n < len(data) || e.sumWith(data) != e.sum {
		return nil, false
	}
	return data, true
}

// find looks for an interval's record in its segment, and then among the
// replacements. It keeps the ledger's list of damage up to date.
func (r *reader) find(interval uint64) (located, error) {
	found := located{entry: entry{span: span{1, r.view.last}}}
	after, _ := slices.BinarySearch(r.view.segments, interval+1)
	if after < len(r.view.segments) {
		found.last = r.view.segments[after] - 1
	}
	if after > 0 {
		found.first = r.view.segments[after-1]
		if err := r.search(fileName(segmentPrefix, found.first), interval, &found); err != nil {
			return located{}, err
		}
	}
	for _, repairs := range r.view.repairs {
		if !found.intact && repairs.bounds.overlaps(found.span) {
			if err := r.search(fileName(repairPrefix, repairs.number), interval, &found); err != nil {
				return located{}, err
			}
		}
	}
	r.ledger.note(found.span, found.intact)
	return found, nil
}

// search sets found to the interval's record if the segment has it intact. If
// not, it narrows found's span to exclude every other record that it sees.
func (r *reader) search(name string, interval uint64, found *located) error {
	if err := r.load(name); err != nil {
		return err
	}
	for step := range r.entries {
		i := (r.lastHit + step) % len(r.entries)
		switch e := &r.entries[i]; {
		case e.last < interval:
			found.first = max(found.first, e.last+1)
		case e.first > interval:
			found.last = min(found.last, e.first-1)
		case e.last <= r.view.last:
			if data, ok := r.data(e); ok {
				*found, r.lastHit = located{*e, data, true}, i
				return nil
			}
		}
	}
	return nil
}

// before finds the record that ends just before an interval, if there is one.
func (r *reader) before(interval uint64) (located, error) {
	if interval == 1 {
		return located{}, nil
	}
	return r.find(interval - 1)
}
