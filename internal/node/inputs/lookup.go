package inputs

import (
	"cmp"
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The disk may have several accounts of one interval, one in each chain of writes: see archive.go.
// This file chooses among them. All its methods are for a view.

// lookUp returns contents that have an interval whole, and its bid. That is nil if none was made, or none is to be found.
func (s *Store) lookUp(interval uint64) (*contents, *bids.Bid, error) {
	if s.state == unread {
		return s.lookUpAlone(interval)
	}
	if err := s.checkCurrent(); err != nil {
		return nil, nil, err
	}
	if interval > s.Pruned {
		if _, b, sure := s.choose([]*contents{&s.contents}, interval); sure || interval > s.committed {
			return &s.contents, b, nil
		}
	}
	// To list years of volumes takes far longer than the rest, so a bid is first sought in those that are known.
	accounts, _ := s.accountsIn(bids.Trace(s.archive.history, interval), interval)
	if c, b, sure := s.choose(accounts, interval); sure {
		return c, b, nil
	}
	if err := s.archive.history.Relist(); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrUnsure, err)
	}
	t := bids.Trace(s.archive.history, interval)
	accounts, failures := s.accountsIn(t, interval)
	c, b, sure := s.choose(accounts, interval)
	lacking := s.worstOf(failures)
	switch {
	case sure:
		return c, b, nil
	case interval <= s.Pruned && errors.Is(lacking, ErrUnsure):
		return nil, nil, lacking
	case interval <= s.Pruned && !t.Pruned:
		return nil, nil, fmt.Errorf("%w: those of that interval are still on their way to the replicas", ErrUnsure)
	case c == nil:
		return nil, nil, cmp.Or(lacking, fmt.Errorf("%w: they are from before the region's vault began", ErrGone))
	case b != nil:
		return c, b, nil
	}
	c, err := s.withoutBid(*c, t, interval)
	return c, nil, err
}

// lookUpAlone is lookUp for an agent that has not read its vault. One that has left the pool never will.
// Any other may have an old disk, and so gives only a bid that is known to be the one that counted.
func (s *Store) lookUpAlone(interval uint64) (*contents, *bids.Bid, error) {
	if err := s.archive.history.Relist(); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrUnsure, err)
	}
	if interval == s.saved.Covered {
		if c, b := s.findSavedOnDisk(); b != nil {
			return c, b, nil
		}
	}
	t := bids.Trace(s.archive.history, interval)
	accounts, _ := s.accountsIn(t, interval)
	c, b, sure := s.choose(accounts, interval)
	switch {
	case sure, s.hasLeft && b != nil:
		return c, b, nil
	case !s.hasLeft:
		return nil, nil, s.checkCurrent()
	case c == nil:
		return nil, nil, fmt.Errorf("%w: the region is not in the pool, and its disk has nothing of that interval", ErrGone)
	}
	c, err := s.withoutBid(*c, t, interval)
	return c, nil, err
}

// accountsIn returns those of an interval, oldest first, and why there may be more.
func (s *Store) accountsIn(t bids.Traces, interval uint64) (accounts []*contents, failures []error) {
	failures = t.Gaps
	for _, write := range t.Whole {
		if c, err := s.archive.contentsAt(write, interval); err != nil {
			failures = append(failures, err)
		} else {
			accounts = append(accounts, c)
		}
	}
	if interval > s.Pruned && s.state != unread {
		accounts = append(accounts, &s.contents)
	}
	return accounts, failures
}

// worstOf returns an ErrUnsure if any of some failures to read the history may pass.
func (s *Store) worstOf(failures []error) (err error) {
	for _, failure := range failures {
		err = s.archive.lacking(s.vault, failure)
		if errors.Is(err, ErrUnsure) {
			break
		}
	}
	return err
}

// choose returns the best of some accounts, with its bid. It is sure if no other bid can have been saved.
func (s *Store) choose(accounts []*contents, interval uint64) (best *contents, b *bids.Bid, sure bool) {
	var saved pool.Hash
	for _, c := range accounts {
		held := c.bids[interval]
		if held != nil && !held.Lost && s.isSettled(c, interval) {
			return c, held, true
		}
		saved = cmp.Or(saved, c.savedWith(interval))
		// The oldest knows best what was in force then, unless a later one has more to say of this very interval.
		_, given := c.given[interval]
		if best == nil || held != nil || given && b == nil {
			best, b = c, held
		}
	}
	if saved.IsZero() && b != nil && !b.Lost {
		return best, b, false
	}
	if saved.IsZero() {
		return best, nil, false
	}
	for _, c := range accounts {
		if found := s.opener(saved, c, c.bidsIn(interval)...); found != nil {
			return c, found, true
		}
	}
	return best, nil, false
}

// isSettled reports whether the bid that some contents have for an interval has been held to its outcome.
// No run goes on to a later interval until then, unless its vault has gone back.
func (s *Store) isSettled(c *contents, interval uint64) bool {
	if c == &s.contents && interval == s.saved.Covered {
		return true
	}
	return c.Past > interval && c.loss().Through < interval
}

// withoutBid returns contents that say what was in force in an interval whose bid they lack.
func (s *Store) withoutBid(c contents, t bids.Traces, interval uint64) (*contents, error) {
	if l := c.loss(); l.After < interval && interval <= l.Through {
		return nil, fmt.Errorf("%w: those of intervals %d to %d were lost", ErrGone, l.After+1, l.Through)
	}
	if c.bids[interval] != nil || len(c.sources) == 0 || len(t.Whole) == 0 || t.Before.IsZero() {
		return &c, nil
	}
	// A bid would have kept the files' rows, which their feed may have trimmed since.
	then, err := s.archive.contentsAt(t.Before, interval)
	if err != nil {
		return nil, s.archive.lacking(s.vault, err)
	}
	c.filed, c.rows = then.filed, then.rows
	return &c, nil
}
