package disk

import (
	"bytes"
	"encoding/binary"
	"io"
)

// The store is one file: a mark, then one batch for each Write. The first
// batch holds the whole state as of the last rewrite. Integers are big-endian.
//
//	mark    confirmed file size (8), CRC-32C (4); and the same again
//	batch   length of the changes (8), the changes, CRC-32C of both (4)
//	change  key length (4), key, value length + 1 or 0 to delete (4), value
//
// The mark tells a torn write from damage, which look alike. It is moved only
// after a batch has been synced, so a bad batch below the mark was once good.
// The mark needs no sync of its own: losing it loses no data.
const (
	markBytes           = 2 * (8 + checksumBytes)
	batchLengthBytes    = 8
	changeOverheadBytes = 4 + 4
)

func encodeBatch(changes []Change) []byte {
	length := 0
	for _, c := range changes {
		length += changeOverheadBytes + len(c.Key) + len(c.Value)
	}
	b := make([]byte, 0, batchLengthBytes+length+checksumBytes)
	b = binary.BigEndian.AppendUint64(b, uint64(length))
	for _, c := range changes {
		b = binary.BigEndian.AppendUint32(b, uint32(len(c.Key)))
		b = append(b, c.Key...)
		if c.Value == nil {
			b = binary.BigEndian.AppendUint32(b, 0)
			continue
		}
		b = binary.BigEndian.AppendUint32(b, uint32(len(c.Value))+1)
		b = append(b, c.Value...)
	}
	return AppendChecksum(b)
}

// readBatch returns the batch at offset and where it ends, or false if there
// is no intact one. An unreadable sector is damage like any other.
func readBatch(f io.ReaderAt, offset, sizeBytes int64) (changes []Change, end int64, ok bool) {
	var prefix [batchLengthBytes]byte
	room := sizeBytes - offset - batchLengthBytes - checksumBytes
	if _, err := f.ReadAt(prefix[:], offset); err != nil || room < 0 {
		return nil, 0, false
	}
	length := binary.BigEndian.Uint64(prefix[:])
	if length > uint64(room) {
		return nil, 0, false
	}
	batch := make([]byte, batchLengthBytes+length+checksumBytes)
	if _, err := f.ReadAt(batch, offset); err != nil || !ChecksumHolds(batch) {
		return nil, 0, false
	}
	changes, ok = decodeChanges(batch[batchLengthBytes:][:length])
	return changes, offset + int64(len(batch)), ok
}

func decodeChanges(b []byte) ([]Change, bool) {
	var changes []Change
	for len(b) > 0 {
		if len(b) < changeOverheadBytes {
			return nil, false
		}
		keyBytes := uint64(binary.BigEndian.Uint32(b))
		if keyBytes > uint64(len(b)-changeOverheadBytes) {
			return nil, false
		}
		change := Change{Key: string(b[4:][:keyBytes])}
		valueBytesPlusOne := uint64(binary.BigEndian.Uint32(b[4+keyBytes:]))
		b = b[changeOverheadBytes+keyBytes:]
		if valueBytesPlusOne > uint64(len(b))+1 {
			return nil, false
		}
		if valueBytesPlusOne > 0 {
			change.Value, b = bytes.Clone(b[:valueBytesPlusOne-1]), b[valueBytesPlusOne-1:]
		}
		changes = append(changes, change)
	}
	return changes, true
}
