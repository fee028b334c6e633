package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// Repair puts another replica's copy in the place of whatever is damaged among
// the intervals that it covers, durably. The caller must have verified it.
//
// The copy need not match the lost record in its bytes or its range. It is cut
// down to the damaged intervals, so Get may return its Data with a narrower
// First and Last. If none of them is damaged, Repair fails with ErrIntact.
func (l *Ledger) Repair(record Record) error {
	if l.readOnly {
		return ErrReadOnly
	}
	if err := checkRecord(record); err != nil {
		return err
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	if record.First > l.Last() {
		return fmt.Errorf("interval %d: %w", record.First, ErrNotFound)
	}
	wanted := span{record.First, min(record.Last, l.Last())}
	outcome := fmt.Errorf("intervals %d to %d: %w", wanted.first, wanted.last, ErrIntact)
	for wanted.first <= wanted.last {
		e, found, err := l.nextReplacement(wanted, record.Data)
		if err != nil {
			return err
		}
		if !found {
			break
		}
		if err := l.writeReplacement(located{entry: e, data: record.Data}); err != nil {
			return fmt.Errorf("cannot repair the ledger; check that its disk works and has room: %w", err)
		}
		wanted.first, outcome = e.last+1, nil
	}
	return outcome
}

// nextReplacement makes an entry for the first run of damage within wanted.
func (l *Ledger) nextReplacement(wanted span, data []byte) (e entry, found bool, err error) {
	r := l.newReader()
	defer r.close()
	for at := wanted.first; at <= wanted.last; {
		here, err := r.find(at)
		if err != nil {
			return e, false, err
		}
		if !here.intact {
			e.span, found = e.including(span{at, min(here.last, wanted.last)}), true
		} else if found {
			break
		}
		at = here.last + 1
	}
	if found {
		err = r.splice(&e, data)
	}
	return e, found, err
}

// splice fits a replacement into the chain: it names its predecessor's link, and
// takes over the link that its successor names. So no other record changes.
// Where a neighbour is damaged too, the link is lost and the joint stays open.
// Making one up would break the chain if the neighbour became readable again.
func (r *reader) splice(e *entry, data []byte) error {
	before, err := r.before(e.first)
	if err != nil {
		return err
	}
	e.previous = before.link
	e.sum = e.sumWith(data)
	if e.last == r.view.last {
		e.link = r.view.link
		return nil
	}
	after, err := r.find(e.last + 1)
	e.link = after.previous
	return err
}

// writeReplacement adds to the newest repair file. Segments are never edited: a
// crash or a mistake in here cannot harm what is still good.
func (l *Ledger) writeReplacement(replacement located) error {
	v, t := l.currentView(), l.repairTail
	v.repairs = slices.Clone(v.repairs)
	if t.full() {
		number := uint64(1)
		if n := len(v.repairs); n > 0 {
			number = v.repairs[n-1].number + 1
		}
		t = newTail(fileName(repairPrefix, number))
		v.repairs = append(v.repairs, repairFile{number: number})
	}
	if _, err := t.write(l.fs, []located{replacement}); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			l.repairTail = tail{} // the next try starts a new file
		}
		return err
	}
	file := &v.repairs[len(v.repairs)-1]
	file.bounds = file.bounds.including(replacement.span)
	l.repairTail = t
	l.publish(v)
	l.note(replacement.span, true)
	return nil
}
