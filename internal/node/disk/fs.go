// Package disk is all that a node asks of its disk: one flat folder of files,
// and a small durable key-value store in it. Of the protocol it knows only which formats there are.
package disk

import (
	"cmp"
	"io"
)

// FS is one flat folder. It is safe for concurrent use.
//
// Create, Rename and Remove are durable only once SyncDir has returned; until
// then a power loss may undo any of them. A missing file gives an error that
// wraps fs.ErrNotExist.
type FS interface {
	// Create makes an empty file, or empties the one that has the name.
	Create(name string) (File, error)
	// Open opens a file that exists.
	Open(name string) (File, error)
	// Rename atomically replaces the file called to, if there is one.
	Rename(from, to string) error
	Remove(name string) error
	// List returns the names of all files, sorted.
	List() ([]string, error)
	SyncDir() error
}

// File is an open file.
//
// WriteAt and Truncate are durable only once Sync has returned nil; until then
// a power loss may keep, drop or tear each of them, in any combination. It
// does not harm bytes that they did not touch.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(sizeBytes int64) error
	Sync() error
	// WriteSyncedAt is WriteAndSync, but need make only this write durable.
	WriteSyncedAt(b []byte, offset int64) error
}

// WriteAndSync calls WriteAt and then Sync.
func WriteAndSync(f File, b []byte, offset int64) error {
	if _, err := f.WriteAt(b, offset); err != nil {
		return err
	}
	return f.Sync()
}

// Replace gives a file other bytes, durably. A power loss leaves the old ones or the new.
func Replace(folder FS, name string, b []byte) error {
	draft := name + ".new"
	file, err := folder.Create(draft)
	if err != nil {
		return err
	}
	if err := cmp.Or(WriteAndSync(file, b, 0), file.Close()); err != nil {
		return err
	}
	return cmp.Or(folder.Rename(draft, name), folder.SyncDir())
}

// ReadUnchecked returns as much of a file as can be read, for a caller that has a checksum of it.
func ReadUnchecked(folder FS, name string) []byte {
	file, err := folder.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	size, _ := file.Size()
	stored, _ := io.ReadAll(io.NewSectionReader(file, 0, size))
	return stored
}

// WriteUnsynced makes a file that a power loss may spoil.
func WriteUnsynced(folder FS, name string, b []byte) error {
	file, err := folder.Create(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(b, 0)
	return cmp.Or(err, file.Close())
}

// SizeOf is 0 for a file that cannot be read.
func SizeOf(folder FS, name string) int64 {
	file, err := folder.Open(name)
	if err != nil {
		return 0
	}
	defer file.Close()
	size, _ := file.Size()
	return size
}
