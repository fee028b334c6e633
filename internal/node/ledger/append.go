package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tieline.dev/tieline/internal/node/disk"
)

// A tail is the place for the next record: a slot and an offset in a segment.
type tail struct {
	name   string // empty if a new segment is needed
	slot   int
	offset int64
}

func newTail(name string) tail { return tail{name, 0, tableBytes} }

func (t tail) full() bool {
	return t.name == "" || t.slot == slotsPerSegment || t.offset >= segmentBytes
}

// Append adds records, which are durable when it returns nil. That takes one
// sync, and more only where a new segment starts.
//
// After an error Last is unchanged, and Append may be tried again with these
// records or others. Should the node crash inside Append, or restart before one
// succeeds, it may find the first few of the records added, each of them whole.
func (l *Ledger) Append(records ...Record) error {
	if l.readOnly {
		return ErrReadOnly
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	chained, err := chain(l.currentView().head, records)
	if err != nil || len(chained) == 0 {
		return err
	}
	return l.add(chained)
}

// add is the rest of Append, with the lock held.
func (l *Ledger) add(chained []located) error {
	err := l.tidy()
	if err == nil {
		err = l.extend(chained)
	}
	if err != nil {
		l.untidy = true
		_ = l.tidy() // if this fails too, the next Append tries again
		return fmt.Errorf("cannot add to the ledger; check that its disk works and has room: %w", err)
	}
	_ = l.writeHead(false) // the records are durable without it
	return nil
}

// chain links records to the head, one after the other.
func chain(h head, records []Record) ([]located, error) {
	chained, confirmed := make([]located, len(records)), h.last
	for i, r := range records {
		if err := checkRecord(r); err != nil {
			return nil, err
		}
		if r.First != h.last+1 {
			return nil, fmt.Errorf("the ledger's next record must start at interval %d, not %d", h.last+1, r.First)
		}
		e := entry{span: span{r.First, r.Last}, confirmed: confirmed, previous: h.link}
		e.sum = e.sumWith(r.Data)
		e.link = e.sum
		chained[i], h = located{entry: e, data: r.Data}, head{e.last, e.link}
	}
	return chained, nil
}

// extend writes the records, and shows them to readers once all are durable.
// Each segment is synced before the next is made, so only the newest can be torn.
func (l *Ledger) extend(records []located) error {
	v, t := l.currentView(), l.tail
	newest := records[len(records)-1]
	for len(records) > 0 {
		if t.full() {
			t = newTail(fileName(segmentPrefix, records[0].first))
			v.segments = append(slices.Clip(v.segments), records[0].first)
		}
		var err error
		records, err = t.write(l.fs, records)
		if err != nil {
			return err
		}
	}
	v.head, l.tail = head{newest.last, newest.link}, t
	l.publish(v)
	return nil
}

// write durably adds as many records as the segment takes, and returns the rest.
// After an error t is meaningless.
func (t *tail) write(folder disk.FS, records []located) (rest []located, err error) {
	open, isNew, tableOffset := folder.Open, t.slot == 0, int64(t.slot*entryBytes)
	if isNew {
		open = folder.Create
	}
	f, err := open(t.name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var table []byte
	for ; len(records) > 0 && !t.full(); records = records[1:] {
		r := records[0]
		r.offset, r.length = uint32(t.offset), uint32(len(r.data))
		if _, err := f.WriteAt(r.data, t.offset); err != nil {
			return nil, err
		}
		table = append(table, r.encode()...)
		t.slot, t.offset = t.slot+1, r.end()
	}
	if isNew {
		// Claim the whole table now, so that tidy needs no room on a full disk.
		table = append(table, make([]byte, tableBytes-len(table))...)
	}
	if _, err := f.WriteAt(table, tableOffset); err != nil {
		return nil, err
	}
	if err := f.Sync(); err != nil || !isNew {
		return records, err
	}
	return records, folder.SyncDir()
}

// tidy durably erases whatever an unfinished Append left after the tail. That
// must come before the next one, or a leftover could pass for its successor.
func (l *Ledger) tidy() error {
	if !l.untidy {
		return nil
	}
	// The leftovers may be the only evidence of how far the ledger is confirmed.
	if err := l.writeHead(true); err != nil {
		return err
	}
	names, err := l.fs.List()
	if err != nil {
		return err
	}
	// Newest first, each durably: a segment vouches for all that comes before it.
	for _, first := range slices.Backward(numbered(names, segmentPrefix)) {
		if first <= l.Last() {
			break
		}
		if err := errors.Join(l.fs.Remove(fileName(segmentPrefix, first)), l.fs.SyncDir()); err != nil {
			return err
		}
	}
	if err := l.tail.eraseAfter(l.fs); err != nil {
		return err
	}
	l.untidy = false
	return nil
}

// eraseAfter durably clears the segment's slots and data from the tail on.
func (t *tail) eraseAfter(folder disk.FS) error {
	if t.name == "" {
		return nil
	}
	f, err := folder.Open(t.name)
	if errors.Is(err, fs.ErrNotExist) {
		*t = tail{} // its records are damage now; the ledger goes on in a new segment
		return nil
	}
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Truncate(t.offset); err != nil {
		return err
	}
	usedBytes := t.slot * entryBytes
	if _, err := f.WriteAt(make([]byte, tableBytes-usedBytes), int64(usedBytes)); err != nil {
		return err
	}
	return f.Sync()
}

// writeHead notes how far the ledger is confirmed: see head.
func (l *Ledger) writeHead(sync bool) error {
	f, err := l.fs.Open(headName)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = l.fs.Create(headName)
	}
	if err != nil {
		return err
	}
	defer f.Close()
	if err := disk.WriteMark(f, l.currentView().encode()); err != nil || !sync {
		return err
	}
	return errors.Join(f.Sync(), l.fs.SyncDir())
}
