package vault

import "slices"

// A trail follows a chain of entries back through a party's files, a few at a time. It remembers only the stretches
// in which it has found no gap, so that it need not read them again when the chain grows.
type trail struct {
	head      Ref
	from      Stamp     // the head's From
	found     bool      // whether the head has been read, and so from is known
	oldestMs  uint64    // the time of the entry that was last read
	stretches []stretch // newest first
	ages      ages      // of the entries that it has read, unless it is nil
}

// A stretch is a chain from top back to just after next.
type stretch struct{ top, next Ref }

// has relies on an honest run's never forking. A run that does fork spoils only its own region's vault.
func (s stretch) has(r Ref) bool {
	return s.top == r || s.top.Includes(r.Stamp) && s.next.Before(r.Stamp)
}

const maxStretches = 4

// A finding is where a trail has come to.
type finding int

const (
	unfinished finding = iota // there is more to read
	whole
	broken // at the trail's gap
)

// aim has the trail begin at head. It reports whether that entry is there, or is zero.
func (t *trail) aim(s *shelf, head Ref) bool {
	if head != t.head {
		t.head, t.from, t.found = head, Stamp{}, false
	}
	if len(t.stretches) == 0 || !t.stretches[0].has(head) {
		if len(t.stretches) == maxStretches {
			t.stretches = t.stretches[1:] // the oldest is the longest, as a rule
		}
		t.stretches = slices.Insert(t.stretches, 0, stretch{head, head})
	}
	if t.found || head.IsZero() {
		return true
	}
	if e := s.read(head); e != nil {
		t.from, t.found, t.oldestMs = earlier(e.From, e.Stamp), true, e.TimeMs
	}
	return t.found
}

// window follows the entries that give the map at head, reading at most so many.
func (t *trail) window(s *shelf, head Ref, reads *int) finding {
	return t.follow(s, head, head.Stamp, reads)
}

// follow is window, but goes on to floor if that lies further back.
func (t *trail) follow(s *shelf, head Ref, floor Stamp, reads *int) finding {
	if !t.aim(s, head) {
		return broken
	}
	for {
		t.join()
		next := t.stretches[0].next
		if next.IsZero() || next.Before(earlier(floor, t.from)) {
			return whole
		}
		if *reads <= 0 {
			return unfinished
		}
		e := s.read(next)
		if e == nil {
			return broken
		}
		*reads -= readsOf(e)
		if t.ages != nil {
			t.ages.add(e)
		}
		t.stretches[0].next, t.oldestMs = e.before(), e.TimeMs
	}
}

// readsOf counts a large entry as several.
func readsOf(e *Entry) int { return 1 + len(e.Box)/4096 }

// join merges the newest stretch with those that it has reached, and forgets those that it has passed.
func (t *trail) join() {
	for len(t.stretches) > 1 {
		newest, older := &t.stretches[0], t.stretches[1]
		switch {
		case older.has(newest.next):
			newest.next = older.next
		case older.next.Before(newest.next.Stamp):
			return
		}
		t.stretches = slices.Delete(t.stretches, 1, 2)
	}
}

// gap says what to ask for, when the trail is broken.
func (t *trail) gap(s *shelf, floor Stamp) *Want {
	w := &Want{Region: s.region, Entry: t.head}
	if t.found {
		w.Entry, w.Until = t.stretches[0].next, earlier(floor, t.from)
	}
	for _, older := range t.stretches[1:] {
		if older.top != older.next && older.top.Before(w.Entry.Stamp) {
			w.Until = later(w.Until, Stamp{older.top.Run, older.top.Seq + 1})
		}
	}
	return w
}
