package inputs

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
)

// In a region with a standby, only the speaker can write to the vault. The follower keeps its own feed's requests in
// memory. If it comes to speak, they fill what the vault lacks, as changes that nobody has been promised.
// They never take the place of what the speaker may have confirmed: a list, a file's rows, or a deletion.

// ErrHeld is a follower's answer to a request that it has kept.
var ErrHeld = errors.New("this copy follows, so the change is not confirmed; give it to the copy that speaks too")

const (
	// maxHeldAhead is how far ahead a follower holds requests: a day's intervals.
	maxHeldAhead = 288
	// deletedKey notes, by interval, the lists that were taken back. It is written only in a region with a standby.
	deletedKey = "deleted"
	// everyList is there for a deletion of a whole interval.
	everyList = ""
)

// following is the part of a Store that a region with a standby needs.
type following struct {
	paired, follows bool
	held            []heldRequest // oldest first; no two of an interval state the same list
	heldDated       uint64        // the last interval whose loads a held request has spoken for
}

// A heldRequest is the part of a request that no later one has replaced.
type heldRequest struct {
	interval, after uint64
	given
	isAllowed func() bool
}

func (r *heldRequest) sizeBytes() (size int) {
	for _, encoded := range r.Encoded {
		size += len(encoded)
	}
	return size
}

// NoteRole tells the store whether the region has a standby, and whether the other copy is the one that speaks.
func (s *Store) NoteRole(paired, follows bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if follows != s.follows {
		s.book.announce()
	}
	s.paired, s.follows = paired, follows
}

// PutOrHold is Put, except that a follower keeps the request, and returns ErrHeld.
// isAllowed is asked again before that is used, since the vault may say that its token was withdrawn.
func (s *Store) PutOrHold(interval, after uint64, changes grid.Inputs, isAllowed func() bool) error {
	if err := s.checkRequest(interval, after, changes); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.follows {
		return s.put(interval, after, changes)
	}
	if interval <= s.committed {
		return s.errOpened()
	}
	if interval > s.present()+maxHeldAhead {
		return fmt.Errorf("%w: a follower holds only the next %d intervals", ErrTooMany, maxHeldAhead)
	}
	request := heldRequest{interval, after, newGiven(changes, IsAside(&changes)), isAllowed}
	held := append(s.heldWithout(interval, lists.Stated(&changes), !request.Aside), request)
	size := 0
	for i := range held {
		size += held[i].sizeBytes()
	}
	if size > MaxBytes {
		return fmt.Errorf("%w: a follower holds at most %d MiB", ErrTooMany, MaxBytes>>20)
	}
	s.held = held
	if !request.Aside {
		s.heldDated = max(s.heldDated, interval)
	}
	return ErrHeld
}

func (s *Store) present() uint64 { return max(s.reached(), s.committed) }

// heldWithout returns the requests that are still to come, less some lists of one interval.
// undates takes away those requests' word for the loads too.
func (s *Store) heldWithout(interval uint64, names []string, undates bool) (left []heldRequest) {
	for _, r := range s.held {
		if r.interval == interval {
			kept := withoutLists(r.Inputs, func(l lists.List) bool { return namesList(names, l.Name) })
			r.given = newGiven(kept, r.Aside || undates && kept.Loads == nil)
		}
		if r.interval > s.committed && !r.saysNothing() {
			left = append(left, r)
		}
	}
	return left
}

func (g *given) saysNothing() bool { return g.Aside && len(lists.Stated(&g.Inputs)) == 0 }

func namesList(names []string, list string) bool {
	return slices.Contains(names, list) || slices.Contains(names, everyList)
}

func withoutLists(in grid.Inputs, drops func(lists.List) bool) grid.Inputs {
	for _, l := range lists.All {
		if drops(l) {
			l.Copy(&in, new(grid.Inputs))
		}
	}
	return in
}

// deleteHeld is a follower's Delete.
func (s *Store) deleteHeld(interval uint64, name string) error {
	names := []string{name}
	s.held = s.heldWithout(interval, names, namesList(names, "loads"))
	return ErrHeld
}

// noteDeleted keeps the other copy from bringing a list back. That holds nothing far ahead, even if its clock is fast.
func (s *Store) noteDeleted(c *contents, interval uint64, name string) {
	if !s.paired || interval > s.present()+2*maxHeldAhead {
		return
	}
	deleted := map[uint64][]string{}
	c.noted(deletedKey, &deleted)
	if !namesList(deleted[interval], name) {
		deleted[interval] = append(deleted[interval], name)
	}
	maps.DeleteFunc(deleted, func(n uint64, _ []string) bool { return n <= s.committed })
	c.note(deletedKey, deleted)
}

// fill is for a store that has just become current.
func (s *Store) fill() {
	held := s.held
	s.held = nil
	slices.SortStableFunc(held, func(a, b heldRequest) int { return cmp.Compare(a.interval, b.interval) })
	var deleted map[uint64][]string
	s.noted(deletedKey, &deleted)
	for _, r := range held {
		if !r.isAllowed() || !s.mayFill(r.interval) {
			continue
		}
		if err := s.fillWith(r, deleted[r.interval]); err != nil {
			s.intake.turnAway("api", r.interval, err)
		}
	}
}

// mayFill leaves alone an interval that an earlier run may have sealed, since this one must be able to repeat that bid.
// A speaker seals only what the vault has. So it has sealed nothing if that is too little to bid.
func (s *Store) mayFill(interval uint64) bool {
	if interval <= max(s.past(), s.lastRecalled()) {
		return false
	}
	doubted := max(s.lastInDoubt(), s.contested)
	return interval > doubted || interval == doubted && !s.canBid(interval)
}

func (s *Store) canBid(interval uint64) bool {
	return !s.awaitsDemand(interval) && (!s.rules.WaitForInputs || s.dateOf(interval) == interval)
}

// fillWith restates nothing, since a held request may be older than a loss that the vault shows.
func (s *Store) fillWith(r heldRequest, deleted []string) error {
	old, known := s.given[r.interval]
	rows := s.filed[r.interval].Inputs
	lacked := withoutLists(r.Inputs, func(l lists.List) bool {
		return l.Stated(&old.Inputs) || l.Stated(&rows) || namesList(deleted, l.Name)
	})
	dates := !r.Aside && !namesList(deleted, "loads") && s.dateOf(r.interval) < r.interval
	if !dates && len(lists.Stated(&lacked)) == 0 {
		return nil
	}
	if err := checkChanges(s.outlook.At(r.interval).Region, lacked); err != nil { // an amendment may have come since
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	next := s.contents
	next.given = with(s.given, r.interval, newGiven(lists.Replace(old.Inputs, lacked), (old.Aside || !known) && !dates))
	next.takeBack(r.interval, lists.Stated(&lacked))
	if err := cmp.Or(s.checkBuildsOn(r.interval, r.after), s.admit(r.interval, lacked, &next)); err != nil {
		return err
	}
	s.accept(next)
	return nil
}

// Fed reports whether this copy seems to have all that it needs to bid an interval.
func (s *Store) Fed(interval uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state == current {
		return s.canBid(interval)
	}
	return !s.heldFeedLacks(interval)
}

// heldFeedLacks is false for a follower that has never been sent loads, since its feed may be files.
func (s *Store) heldFeedLacks(interval uint64) bool {
	return s.rules.WaitForInputs && 0 < s.heldDated && s.heldDated < interval
}
