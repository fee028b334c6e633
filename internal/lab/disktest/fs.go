// Package disktest is a disk in memory that fails as real ones do, for tests
// and the simulator. The same calls and the same seed give the same bytes.
package disktest

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"tieline.dev/tieline/internal/node/disk"
)

// The errors that faults cause.
var (
	ErrFull   = fmt.Errorf("no space left on the simulated disk: %w", syscall.ENOSPC)
	ErrFailed = errors.New("the simulated disk failed")
)

// FS implements disk.FS.
type FS struct {
	mu            sync.Mutex
	files         map[string]*inode // the folder as programs see it
	synced        map[string]*inode // the folder as of the last SyncDir
	moves         []move            // what lies between the two
	capacityBytes int64
	changesLeft   int // before the disk fails; negative for never
	syncs         int
	boot          int // files opened before a power loss are dead after it
}

// A move is a create (no from), a remove (no to) or a rename.
type move struct {
	from, to string
	node     *inode
}

func (m move) applyTo(files map[string]*inode) {
	if files[m.from] == m.node {
		delete(files, m.from)
	}
	if m.to != "" {
		files[m.to] = m.node
	}
}

// New returns an empty disk without a size limit.
func New() *FS {
	return &FS{files: map[string]*inode{}, synced: map[string]*inode{}, capacityBytes: math.MaxInt64, changesLeft: -1}
}

// PowerLoss keeps, drops or tears each unsynced write, and keeps or undoes each
// unsynced create, rename and remove. It also ends a FailAfter.
func (d *FS) PowerLoss(rng *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, m := range d.moves {
		if rng.IntN(2) == 0 {
			m.applyTo(d.synced)
		}
	}
	// Half of a chain of renames can leave one file under two names, so each
	// name gets a copy of its own.
	d.files = map[string]*inode{}
	for _, name := range slices.Sorted(maps.Keys(d.synced)) {
		d.files[name] = d.synced[name].afterPowerLoss(rng)
	}
	d.synced, d.moves, d.changesLeft = maps.Clone(d.files), nil, -1
	d.boot++
}

// Clone returns a separate, healthy disk with a synced copy of every file: put
// it back later, and the node has an old disk.
func (d *FS) Clone() *FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	clone := New()
	for name, node := range d.files {
		clone.files[name] = &inode{data: slices.Clone(node.data)}
	}
	clone.synced = maps.Clone(clone.files)
	return clone
}

// Durable returns a separate disk with only what is sure to survive a power loss.
func (d *FS) Durable() *FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	clone := New()
	for name, node := range d.synced {
		clone.files[name] = &inode{data: node.synced()}
	}
	clone.synced = maps.Clone(clone.files)
	return clone
}

// FlipBit flips one bit and returns its file's name, or "" if the disk is
// empty. It prefers bytes that are not zero, since room that a file has only
// set aside would otherwise take most of the hits.
func (d *FS) FlipBit(rng *rand.Rand) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(d.files)), func(name string) bool {
		return len(d.files[name].data) == 0
	})
	if len(names) == 0 {
		return ""
	}
	name := names[rng.IntN(len(names))]
	data := d.files[name].data
	at := rng.IntN(len(data))
	for tries := 0; data[at] == 0 && tries < 1000; tries++ {
		at = rng.IntN(len(data))
	}
	data[at] ^= 1 << rng.IntN(8)
	return name
}

// SetCapacity limits the total size of the files; a negative number lifts the
// limit. A write that does not fit is made in part and fails with ErrFull.
func (d *FS) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytes < 0 {
		bytes = math.MaxInt64
	}
	d.capacityBytes = bytes
}

// FailAfter lets n more changes or syncs succeed; all later ones fail with
// ErrFailed. A negative n heals the disk. Followed by PowerLoss, it cuts the
// power at an exact point inside a call.
func (d *FS) FailAfter(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changesLeft = n
}

// UsedBytes returns the total size of the files.
func (d *FS) UsedBytes() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.usedBytes()
}

// Syncs counts the syncs so far, of files and of the folder.
func (d *FS) Syncs() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.syncs
}

func (d *FS) usedBytes() (total int64) {
	for _, node := range d.files {
		total += int64(len(node.data))
	}
	return total
}

// change runs do under the lock, unless the disk has failed.
func (d *FS) change(do func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.changesLeft == 0 {
		return ErrFailed
	}
	if d.changesLeft > 0 {
		d.changesLeft--
	}
	return do()
}

func (d *FS) record(m move) {
	m.applyTo(d.files)
	d.moves = append(d.moves, m)
}

// Create implements disk.FS.
func (d *FS) Create(name string) (f disk.File, err error) {
	err = d.change(func() error {
		if node := d.files[name]; node != nil {
			node.edit(edit{truncate: true})
		} else {
			d.record(move{to: name, node: &inode{}})
		}
		f = &file{d, d.files[name], d.boot}
		return nil
	})
	return f, err
}

// Open implements disk.FS.
func (d *FS) Open(name string) (disk.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &file{d, d.files[name], d.boot}, nil
}

// Rename implements disk.FS.
func (d *FS) Rename(from, to string) error {
	return d.change(func() error {
		if d.files[from] == nil {
			return &fs.PathError{Op: "move", Path: from, Err: fs.ErrNotExist}
		}
		d.record(move{from, to, d.files[from]})
		return nil
	})
}

// Remove implements disk.FS.
func (d *FS) Remove(name string) error { return d.Rename(name, "") }

// List implements disk.FS.
func (d *FS) List() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.files)), nil
}

// SyncDir implements disk.FS.
func (d *FS) SyncDir() error {
	return d.change(func() error {
		d.synced, d.moves = maps.Clone(d.files), nil
		d.syncs++
		return nil
	})
}
