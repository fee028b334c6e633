package inputs

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

// The agent keeps every write of its vault in files, for good. Not all of them lead to the vault's head: a run may have
// ended with writes that no replica took, and the vault may have been begun anew. The bids in those were made all
// the same, so the whole disk is the history. But only the head ever gives inputs that are in force.
//
// Every write says how far the intervals and their pruning had come. So an interval is found by bisection, with no index.

// A History reads the writes on an agent's disk. See vault.Reader.
type History interface {
	Relist() error
	Since(isLate func(vault.Write) (late, known bool)) iter.Seq2[vault.Write, error]
	At(write vault.Ref) (map[string][]byte, error) // the map is the caller's own
}

// An archive finds an interval in a history.
type archive struct {
	history History
	folder  disk.FS
	wake    func() // has the agent come for what is wanted

	mu           sync.Mutex
	wanted       vault.Ref
	unobtainable map[vault.Ref]bool
}

// UseHistory lets the store read intervals long past, and gives it the data folder.
func (s *Store) UseHistory(history History, folder disk.FS) {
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

// traces say where a disk has an interval.
type traces struct {
	// whole has, oldest first, the last write of each chain that has the interval opened and not yet pruned.
	whole []vault.Ref
	// cutShort has the last write of each chain that ends just before it opens.
	cutShort []vault.Ref
	// before is the write that the first to know of its opening builds on.
	before vault.Ref
	pruned bool    // some write has pruned it
	gaps   []error // among those writes
}

// isFrom picks the writes that may be about an interval or a later one.
// A run may know of one opening fewer than the last did, but never of two.
func isFrom(interval uint64) func(vault.Write) (late, known bool) {
	return func(w vault.Write) (late, known bool) {
		p, known := progressOf(w)
		return p.passed+1 >= interval, known
	}
}

func (a *archive) trace(interval uint64) (t traces) {
	var tip vault.Ref
	var at progress
	endChain := func() {
		switch {
		case tip.IsZero():
		case at.passed >= interval:
			t.whole = append(t.whole, tip)
		default:
			t.cutShort = append(t.cutShort, tip)
		}
		tip, at = vault.Ref{}, progress{}
	}
	for w, err := range a.history.Since(isFrom(interval)) {
		if err != nil {
			t.gaps = append(t.gaps, err)
			continue
		}
		if w.Before != tip {
			endChain()
		}
		p, known := progressOf(w)
		if !known {
			p = at
		}
		if p.pruned >= interval {
			t.pruned = true
			break
		}
		if at.passed < interval && len(t.whole) == 0 {
			t.before = w.Before
		}
		tip, at = w.Ref, p
	}
	endChain()
	return t
}

// progressOf fails only for a write of nothing.
func progressOf(w vault.Write) (p progress, ok bool) {
	i := slices.IndexFunc(w.Changes, func(c vault.Change) bool { return c.Key == progressKey })
	ok = i >= 0 && wire.DecodeOwn(w.Changes[i].Value, &p) == nil
	return p, ok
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
	var m mark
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
func (s *Store) findSavedOnDisk() (*contents, *bid) {
	n, a := s.saved.Covered, s.archive
	if s.saved.Commitment.IsZero() || a.history.Relist() != nil {
		return nil, nil
	}
	t := a.trace(n)
	writes := slices.Concat(t.whole, t.cutShort)
	// A run that had just rejoined may have written nothing for some intervals before its bid.
	if !t.before.IsZero() {
		writes = append(writes, t.before)
	} else if s.hasLeft && len(writes) == 0 && !t.pruned {
		writes = a.lastWrites(n)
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

// lastWrites is for a disk that ends well before an interval. It returns the last write of each of the newest chains.
func (a *archive) lastWrites(interval uint64) (tips []vault.Ref) {
	for back := uint64(1); len(tips) == 0 && interval > 0; back *= 2 {
		interval -= min(back, interval)
		for w, err := range a.history.Since(isFrom(interval)) {
			if err == nil {
				tips = append(slices.DeleteFunc(tips, func(tip vault.Ref) bool { return tip == w.Before }), w.Ref)
			}
		}
	}
	return tips
}
