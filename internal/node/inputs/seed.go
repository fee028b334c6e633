package inputs

import (
	"cmp"
	"maps"

	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/power/grid"
)

// steppedKey has Plans.Last.
const steppedKey = "stepped"

// Plans are inputs from before the region had a vault.
type Plans struct {
	Given  map[uint64]grid.Inputs
	Aside  map[uint64]bool // the intervals in Given for which nobody has spoken of the loads
	Files  Files           // the last good ones
	Pruned uint64          // up to here, inputs that were overruled have been dropped

	// Last is the last interval that may have been bid. Nothing says what the files held in those that Bids lacks.
	Last uint64
	// Bids has what the last intervals opened with, or nil where that was not kept.
	Bids  map[uint64]*grid.Inputs
	Dated map[uint64]uint64 // the interval that the loads of each of those dated from

	Notes map[string][]byte // "numbering", "outside", "equipment" and "verdict", as this package writes them
	// Lost says that some inputs may be missing, so that each of the Feeds must be restated. None means all.
	Lost  bool
	Feeds []string
}

// Seed is what the region's vault is to begin with.
func (p Plans) Seed(base *grid.Region) (map[string][]byte, error) {
	c := contents{given: map[uint64]given{}, bids: map[uint64]*bids.Bid{}, notes: p.Notes}
	c.Progress = bids.Progress{Pruned: p.Pruned, Past: p.Pruned}
	c = c.withFiles(p.Files)
	for n, in := range p.Given {
		c.given[n] = newGiven(in, p.Aside[n])
	}
	for n, in := range p.Bids {
		m := bids.Mark{Dated: cmp.Or(p.Dated[n], c.dateOf(n)), Lost: in == nil}
		c.bids[n] = bids.New(n, m, *cmp.Or(in, new(grid.Inputs)))
	}
	c.note(steppedKey, p.Last)
	if p.Lost {
		feeds, err := feedsOf(base, p.Feeds)
		if err != nil {
			return nil, err
		}
		c.note(lossKey, newLoss(0, c.lastBid().Interval, feeds))
	}
	values := c.values()
	maps.Copy(values, c.rows.values)
	_, err := contentsOf(values)
	return values, err
}

// Sow gives the store what to begin with, should its vault be empty. It must come before Restore.
func (s *Store) Sow(seed map[string][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seed = seed
}

// Sown reports whether the vault can no longer be found empty, so that nobody need keep the seed.
func (s *Store) Sown() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := &s.book; s.state == current && b.made > b.before && b.confirmed > b.before {
		s.seed = nil
	}
	return s.seed == nil
}
