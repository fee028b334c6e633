package inputs

import "fmt"

// On demand, no clock says which interval had opened when a run began. So the first with no outcome is contested,
// until the pool shows that no earlier run has sealed it. A request for it is taken meanwhile, and bid, since the
// interval may be waiting for this region. But it is not confirmed: the outcome may have an earlier run's bid.

var errContested = fmt.Errorf("%w: an earlier run may have bid that interval, so it waits to hear a quorum of the agents, or the outcome", ErrUnsure)

// Contest names that interval, before CaughtUp. With 0, it says that there is none any more.
func (s *Store) Contest(interval uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if interval != s.contested {
		s.contested = interval
		s.book.announce()
	}
}

// checkUncontested fails if an interval's inputs would hold in the contested one.
func (s *Store) checkUncontested(interval uint64) error {
	if s.saved.Covered < interval && max(interval, s.committed+1) <= s.contested {
		return errContested
	}
	return nil
}
