package disk

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

const checksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// AppendChecksum appends the CRC-32C of b to b.
func AppendChecksum(b []byte) []byte {
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// ChecksumHolds reports whether b is something that AppendChecksum returned.
func ChecksumHolds(b []byte) bool {
	n := len(b) - checksumBytes
	return n >= 0 && crc32.Checksum(b[:n], castagnoli) == binary.BigEndian.Uint32(b[n:])
}

// WriteMark writes a few bytes at the start of a file, twice, each copy with its
// checksum. One flipped bit or one torn write leaves a copy, new or old.
func WriteMark(f File, mark []byte) error {
	_, err := f.WriteAt(bytes.Repeat(AppendChecksum(bytes.Clone(mark)), 2), 0)
	return err
}

// ReadMark returns an intact copy of what WriteMark wrote, or else zeros.
func ReadMark(f File, sizeBytes int) []byte {
	b := make([]byte, sizeBytes+checksumBytes)
	for _, offset := range []int{0, len(b)} {
		if n, _ := f.ReadAt(b, int64(offset)); n == len(b) && ChecksumHolds(b) {
			return b[:sizeBytes]
		}
	}
	return make([]byte, sizeBytes)
}
