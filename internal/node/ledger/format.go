package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/node/disk"
)

// The files of a ledger. Integers are big-endian; N has 20 decimal digits.
//
//	ledger-N     a segment whose first interval is N
//	repair-N     the Nth segment of replacements for damaged records
//	format-F     empty; there may be records of format F: see disk.FormatOf
//	ledger-head  last interval (8), its link (32), CRC-32C (4); and the same again
//
// A segment is a table of slotsPerSegment entries, zero until used, and then
// the records' data. The table is the index and the records' headers in one. So
// one sync covers both, they cannot disagree, and since entries sit at fixed
// places a damaged one hides no other.
//
//	entry  first (8), last (8), confirmed (8), offset (4), length (4),
//	       previous (32), sum (32), link (32), CRC-32C (4)
const (
	segmentPrefix = "ledger-"
	repairPrefix  = "repair-"
	headName      = "ledger-head"

	slotsPerSegment = 512
	entryBytes      = 3*8 + 2*4 + 3*sha256.Size + 4
	tableBytes      = slotsPerSegment * entryBytes
	headBytes       = 8 + sha256.Size

	// A segment takes no further record once it is this large.
	segmentBytes = 64 << 20

	sumLabel = "tieline/v1/ledger-record\x00"
)

type hash = [sha256.Size]byte

// An entry describes one record.
type entry struct {
	span
	// confirmed is the last interval that was durable when this was written.
	// Nothing up to there can be a torn write.
	confirmed      uint64
	offset, length uint32
	// previous is the link of the record before; zero for the first record.
	previous hash
	// sum covers the intervals, previous and the data.
	sum hash
	// link is what the next record has as previous. It is the sum, except that
	// a replacement takes over the link of the record that it replaces.
	link hash
}

func (e *entry) sumWith(data []byte) hash {
	h := sha256.New()
	h.Write([]byte(sumLabel))
	h.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, e.first), e.last))
	h.Write(e.previous[:])
	h.Write(data)
	return hash(h.Sum(nil))
}

// follows reports whether e can come after before. A link of zeros is an open
// joint: the records on both sides were lost together, and the link with them.
func (e *entry) follows(before *entry) bool {
	return e.previous == before.link || e.previous == hash{} || before.link == hash{}
}

func (e *entry) end() int64 { return int64(e.offset) + int64(e.length) }

func (e *entry) encode() []byte {
	b := make([]byte, 0, entryBytes)
	b = binary.BigEndian.AppendUint64(b, e.first)
	b = binary.BigEndian.AppendUint64(b, e.last)
	b = binary.BigEndian.AppendUint64(b, e.confirmed)
	b = binary.BigEndian.AppendUint32(b, e.offset)
	b = binary.BigEndian.AppendUint32(b, e.length)
	b = append(b, e.previous[:]...)
	b = append(b, e.sum[:]...)
	b = append(b, e.link[:]...)
	return disk.AppendChecksum(b)
}

// decodeEntry returns false for an unused slot and for a damaged one.
func decodeEntry(b []byte) (entry, bool) {
	if len(b) != entryBytes || binary.BigEndian.Uint64(b) == 0 || !disk.ChecksumHolds(b) {
		return entry{}, false
	}
	e := entry{
		span:      span{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])},
		confirmed: binary.BigEndian.Uint64(b[16:]),
		offset:    binary.BigEndian.Uint32(b[24:]),
		length:    binary.BigEndian.Uint32(b[28:]),
		previous:  hash(b[32:]),
		sum:       hash(b[64:]),
		link:      hash(b[96:]),
	}
	return e, checkRecord(Record{First: e.first, Last: e.last}) == nil && e.confirmed < e.first &&
		e.offset >= tableBytes && e.offset < segmentBytes && e.length <= maxRecordBytes
}

// A head is the end of the chain. A copy is kept apart from the segments and
// written only after they are synced. It tells damage to the newest records,
// or the loss of their whole segment, from an append that never finished.
// Append does not sync it: losing it loses no record.
type head struct {
	last uint64
	link hash
}

func (h head) encode() []byte {
	return append(binary.BigEndian.AppendUint64(nil, h.last), h.link[:]...)
}

func decodeHead(b [headBytes]byte) head { return head{binary.BigEndian.Uint64(b[:]), hash(b[8:])} }

func fileName(prefix string, number uint64) string { return fmt.Sprintf("%s%020d", prefix, number) }

// numbered picks out the numbers of the names that fileName made with prefix.
func numbered(names []string, prefix string) []uint64 {
	var numbers []uint64
	for _, name := range names {
		n, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64)
		if err == nil && n > 0 && name == fileName(prefix, n) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}
