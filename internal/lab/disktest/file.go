package disktest

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
)

// A kernel writes old data back by itself, and so does this disk: only a
// file's newest edits are at risk.
const maxUnsyncedEdits = 256

// An inode is a file's content, and the edits that a power loss may take back.
type inode struct {
	data     []byte
	unsynced []edit
}

// An edit writes data at offset, or truncates the file to offset.
type edit struct {
	offset   int
	data     []byte
	truncate bool

	oldSize int
	oldData []byte // what it destroyed, from offset on
}

func (n *inode) edit(e edit) {
	e.oldSize = len(n.data)
	if e.offset < e.oldSize {
		lost := n.data[e.offset:]
		if !e.truncate {
			lost = lost[:min(len(lost), len(e.data))]
		}
		e.oldData = slices.Clone(lost)
	}
	n.data = e.applyTo(n.data)
	n.unsynced = append(n.unsynced, e)
	if len(n.unsynced) > maxUnsyncedEdits {
		n.unsynced = n.unsynced[1:]
	}
}

func (e edit) applyTo(data []byte) []byte {
	if e.truncate {
		return resize(data, e.offset)
	}
	data = resize(data, max(len(data), e.offset+len(e.data)))
	copy(data[e.offset:], e.data)
	return data
}

func resize(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

// synced is the content with every unsynced edit undone.
func (n *inode) synced() []byte {
	data := slices.Clone(n.data)
	for _, e := range slices.Backward(n.unsynced) {
		data = resize(data, e.oldSize)
		copy(data[min(e.offset, e.oldSize):], e.oldData)
	}
	return data
}

// afterPowerLoss undoes every unsynced edit, and then redoes some of each.
func (n *inode) afterPowerLoss(rng *rand.Rand) *inode {
	data := n.synced()
	for _, e := range n.unsynced {
		cut := rng.IntN(len(e.data) + 1)
		switch rng.IntN(6) {
		case 0, 1: // dropped
			continue
		case 2: // only its start reached the disk
			e.data = e.data[:cut]
		case 3: // only its end did
			e.offset, e.data = e.offset+cut, e.data[cut:]
		}
		data = e.applyTo(data)
	}
	return &inode{data: data}
}

// file implements disk.File.
type file struct {
	disk *FS
	node *inode
	boot int // negative once closed
}

func (f *file) change(do func() error) error {
	return f.disk.change(func() error {
		if f.boot != f.disk.boot {
			return fs.ErrClosed
		}
		return do()
	})
}

func (f *file) ReadAt(b []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.boot != f.disk.boot {
		return 0, fs.ErrClosed
	}
	n := copy(b, f.node.data[min(offset, int64(len(f.node.data))):])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.change(func() error {
		freeBytes := max(0, f.disk.capacityBytes-f.disk.usedBytes())
		n = int(max(0, min(int64(len(b)), int64(len(f.node.data))+freeBytes-offset)))
		if n > 0 {
			f.node.edit(edit{offset: int(offset), data: slices.Clone(b[:n])})
		}
		if n < len(b) {
			return ErrFull
		}
		return nil
	})
	return n, err
}

func (f *file) Truncate(sizeBytes int64) error {
	return f.change(func() error {
		f.node.edit(edit{offset: int(sizeBytes), truncate: true})
		return nil
	})
}

func (f *file) Sync() error {
	return f.change(func() error {
		f.node.unsynced = nil
		f.disk.syncs++
		return nil
	})
}

// WriteSyncedAt leaves at risk the newest edits that only overwrote bytes before offset.
func (f *file) WriteSyncedAt(b []byte, offset int64) error {
	if _, err := f.WriteAt(b, offset); err != nil || len(b) == 0 {
		return err
	}
	return f.change(func() error {
		earlier := f.node.unsynced[:len(f.node.unsynced)-1]
		from := len(earlier)
		for ; from > 0 && earlier[from-1].overwritesBefore(int(offset)); from-- {
			earlier[from-1].oldSize = len(f.node.data)
		}
		f.node.unsynced = earlier[from:]
		f.disk.syncs++
		return nil
	})
}

func (e edit) overwritesBefore(offset int) bool {
	return !e.truncate && e.offset+len(e.data) <= min(offset, e.oldSize)
}

func (f *file) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return int64(len(f.node.data)), nil
}

func (f *file) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.boot = -1
	return nil
}
