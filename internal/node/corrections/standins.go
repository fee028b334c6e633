package corrections

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/wire"
)

const (
	// StandInsBytes bounds a replica's folder of stand-ins, but for its newest series.
	StandInsBytes = 2 << 30
	// leastBytes is what a small file counts as, which bounds the number of files.
	leastBytes = 64 << 10
	// seriesFiles is how many files share what they have in common, which is mostly the regions' networks.
	seriesFiles = 48

	nameFormat = "%020d-%020d" // the first interval of its series, and its own
)

// StandIns keeps those that each dispatch has left, since a rerun may have to hold any region, and the ledger has only their digests.
// It takes them as a replica's store has them, under keys that name their content. A dispatch's file leaves out what an earlier one
// of its series has, and the oldest series goes first. Nothing is synced, since that could hold up the ledger, and peers have copies.
// It is safe for concurrent use.
type StandIns struct {
	open      func() (disk.FS, error)
	roomBytes int64

	mu      sync.Mutex
	folder  disk.FS // nil until it is first needed
	series  uint64
	files   int             // in that
	written map[string]bool // its keys; nil if the next file begins a series
}

// NewStandIns does not touch the disk.
func NewStandIns(open func() (disk.FS, error), roomBytes int64) *StandIns {
	return &StandIns{open: open, roomBytes: roomBytes}
}

type entry struct {
	key   string
	value []byte
}

type entries []entry

func (list *entries) Code(c *wire.Coder) {
	wire.Each(c, (*[]entry)(list), 1<<20, func(c *wire.Coder, e *entry) {
		c.String(&e.key, 1<<10)
		c.Bytes(&e.value)
	})
}

func (s *StandIns) openFolder() error {
	if s.folder != nil {
		return nil
	}
	folder, err := s.open()
	if err == nil {
		s.folder = folder
	}
	return err
}

// Keep stores those of a dispatch.
func (s *StandIns) Keep(interval uint64, all map[string]wire.Value) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.openFolder(); err != nil {
		return err
	}
	var unpruned error
	if s.written == nil || s.files >= seriesFiles {
		s.series, s.files, s.written = interval, 0, map[string]bool{}
		unpruned = s.prune(func(int64) int64 { return s.roomBytes })
	}
	var list entries
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if !s.written[key] {
			list, s.written[key] = append(list, entry{key, wire.Encode(all[key])}), true
		}
	}
	s.files++
	err := disk.WriteUnsynced(s.folder, fmt.Sprintf(nameFormat, s.series, interval), wire.Encode(&list))
	if err != nil {
		s.written = nil
	}
	if errors.Is(err, syscall.ENOSPC) { // the ledger shares the disk, and needs it more
		unpruned = s.prune(func(heldBytes int64) int64 { return heldBytes / 2 })
	}
	return cmp.Or(err, unpruned)
}

type file struct {
	name             string
	series, interval uint64
}

func (s *StandIns) list() (files []file, err error) {
	names, err := s.folder.List()
	for _, name := range names {
		f := file{name: name}
		if _, foreign := fmt.Sscanf(name, nameFormat, &f.series, &f.interval); foreign == nil {
			files = append(files, f)
		}
	}
	return files, err
}

// prune removes whole series, oldest first, until the rest fit.
func (s *StandIns) prune(room func(heldBytes int64) int64) error {
	files, err := s.list()
	sizes, heldBytes := make([]int64, len(files)), int64(0)
	for i, f := range files {
		sizes[i] = max(disk.SizeOf(s.folder, f.name), leastBytes)
		heldBytes += sizes[i]
	}
	roomBytes := room(heldBytes)
	for i, f := range files {
		if heldBytes <= roomBytes && (i == 0 || f.series != files[i-1].series) {
			break
		}
		err, heldBytes = errors.Join(err, s.folder.Remove(f.name)), heldBytes-sizes[i]
	}
	return err
}

// Find returns as much as it has of a dispatch's, among others. The caller must check them against their keys.
func (s *StandIns) Find(interval uint64) map[string][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := map[string][]byte{}
	if s.openFolder() != nil {
		return found
	}
	files, _ := s.list()
	own := slices.IndexFunc(files, func(f file) bool { return f.interval == interval })
	for i := 0; own >= 0 && i < len(files); i++ {
		var list entries
		if files[i].series != files[own].series || wire.DecodeOwn(disk.ReadUnchecked(s.folder, files[i].name), &list) != nil {
			continue
		}
		for _, e := range list {
			found[e.key] = e.value
		}
	}
	return found
}
