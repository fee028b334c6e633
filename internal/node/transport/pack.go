package transport

import (
	"encoding/binary"
	"math/bits"
)

// Most of a report repeats one before it. So a chunk may travel packed: as
// pieces that each give some new bytes, and then copy some from the frame's history. A piece is
//
//	the count of new bytes (varint), those bytes, and unless the chunk is then complete,
//	twice the count to copy, plus 1 if a distance follows (varint), how far back the copy begins (varint)
//
// A piece without a distance has that of the frame's last piece. This is LZ77, a chunk at a time:
// see journal/decisions/packing.md.

const (
	// Each copy pays for its piece, so no packed chunk is longer than maxPackedBytes.
	leastCopy, leastRepeat = 8, 4
	maxPackedBytes         = maxLabelBytes + chunkBytes + 2
	notedEvery             = 5 // bytes of the earlier frames
	maxPlaceBits           = 19
)

// A packer is the sending end of one lane.
type packer struct {
	*history
	places []uint32 // by the hash of leastCopy bytes, where in the history they last began
	shift  int      // takes a hash to its place
}

// begin is for a history whose newest frame, of some length, has just been begun.
func (p *packer) begin(h *history, length int) {
	placeBits := min(bits.Len(uint((len(h.bytes)+length)/notedEvery)), maxPlaceBits)
	p.history, p.places, p.shift = h, append(p.places[:0], make([]uint32, 1<<placeBits)...), 64-placeBits
	for at := 0; at+8 <= len(h.bytes); at += notedEvery {
		p.note(wordAt(h.bytes, at), at)
	}
}

// pack appends a chunk's pieces to dst.
func (p *packer) pack(dst, chunk []byte) []byte {
	done := len(p.bytes)
	p.bytes = append(p.bytes, chunk...)
	all := p.bytes
	for at := done; at+8 <= len(all); {
		word := wordAt(all, at)
		distance, length := p.note(word, at), 0
		if distance > 0 && word == wordAt(all, at-distance) {
			length = alike(all, at, distance)
		}
		if last := p.distance; last > 0 && (word^wordAt(all, at-last))<<(64-8*leastRepeat) == 0 {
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
		dst = appendCopy(appendNew(dst, all[done:from]), at+length-from, distance, p.distance)
		at, done, p.distance = at+length, at+length, distance
	}
	return appendNew(dst, all[done:])
}

// note remembers where a word begins, and returns how far back it may have begun before.
func (p *packer) note(word uint64, at int) (distance int) {
	const scatter = 0x9e3779b97f4a7c15
	place := &p.places[word*scatter>>p.shift]
	distance, *place = at-int(*place), uint32(at)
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
	all, end, distance := h.bytes, len(h.bytes)+len(chunk), h.distance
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
	copy(chunk, all[len(h.bytes):])
	h.bytes, h.distance = all, distance
	return len(pieces) == 0
}
