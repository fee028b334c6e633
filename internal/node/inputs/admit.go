package inputs

import (
	"cmp"
	"fmt"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
)

// admit is the one gate for a request that changes an interval's inputs, whether it puts lists or takes them back.
// It judges what the request states, and whatever else would differ in force: an input that was overruled has never
// been checked. next is what the store would hold.
func (s *Store) admit(interval uint64, stated grid.Inputs, next *contents) error {
	was, is := s.given[interval], next.given[interval]
	if limits := lists.Differing(was.Packed, is.Packed); limits.Interfaces != nil || limits.Links != nil {
		if err := s.checkUncrossed(next); err != nil {
			return err
		}
	}
	if changed := lists.Differing(was.Packed, is.Packed); touchesStores(&changed) {
		if err := s.checkStores(next); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.checkProducts(interval, was.Inputs, stated), s.checkPutCosts(interval, stated, next.given)); err != nil {
		return err
	}
	if err := s.checkPutBounds(interval, stated, next); err != nil {
		return err
	}
	if err := s.checkUncovered(interval, next); err != nil {
		return err
	}
	_, held := s.given[interval]
	if held && onlyRemoves(was.Packed, is.Packed) {
		return nil // which always has room
	}
	return s.checkRoom(next, s.isPlan(interval))
}

// checkUncovered holds to the bounds whatever comes into force as an interval's lists are replaced or taken back.
func (s *Store) checkUncovered(interval uint64, next *contents) error {
	replaced := lists.Only(s.given[interval].Inputs, lists.Differing(s.given[interval].Packed, next.given[interval].Packed))
	if s.rules.InputBounds == (grid.InputBounds{}) || interval <= s.past() || lists.CountEntries(replaced) == 0 {
		return nil
	}
	since := s.turnedAwaySince(interval, replaced)
	s = s.at(interval)
	was, is := s.inForce(s.base, interval), next.inForce(s.base, interval)
	changed, n := lists.Differing(lists.Pack(was), lists.Pack(is)), int(interval)
	if err := s.checkBounds(next.counting(s.base, interval), n, changed, since); err != nil {
		return err
	}
	// That lets a figure stay as it is in the interval before, where it may never have been bid or checked either.
	// A figure is new unless it is in force already, or is what the region last bid.
	after, err := s.base.With(is)
	inForce, _ := s.base.With(was)
	if err != nil || s.checkStep(cmp.Or(inForce, s.base), after, 0, n, changed, n) == nil {
		return err
	}
	return s.checkStep(cmp.Or(s.dataOf(s.lastBid()), s.base), after, 0, n, changed, n)
}

// checkUncrossed sees that no interface or link has min_mw above max_mw in any interval to come. The
// two may be from different intervals and sources, and the region could not bid with them.
func (s *Store) checkUncrossed(next *contents) error {
	for _, p := range s.periods() {
		if len(p.region.Interfaces)+len(p.region.InputLinks()) == 0 {
			continue
		}
		merged := next.counting(p.region, grid.MaxID)
		for _, n := range p.intervalsOf(merged) {
			in := merged.Inputs(&grid.Region{Links: p.region.InputLinks(), Interfaces: p.region.Interfaces}, n)
			if err := checkLimits(p.region, in); err != nil {
				return fmt.Errorf("%w: in interval %d, %w", ErrInvalid, n, err)
			}
		}
	}
	return nil
}

func checkLimits(r *grid.Region, in grid.Inputs) (err error) {
	for _, setting := range in.Links {
		err = cmp.Or(err, r.InputLink(setting.Link).With(setting).Validate())
	}
	for _, limit := range in.Interfaces {
		for _, f := range r.Interfaces {
			if f.ID == limit.Interface {
				err = cmp.Or(err, f.With(limit).Validate())
			}
		}
	}
	return err
}
