package inputs

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

// An archive finds an interval in a history.
type archive struct {
	history bids.History
	folder  disk.FS
	wake    func() // has the agent come for what is wanted

	mu           sync.Mutex
	wanted       vault.Ref
	unobtainable map[vault.Ref]bool
}

// UseHistory lets the store read intervals long past, and gives it the data folder.
func (s *Store) UseHistory(history bids.History, folder disk.FS) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.archive = &archive{history: history, folder: folder, wake: s.wakeAgent, unobtainable: map[vault.Ref]bool{}}
}

// Wanted hands over an entry that a read has missed, for the agent to fetch. It is mostly zero.
func (s *Store) Wanted() (entry vault.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.archive
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unobtainable[s.vault.Unobtainable] = true
	entry, a.wanted = a.wanted, vault.Ref{}
	return entry
}

// lacking says whether a read of the history that has failed is worth trying again, and sees that it is.
func (a *archive) lacking(status vault.Status, err error) error {
	var gap vault.Gap
	if !errors.As(err, &gap) {
		return fmt.Errorf("%w: %w", ErrGone, err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.wake()
	if status.Recalled && (a.unobtainable[gap.Entry] || gap.Entry == status.Unobtainable) {
		if a.wanted.IsZero() { // a replica may have been restored since
			a.wanted = gap.Entry
		}
		return fmt.Errorf("%w: %w", ErrGone, err)
	}
	a.wanted = gap.Entry
	return fmt.Errorf("%w: it is still fetching their history from the replicas", ErrUnsure)
}

// contentsAt returns the contents after a write. They may lack what only other intervals than this one need.
func (a *archive) contentsAt(write vault.Ref, interval uint64) (*contents, error) {
	values, err := a.history.At(write)
	if err != nil {
		return nil, err
	}
	narrowToBid(values, interval)
	c, err := contentsOf(values)
	c.settleClaims(func() *grid.Region { return cmp.Or(c.region(c.notedFile()), new(grid.Region)) }, nil)
	return &c, err
}

// narrowToBid drops other intervals' lists from a map that has an interval's bid, since a day of plans takes
// far longer to decode than that. What stays is where listNear looks.
func narrowToBid(values map[string][]byte, interval uint64) {
	var m bids.Mark
	if encoded := values[keyOf(bidPrefix, interval)]; encoded == nil || wire.DecodeOwn(encoded, &m) != nil || m.Lost {
		return
	}
	maps.DeleteFunc(values, func(key string, _ []byte) bool {
		switch prefix, n, _ := splitKey(key); prefix {
		case bidPrefix:
			return n != interval
		case givenPrefix, filedPrefix:
			return n != interval && n != m.Dated
		}
		return false
	})
}

// findSavedOnDisk returns the bid of the region's last saved part, and the contents that have it, in whichever chain.
func (s *Store) findSavedOnDisk() (*contents, *bids.Bid) {
	n, a := s.saved.Covered, s.archive
	if s.saved.Commitment.IsZero() || a.history.Relist() != nil {
		return nil, nil
	}
	t := bids.Trace(a.history, n)
	writes := slices.Concat(t.Whole, t.CutShort)
	// A run that had just rejoined may have written nothing for some intervals before its bid.
	if !t.Before.IsZero() {
		writes = append(writes, t.Before)
	} else if s.hasLeft && len(writes) == 0 && !t.Pruned {
		writes = bids.LastWrites(a.history, n)
	}
	for _, write := range writes {
		if c, err := a.contentsAt(write, n); err == nil { // otherwise a read of the interval will look again
			if b := s.findSaved(c); b != nil {
				return c, b
			}
		}
	}
	return nil, nil
}
