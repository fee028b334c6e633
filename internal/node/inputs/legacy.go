package inputs

import (
	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/protocol/vault"
)

// LineageKey is the one of Plans.Notes that has a Lineage.
const LineageKey = "lineage"

// A Lineage is what a folder of format 2 said of its revision. That of a folder of format 1 is zero.
type Lineage struct {
	Revision vault.Revision `json:"revision"`
	// Runs say which run counted what, newest first. Two copies of a folder can count to the same number.
	Runs []struct {
		Run  uint64 `json:"run,omitempty"`
		From uint64 `json:"from,omitempty"`
	} `json:"runs,omitempty"`
}

func (l Lineage) lacks(r vault.Revision) bool {
	if l.Revision.Compare(r) < 0 {
		return true
	}
	for _, counted := range l.Runs {
		if r.Version == l.Revision.Version && counted.From <= r.Count {
			return counted.Run != 0 && counted.Run != r.Author
		}
	}
	return false
}

// CheckLegacy holds what an empty vault begins with to what the replicas knew of the region before it had one.
// It must come before CaughtUp.
func (s *Store) CheckLegacy(l vault.Legacy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state != unchecked || len(s.book.stored) > 0 {
		return
	}
	var own Lineage
	known := s.noted(LineageKey, &own) || len(s.seed) == 0 // an earlier program's upgrade did not keep it
	s.forget(LineageKey)
	switch last := s.lastBid(); {
	case s.isOlderThanOldPart(last, Saved{Covered: l.Covered, Dated: l.Dated}):
		s.lose(last.Interval, l.Covered)
	case known && own.lacks(l.Revision):
		s.lose(s.loss().After, s.loss().Through)
	}
}

// isOlderThanOldPart is isOlder, for a part of format 1 or 2.
func (c *contents) isOlderThanOldPart(last *bids.Bid, part Saved) bool {
	if last.Interval > 0 {
		return last.Interval < part.Covered // format 2 wrote each bid down before it sealed
	}
	// In format 1 only the date can tell.
	return c.dateOf(part.Covered) < part.Dated
}
