//go:build !linux

package disk

// WriteSyncedAt implements File.
func (f osFile) WriteSyncedAt(b []byte, offset int64) error { return WriteAndSync(f, b, offset) }
