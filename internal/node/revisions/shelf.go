// Package revisions keeps a replica's revisions for ever, each in a file beside the ledger.
//
// A revision proves itself, and none is ever changed or taken back. So the replicas need agree on nothing: each keeps
// all that any of them has, and every reader picks the same final one by its key.
//
//	shelf.go   the files
//	peers.go   fetching what the other replicas have
//	backup.go  copying the files
package revisions

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Key names a revision.
type Key = signed.RevisionKey

var (
	// ErrNotKept means that the revision has never been on this shelf.
	ErrNotKept = errors.New("that revision is not kept here")
	// ErrDamaged means that its file does not hold it.
	ErrDamaged = errors.New("its file is damaged")
)

const prefix = "revision-"

func nameOf(k Key) string { return prefix + k.String() }

// A Shelf is safe for concurrent use.
type Shelf struct {
	folder disk.FS
	pool   func() *pool.Pool

	writing sync.Mutex // held from a write or a failed read until it is noted

	mu      sync.Mutex
	keys    []Key // rising, damaged or not
	damaged map[Key]bool
	changed chan struct{} // closed and replaced when either changes
}

// Open lists the revisions in a folder. It reads none.
func Open(folder disk.FS, p func() *pool.Pool) (*Shelf, error) {
	names, err := folder.List()
	s := &Shelf{folder: folder, pool: p, damaged: map[Key]bool{}, changed: make(chan struct{})}
	for _, name := range names {
		var k Key
		if k.UnmarshalText([]byte(strings.TrimPrefix(name, prefix))) == nil && name == nameOf(k) {
			s.keys = append(s.keys, k)
		}
	}
	slices.SortFunc(s.keys, Key.Compare)
	return s, err
}

// Add verifies a revision, and returns once it is durable. It writes nothing if the shelf has that one whole.
func (s *Shelf) Add(v *signed.Revision) error {
	if err := v.Verify(s.pool()); err != nil {
		return err
	}
	k := v.Key(s.pool())
	if _, err := s.Encoding(k); err == nil {
		return nil
	}
	return s.write(k, wire.Encode(v))
}

func (s *Shelf) write(k Key, encoding []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := disk.Replace(s.folder, nameOf(k), disk.AppendChecksum(encoding)); err != nil {
		return fmt.Errorf("cannot keep the revision of interval %d: %w", k.Interval, err)
	}
	s.note(k, len(encoding) == 0)
	return nil
}

func (s *Shelf) note(k Key, damaged bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, found := slices.BinarySearchFunc(s.keys, k, Key.Compare)
	if found && s.damaged[k] == damaged {
		return
	}
	if !found {
		s.keys = slices.Insert(slices.Clone(s.keys), at, k) // callers of Keys share the old list
	}
	s.damaged[k] = damaged
	if !damaged {
		delete(s.damaged, k)
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

// Keys lists every revision in rising order, and says whether none is known to be damaged. The list must not be modified.
func (s *Shelf) Keys() (keys []Key, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys, len(s.damaged) == 0
}

// Changed is closed when a revision is next added, mended or found damaged.
func (s *Shelf) Changed() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

func (s *Shelf) lists(k Key) (listed, damaged bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, listed = slices.BinarySearchFunc(s.keys, k, Key.Compare)
	return listed, s.damaged[k]
}

// Encoding reads a revision's binary form back, and notes any damage.
func (s *Shelf) Encoding(k Key) ([]byte, error) {
	if listed, _ := s.lists(k); !listed {
		return nil, ErrNotKept
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	data := disk.ReadUnchecked(s.folder, nameOf(k))
	whole := disk.ChecksumHolds(data) && len(data) > len(disk.AppendChecksum(nil))
	s.note(k, !whole)
	if !whole {
		return nil, fmt.Errorf("the revision of interval %d: %w", k.Interval, ErrDamaged)
	}
	return data[:len(data)-len(disk.AppendChecksum(nil))], nil
}

// Get reads a revision back, and verifies it.
func (s *Shelf) Get(k Key) (*signed.Revision, error) {
	encoding, err := s.Encoding(k)
	if err != nil {
		return nil, err
	}
	return signed.ReadRevision(s.pool(), k, encoding)
}

// Scrub reads every file, and returns what is damaged.
func (s *Shelf) Scrub() (damage error) {
	keys, _ := s.Keys()
	for _, k := range keys {
		_, err := s.Encoding(k)
		damage = errors.Join(damage, err)
	}
	return damage
}
