package disk

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// WriteSyncedAt implements File. It leaves the file's other dirty pages to the kernel's own time.
func (f osFile) WriteSyncedAt(b []byte, offset int64) error {
	n, err := unix.Pwritev2(int(f.Fd()), [][]byte{b}, offset, unix.RWF_DSYNC)
	switch {
	case err == nil && n == len(b):
		return nil
	case err == nil, err == unix.EINTR, errors.Is(err, errors.ErrUnsupported):
		return WriteAndSync(f, b, offset)
	}
	return &fs.PathError{Op: "write", Path: f.Name(), Err: err}
}
