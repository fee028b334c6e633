package inputs

import (
	"cmp"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// This file is about generators that have a state of charge. One's figures, limits, readings and worth may come from
// different desks, sources and intervals, so they are judged together. A change that would leave them at odds is turned
// away. But a fault may come about with no input, as by an amendment. That must keep out no other input, nor the region:
// the generator is bid at 0 MW, and the warnings say why.

// NoteEnergies tells the store which of the region's generators have an energy in the dispatch in force.
func (s *Store) NoteEnergies(gens []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stored = gens
}

// touchesStores reports whether some lists could bring a fault about.
func touchesStores(in *grid.Inputs) bool {
	return len(in.Stores)+len(in.Energy)+len(in.Worth)+len(in.Offers)+len(in.Curves) > 0
}

// storeFaults lists those that some contents have in the intervals to come.
func (s *Store) storeFaults(c *contents) (all []schedule.StoreFault) {
	if !c.mentionsStores() {
		return nil
	}
	for _, p := range s.periods() {
		counted := c.counting(p.region, grid.MaxID)
		all = slices.AppendSeq(all, counted.StoreFaults(p.region.Gens, p.first, p.last))
		if err := s.outlook.At(uint64(p.first)).NoStores; err != nil {
			for _, given := range counted.Inputs(&grid.Region{Gens: p.region.Gens}, p.last).Stores {
				if !given.Ends() {
					all = append(all, schedule.StoreFault{Interval: p.first, Gen: given.Gen, Err: grid.About("generator", given.Gen, err)})
				}
			}
		}
	}
	return all
}

// mentionsStores saves a region that has none the time of any check.
func (c *contents) mentionsStores() bool {
	for _, g := range c.given {
		if len(g.Stores)+len(g.Energy)+len(g.Worth) > 0 {
			return true
		}
	}
	return c.files().MentionsStores()
}

// checkStores turns away contents with a fault that the present ones do not have by then.
func (s *Store) checkStores(next *contents) error {
	faults := s.storeFaults(next)
	if len(faults) == 0 {
		return nil
	}
	had := map[string]bool{}
	for _, f := range s.storeFaults(&s.contents) {
		had[f.Err.Error()] = true
	}
	for _, f := range faults {
		if !had[f.Err.Error()] {
			return fmt.Errorf("%w: in interval %d, %w", ErrInvalid, f.Interval, f.Err)
		}
	}
	return nil
}

// checkCorrectedStores is checkStores for changes to a past bid, which is the terms' region.
func checkCorrectedStores(terms Terms, changes grid.Inputs) error {
	after, err := terms.Region.With(changes)
	if err != nil {
		return nil // the caller's own With will say so
	}
	for _, store := range after.Stores {
		if was := terms.Region.Store(store.Gen); was != nil && cmp.Or(terms.NoStores, was.Check(terms.Region.Gen(store.Gen))) != nil {
			continue // the bid had a fault already
		}
		if err := cmp.Or(store.Check(after.Gen(store.Gen)), terms.NoStores); err != nil {
			return err
		}
	}
	return nil
}

// storeWarnings describes each store that will be idle.
func (s *Store) storeWarnings() (all []string) {
	named := map[int]bool{}
	for _, f := range s.storeFaults(&s.contents) {
		if !named[f.Gen] {
			all = append(all, fmt.Sprintf("from interval %d a store is bid at 0 MW: %v", f.Interval, f.Err))
		}
		named[f.Gen] = true
	}
	if len(s.stored) == 0 && !s.mentionsStores() {
		return all
	}
	next := s.past() + 1
	r := s.outlook.At(next).Region
	in := s.inForce(r, next)
	for _, reading := range slices.Concat(in.Energy, s.lastBid().Energy) {
		named[reading.Gen] = true
	}
	isStore := map[int]bool{}
	for _, given := range in.Stores {
		isStore[given.Gen] = true
		if _, has := slices.BinarySearch(s.stored, given.Gen); !has && !named[given.Gen] && !given.Ends() {
			all = append(all, fmt.Sprintf("%s is a store with no known energy, and is bid at 0 MW until it has a reading", r.Label(grid.GenKind, given.Gen)))
		}
	}
	for _, gen := range s.stored {
		if !isStore[gen] && r.Gen(gen) != nil {
			all = append(all, fmt.Sprintf("%s is a store in the dispatch in force, but no input says so for interval %d: "+
				"it is bid at 0 MW until it is given under stores again, with a reading, or with four figures of 0 if it is a store no longer", r.Label(grid.GenKind, gen), next))
		}
	}
	return all
}

// reads reports whether a list can count. A feed need not know of one that cannot, so after a loss only a
// region that has shown a store awaits those lists.
func (s *Store) reads(list string) bool {
	if list == "stores" || list == "worth" {
		return len(s.stored) > 0 || s.mentionsStores()
	}
	return s.outlook.reads(list)
}
