package transport

import (
	"encoding/binary"
	"math/bits"
)

// Most of a report repeats the one before it. So a chunk may travel packed: as
// pieces that each give some new bytes, and then copy some that the link has carried lately. A piece is
//
//	the count of new bytes (varint), those bytes, and unless the chunk is then complete,
//	twice the count to copy, plus 1 if a distance follows (varint), how far back the copy begins (varint)
//
// A piece without a distance has that of the one before. This is LZ77 with a state small enough for thousands of links:
// see journal/decisions/packing.md.

const (
	historyBytes = 32 << 10
	// Each copy pays for its piece, so no packed chunk is longer than maxPackedBytes.
	leastCopy, leastRepeat = 7, 4
	maxPackedBytes         = chunkBytes + 2
	placeBits              = 13
	notedEvery             = 5 // bytes of a copy, whose source will leave the history before it does
)

// A history is the end of all that one direction of a link has packed. Both ends hold the same.
type history []byte

// makeRoom lets a chunk be appended in place.
func (h *history) makeRoom() {
	const mostBytes = historyBytes + 2*chunkBytes
	switch {
	case *h == nil:
		*h = make([]byte, 0, mostBytes)
	case len(*h)+chunkBytes > mostBytes:
		*h = append((*h)[:0], (*h)[len(*h)-historyBytes:]...)
	}
}

// A packer is the sending end.
type packer struct {
	history history
	count   uint16                 // the low bits of how many bytes it has packed
	places  [1 << placeBits]uint16 // by the hash of leastCopy bytes, the count at which they last began
}

// pack appends a chunk's pieces to dst.
func (p *packer) pack(dst, chunk []byte) []byte {
	p.history.makeRoom()
	done := len(p.history)
	all, base := append(p.history, chunk...), p.count-uint16(done)
	p.history, p.count = all, p.count+uint16(len(chunk))
	last := 0
	for at := done; at+8 <= len(all); {
		word := wordAt(all, at)
		distance := p.note(word, base+uint16(at))
		length := 0
		if distance > 0 && distance <= at && (word^wordAt(all, at-distance))<<(64-8*leastCopy) == 0 {
			length = alike(all, at, distance)
		}
		if last > 0 && (word^wordAt(all, at-last))<<(64-8*leastRepeat) == 0 {
			if repeated := alike(all, at, last); repeated+leastCopy-leastRepeat >= length {
				length, distance = repeated, last
			}
		}
		if length == 0 {
			at++
			continue
		}
		from := at
		for from > done && from > distance && all[from-1] == all[from-1-distance] {
			from--
		}
		dst = appendCopy(appendNew(dst, all[done:from]), at+length-from, distance, last)
		done, last = at+length, distance
		for at += notedEvery; at+8 <= done; at += notedEvery {
			p.note(wordAt(all, at), base+uint16(at))
		}
		at = done
	}
	return appendNew(dst, all[done:])
}

// note remembers where a word begins, and returns how far back it may have begun before.
func (p *packer) note(word uint64, count uint16) (distance int) {
	const scatter = 0x9e3779b97f4a7c15
	place := &p.places[(word<<(64-8*leastCopy))*scatter>>(64-placeBits)]
	distance, *place = int(count-*place), count
	return distance
}

func wordAt(all []byte, at int) uint64 { return binary.LittleEndian.Uint64(all[at : at+8]) }

// alike counts the bytes from some place on that repeat those a distance before.
func alike(all []byte, at, distance int) int {
	end := at
	for ; end+8 <= len(all); end += 8 {
		if differ := wordAt(all, end) ^ wordAt(all, end-distance); differ != 0 {
			return end - at + bits.TrailingZeros64(differ)/8
		}
	}
	return end - at
}

func appendNew(dst, bytes []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(bytes))), bytes...)
}

func appendCopy(dst []byte, length, distance, last int) []byte {
	if distance == last {
		return binary.AppendUvarint(dst, uint64(2*length))
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(2*length+1)), uint64(distance))
}

// unpack reports whether some pieces make exactly a chunk, which it fills.
func (h *history) unpack(chunk, pieces []byte) bool {
	h.makeRoom()
	all, end, distance := *h, len(*h)+len(chunk), 0
	number := func(most int) (int, bool) {
		n, size := binary.Uvarint(pieces)
		pieces = pieces[max(size, 0):]
		return int(n), size > 0 && n <= uint64(most)
	}
	for {
		count, ok := number(end - len(all))
		if !ok || count > len(pieces) {
			return false
		}
		all, pieces = append(all, pieces[:count]...), pieces[count:]
		if len(all) == end {
			break
		}
		code, ok := number(2*(end-len(all)) + 1)
		if ok && code%2 == 1 {
			distance, ok = number(len(all))
		}
		if !ok || distance == 0 {
			return false
		}
		for from, until := len(all)-distance, len(all)+code/2; len(all) < until; { // a copy may overlap itself
			all = append(all, all[from:min(len(all), from+until-len(all))]...)
		}
	}
	copy(chunk, all[len(*h):])
	*h = all
	return len(pieces) == 0
}
