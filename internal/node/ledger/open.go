package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tieline.dev/tieline/internal/node/disk"
)

// Open opens the ledger in a folder, where other files may live too. It drops
// an append that a crash cut short, and checks the newest segment. Damage does
// not make it fail (see Damaged), nor does a full disk. Older segments are not
// read: Scrub is for those.
func Open(folder disk.FS) (*Ledger, error) {
	l, err := open(folder, false)
	if err == nil {
		_ = l.tidy() // Append tries again, and reports it
	}
	return l, err
}

// OpenReadOnly opens a ledger as it is now, and changes nothing. A replica may
// be running on the folder; what it adds afterwards is not seen.
func OpenReadOnly(folder disk.FS) (*Ledger, error) { return open(folder, true) }

func open(folder disk.FS, readOnly bool) (*Ledger, error) {
	if _, err := disk.FormatOf(folder); err != nil {
		return nil, err
	}
	l := &Ledger{fs: folder, readOnly: readOnly, readers: make(chan struct{}, maxReaders), untidy: true}
	if err := l.recover(); err != nil {
		return nil, fmt.Errorf("cannot open the ledger: %w", err)
	}
	from := uint64(1)
	if n := len(l.view.segments); n > 0 {
		from = l.view.segments[n-1]
	}
	_, err := l.Scrub(from, slotsPerSegment+1)
	if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrBrokenChain) {
		return nil, err
	}
	return l, nil
}

// recover works out the view and the tails from the files.
func (l *Ledger) recover() error {
	// The head comes first, so that a running replica cannot get it ahead of
	// the list of segments.
	noted, err := readHead(l.fs)
	if err != nil {
		return err
	}
	names, err := l.fs.List()
	if err != nil {
		return err
	}
	r := l.newReader()
	defer r.close()
	r.view = view{head: noted, segments: numbered(names, segmentPrefix)}
	l.repairTail, err = r.recoverRepairs(numbered(names, repairPrefix))
	if err != nil {
		return err
	}
	if err := r.recoverLast(); err != nil {
		return err
	}
	r.view.segments = slices.DeleteFunc(r.view.segments, func(first uint64) bool { return first > r.view.last })
	if n := len(r.view.segments); n > 0 {
		if err := r.load(fileName(segmentPrefix, r.view.segments[n-1])); err != nil {
			return err
		}
		// If the segment's end is unreadable, leave it as it is and start another.
		if slices.ContainsFunc(r.entries, func(e entry) bool { return e.last == r.view.last }) {
			l.tail = r.tail()
		}
	}
	newest, err := r.before(r.view.last + 1)
	if newest.intact || noted.last != r.view.last {
		r.view.link = newest.link
	}
	l.view = r.view
	return err
}

func readHead(folder disk.FS) (head, error) {
	f, err := folder.Open(headName)
	if errors.Is(err, fs.ErrNotExist) {
		return head{}, nil
	}
	if err != nil {
		return head{}, err
	}
	defer f.Close()
	return decodeHead([headBytes]byte(disk.ReadMark(f, headBytes))), nil
}

// recoverRepairs notes which intervals each file of replacements may hold.
func (r *reader) recoverRepairs(numbers []uint64) (tail, error) {
	for _, number := range numbers {
		if err := r.load(fileName(repairPrefix, number)); err != nil {
			return tail{}, err
		}
		file := repairFile{number: number}
		for _, e := range r.entries {
			file.bounds = file.bounds.including(e.span)
		}
		r.view.repairs = append(r.view.repairs, file)
		r.view.last = max(r.view.last, file.bounds.last)
	}
	return r.tail(), r.sync()
}

// recoverLast decides where the ledger ends. Whatever is known to have been
// confirmed counts, even if it is now damaged: Last must not go back because a
// bit flipped. Beyond that, records count as long as they are whole.
func (r *reader) recoverLast() error {
	v := &r.view
	if len(v.segments) == 0 {
		return nil
	}
	first := v.segments[len(v.segments)-1]
	if err := r.load(fileName(segmentPrefix, first)); err != nil {
		return err
	}
	v.last = max(v.last, first-1)
	for _, e := range r.entries {
		v.last = max(v.last, e.confirmed)
	}
	for _, e := range r.entries {
		if e.first != v.last+1 {
			continue
		}
		if _, intact := r.data(&e); intact {
			v.last = e.last
		}
	}
	return r.sync()
}

// sync makes the loaded segment durable. A killed process may have left whole
// records that are not yet on the disk, and they are about to be served.
func (r *reader) sync() error {
	if r.file == nil || r.ledger.readOnly {
		return nil
	}
	return errors.Join(r.file.Sync(), r.ledger.fs.SyncDir())
}

// tail returns the place after the loaded segment's last confirmed record.
func (r *reader) tail() tail {
	t := newTail(r.name)
	for i, e := range r.entries {
		if e.last <= r.view.last {
			t.slot, t.offset = r.slots[i]+1, max(t.offset, e.end())
		}
	}
	return t
}
