package inputs

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

// The agent keeps every write of its vault in files, for good. An interval's inputs are whole in the last write
// before the one that pruned it, and every write says how far pruning had come. So nothing else need be kept.

// A History reads the writes of a vault. A vault.Archive is one.
type History interface {
	Back(head vault.Ref) iter.Seq2[vault.Write, error]
	At(write vault.Ref) (map[string][]byte, error) // the map is the caller's own
}

// An archive finds an interval in a history. Its index is only a cache, so it is never synced, and may have holes.
type archive struct {
	history History
	folder  disk.FS
	writing sync.Mutex
}

// The index has a slot for each interval, which holds the cut that ends there, if any does.
const (
	indexFile = "inputs-index"
	slotBytes = 60
)

// A cut is a write that pruned the intervals above After, and up to that of its slot.
type cut struct {
	After  uint64
	Before vault.Ref // the write before it, in which they are whole
}

// UseHistory lets the store read intervals long past. It keeps an index in the folder.
func (s *Store) UseHistory(history History, folder disk.FS) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.archive = &archive{history: history, folder: folder}
}

// Index adds the newest cuts to the index. Should the vault be begun anew, nothing else would lead to its old writes.
func (s *Store) Index() {
	s.mu.Lock()
	head, indexed, pruned := s.vault.Head, s.indexed, s.pruned
	s.mu.Unlock()
	if pruned <= indexed {
		return
	}
	const mostIntervals = 64 // a read finds the rest
	_, newest, _ := s.archive.scan(head, max(indexed+1, pruned-min(pruned, mostIntervals)))
	s.mu.Lock()
	s.indexed = newest
	s.mu.Unlock()
}

// whole returns the contents as they were before an interval was pruned. They may lack what only other intervals need.
func (a *archive) whole(status vault.Status, interval uint64) (contents, error) {
	var values map[string][]byte
	write, _, err := a.scan(cmp.Or(a.nearest(interval), status.Head), interval)
	if err == nil {
		values, err = a.history.At(write)
	}
	if err != nil {
		return contents{}, lacking(status, err)
	}
	narrowToBid(values, interval)
	c, err := contentsOf(values)
	if err == nil && write == status.Head && c.lastBid().interval < interval {
		return contents{}, fmt.Errorf("%w: those of that interval are still on their way to the replicas", ErrUnsure)
	}
	return c, err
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

// withFilesThen returns the contents with the files as they were when an interval passed. The region made no bid
// in that interval, which would have kept their rows, and its feed may have trimmed them since.
func (a *archive) withFilesThen(c contents, status vault.Status, interval uint64) (contents, error) {
	for w, err := range a.history.Back(cmp.Or(a.nearest(interval), status.Head)) {
		if err != nil {
			return c, lacking(status, err)
		}
		if p, ok := progressOf(w); !ok || p.passed >= interval {
			continue
		}
		values, err := a.history.At(w.Ref)
		if err != nil {
			return c, lacking(status, err)
		}
		then, err := contentsOf(values)
		c.filed, c.rows = then.filed, then.rows
		return c, err
	}
	return c, nil // the vault began later
}

// lacking says whether a read of the history that has failed is worth trying again.
func lacking(status vault.Status, err error) error {
	if status.Head.IsZero() || errors.Is(err, vault.ErrMissing) && !status.Recalled {
		return fmt.Errorf("%w: it is still fetching their history from the replicas", ErrUnsure)
	}
	return fmt.Errorf("%w: %w", ErrGone, err)
}

// progressOf fails only for a write of nothing.
func progressOf(w vault.Write) (p progress, ok bool) {
	i := slices.IndexFunc(w.Changes, func(c vault.Change) bool { return c.Key == progressKey })
	ok = i >= 0 && wire.DecodeOwn(w.Changes[i].Value, &p) == nil
	return p, ok
}

// scan goes back from a write to the last that had not pruned an interval, and indexes the cuts on the way.
// newest is how far the write that it began with had pruned.
func (a *archive) scan(from vault.Ref, interval uint64) (found vault.Ref, newest uint64, err error) {
	var later uint64 // how far the write after this one had
	for w, err := range a.history.Back(from) {
		if err != nil {
			return vault.Ref{}, newest, err
		}
		p, ok := progressOf(w)
		if !ok {
			continue
		}
		pruned := p.pruned
		if pruned < later {
			a.put(later, cut{pruned, w.Ref})
		}
		later, newest = pruned, max(newest, pruned)
		if pruned < interval {
			return w.Ref, newest, nil
		}
	}
	return vault.Ref{}, newest, errors.New("they are from before the region's vault began")
}

// nearest is the write before the first indexed cut that pruned an interval or a later one. It is zero if there is
// none.
func (a *archive) nearest(interval uint64) vault.Ref {
	index, err := a.folder.Open(indexFile)
	if err != nil {
		return vault.Ref{}
	}
	defer index.Close()
	slots := bufio.NewReaderSize(io.NewSectionReader(index, int64(interval)*slotBytes, grid.MaxID*slotBytes), 64<<10)
	for slot := make([]byte, slotBytes); ; {
		if _, err := io.ReadFull(slots, slot); err != nil {
			return vault.Ref{}
		}
		if disk.ChecksumHolds(slot) {
			var c cut
			_, _ = binary.Decode(slot, binary.BigEndian, &c) // a slot is long enough
			return c.Before
		}
	}
}

// put leaves a slot alone if it is in use. Its cut may be from before the vault went back to a backup, and is then the
// truer.
func (a *archive) put(interval uint64, c cut) {
	a.writing.Lock()
	defer a.writing.Unlock()
	index, err := a.openToWrite(indexFile)
	if err != nil {
		return
	}
	defer index.Close()
	slot, offset := make([]byte, slotBytes), int64(interval)*slotBytes
	if _, err := index.ReadAt(slot, offset); err == nil && disk.ChecksumHolds(slot) {
		return
	}
	slot, _ = binary.Append(nil, binary.BigEndian, c) // it has a fixed size
	_, _ = index.WriteAt(disk.AppendChecksum(slot), offset)
}

func (a *archive) openToWrite(name string) (disk.File, error) {
	file, err := a.folder.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return a.folder.Create(name)
	}
	return file, err
}
