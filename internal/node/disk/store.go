package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
)

const (
	storeName    = "state"
	newStoreName = "state.new"

	maxChangeBytes = 1 << 30

	// The file is rewritten when it outgrows growthFactor times the largest
	// state that it has held, plus slackBytes. So even if every Write replaces
	// everything, only one in growthFactor pays for a rewrite.
	growthFactor = 8
	slackBytes   = 1 << 20
)

// Change sets a key, or deletes it if Value is nil.
type Change struct {
	Key   string
	Value []byte
}

// Changes lists a map's entries as changes, in the order of their keys.
func Changes(values map[string][]byte) (changes []Change) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		changes = append(changes, Change{key, values[key]})
	}
	return changes
}

// Store is a durable map for a node's own state: few keys, all held in memory.
// It is safe for concurrent use, and keeps no file open between calls.
type Store struct {
	fs      FS
	damaged bool

	mu         sync.Mutex
	values     map[string][]byte
	fileBytes  int64
	peakBytes  int64 // the largest state since the last rewrite
	appendable bool  // the file is known to hold exactly values, and nothing after
}

// OpenStore reads the store in a folder; a folder without one has an empty
// store. A write that a crash cut short is dropped silently, since it was
// never confirmed. For any other damage, see Damaged.
func OpenStore(folder FS) (*Store, error) {
	if _, err := FormatOf(folder); err != nil {
		return nil, err
	}
	s := &Store{fs: folder, values: map[string][]byte{}}
	f, err := folder.Open(storeName)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err == nil {
		defer f.Close()
		err = s.load(f)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot open the node's state: %w", err)
	}
	return s, nil
}

// ReadStore returns all that a store holds, and whether it is damaged. A node may be writing to it meanwhile.
// A write in progress can look like damage, so that is believed only after a few tries.
func ReadStore(folder FS) (values map[string][]byte, damaged bool, err error) {
	for tries := 1; ; tries++ {
		s, err := OpenStore(folder)
		if err != nil {
			return nil, false, err
		}
		if !s.damaged || tries == 3 {
			return s.values, s.damaged, nil
		}
	}
}

func (s *Store) load(f File) error {
	// A killed process may have left a whole batch that is not yet on the disk.
	// The node is about to act on it, so it must not vanish later.
	if err := errors.Join(f.Sync(), s.fs.SyncDir()); err != nil {
		return err
	}
	// A backup reads while the node writes. The mark is written last, so it must be read first.
	confirmedBytes := binary.BigEndian.Uint64(ReadMark(f, 8))
	sizeBytes, err := f.Size()
	if err != nil {
		return err
	}
	s.fileBytes = markBytes
	for {
		changes, end, ok := readBatch(f, s.fileBytes, sizeBytes)
		if !ok {
			break
		}
		apply(s.values, changes)
		s.fileBytes, s.peakBytes = end, max(s.peakBytes, stateBytes(s.values))
	}
	// The first batch was synced before the file got its name: it cannot be torn.
	s.damaged = s.fileBytes == markBytes || uint64(s.fileBytes) < confirmedBytes
	s.appendable = !s.damaged && s.fileBytes == sizeBytes
	if s.appendable {
		s.confirm(f)
	}
	return nil
}

// Damaged reports whether OpenStore found that confirmed writes were lost. The
// store then holds the state as of the last Write before the damage, possibly
// none: never a mixture, just what an old or empty disk would hold. OpenStore
// goes on finding the damage until a Write succeeds.
func (s *Store) Damaged() bool { return s.damaged }

// All returns a copy of every key and value.
func (s *Store) All() map[string][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := make(map[string][]byte, len(s.values))
	for key, value := range s.values {
		all[key] = bytes.Clone(value)
	}
	return all
}

// Write makes all the changes, in order, or none. They are durable when it
// returns nil, usually at the cost of one sync. It keeps none of the slices.
//
// After an error All is unchanged and Write may be tried again. Should the node
// restart before a Write succeeds, it may find the failed one made, but whole.
func (s *Store) Write(changes []Change) error {
	if len(changes) == 0 {
		return nil
	}
	owned := make([]Change, len(changes))
	for i, c := range changes {
		if len(c.Key)+len(c.Value) > maxChangeBytes {
			return fmt.Errorf("cannot save %.40q: it is larger than %d bytes", c.Key, maxChangeBytes)
		}
		owned[i] = Change{c.Key, bytes.Clone(c.Value)}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	next := maps.Clone(s.values)
	apply(next, owned)
	s.peakBytes = max(s.peakBytes, stateBytes(next))

	var err error
	if s.appendable && s.fileBytes < growthFactor*s.peakBytes+slackBytes {
		err = s.append(encodeBatch(owned))
	} else {
		err = s.rewrite(next)
	}
	// What a file holds after a failed sync is unknown, and syncing again can
	// report success without writing. So the next Write starts a new file.
	s.appendable = err == nil
	if err != nil {
		return fmt.Errorf("cannot save the node's state; check that its disk works and has room: %w", err)
	}
	s.values = next
	return nil
}

// ReplaceStore durably gives a folder a store that holds only values, whatever it had.
func ReplaceStore(folder FS, values map[string][]byte) error {
	return (&Store{fs: folder}).rewrite(values)
}

func (s *Store) append(batch []byte) error {
	f, err := s.fs.Open(storeName)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.WriteSyncedAt(batch, s.fileBytes); err != nil {
		_ = f.Truncate(s.fileBytes) // gives the room back; safety does not rest on it
		return err
	}
	s.fileBytes += int64(len(batch))
	s.confirm(f)
	return nil
}

// confirm moves the mark, which says how much of the file is known to be synced.
// If that fails the data are durable all the same.
func (s *Store) confirm(f File) {
	_ = WriteMark(f, binary.BigEndian.AppendUint64(nil, uint64(s.fileBytes)))
}

// rewrite atomically replaces the file by one that holds only values.
func (s *Store) rewrite(values map[string][]byte) error {
	batch := encodeBatch(Changes(values))
	f, err := s.fs.Create(newStoreName)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.WriteSyncedAt(batch, markBytes); err != nil {
		_ = s.fs.Remove(newStoreName) // gives the room back; it is never read
		return err
	}
	if err := s.fs.Rename(newStoreName, storeName); err != nil {
		return err
	}
	s.fileBytes, s.peakBytes = markBytes+int64(len(batch)), stateBytes(values)
	return s.fs.SyncDir()
}

func apply(values map[string][]byte, changes []Change) {
	for _, c := range changes {
		if c.Value == nil {
			delete(values, c.Key)
		} else {
			values[c.Key] = c.Value
		}
	}
}

func stateBytes(values map[string][]byte) (total int64) {
	for key, value := range values {
		total += int64(changeOverheadBytes + len(key) + len(value))
	}
	return total
}
