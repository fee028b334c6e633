package transport

import (
	"encoding/binary"
	"slices"

	"tieline.dev/tieline/internal/node/outbox"
)

// Both ends of a link remember the last packed frame of each series: see outbox.Series. They change what they hold in
// step, as each frame begins, and it ends with the link. So a receiver never lacks what a sender has left out.

// A label goes ahead of a packed frame's first pieces: the series' author (varint), and twice its kind, plus 1 if afresh (1 byte).
type label struct {
	outbox.Series
	afresh bool // the histories of the frame's lane are let go first, to make room
}

const maxLabelBytes = binary.MaxVarintLen64 + 1

func (l label) append(dst []byte) []byte {
	last := 2 * l.Kind
	if l.afresh {
		last++
	}
	return append(binary.AppendUvarint(dst, l.Author), last)
}

func cutLabel(pieces []byte) (l label, rest []byte, ok bool) {
	author, size := binary.Uvarint(pieces)
	if size <= 0 || size == len(pieces) || pieces[size] >= 2*outbox.Kinds {
		return label{}, nil, false
	}
	return label{outbox.Series{Author: author, Kind: pieces[size] / 2}, pieces[size]%2 == 1}, pieces[size+1:], true
}

// A history is the frames of one author that a packed frame may copy from, end to end. The last is that frame itself.
type history struct {
	bytes    []byte
	frames   []remembered // oldest first
	distance int          // of the last copy in the last frame, or 0
}

type remembered struct {
	kind   uint8
	length int // as announced
}

// historyOverheadBytes is what a history costs, even if its frames are empty.
const historyOverheadBytes = 512

// length is how many bytes the history has once its last frame is whole.
func (h *history) length() (bytes int) {
	for _, f := range h.frames {
		bytes += f.length
	}
	return bytes
}

// settle drops the last frame if it was broken off, and otherwise the one whose place it takes. It returns how long that was.
func (h *history) settle() (dropped int) {
	if len(h.frames) == 0 {
		return 0
	}
	last, start := len(h.frames)-1, 0
	whole := len(h.bytes) == h.length()
	for i, f := range h.frames {
		if whole && i < last && f.kind == h.frames[last].kind || !whole && i == last {
			h.bytes = slices.Delete(h.bytes, start, min(start+f.length, len(h.bytes)))
			h.frames = slices.Delete(h.frames, i, i+1)
			return f.length
		}
		start += f.length
	}
	return 0
}

// extend begins a frame. It leaves the history no more than twice the memory that it will need, and
// takes none for the frame until that comes. So announcing a large one costs this end nothing.
func (h *history) extend(kind uint8, length int) {
	h.frames, h.distance = append(h.frames, remembered{kind, length}), 0
	if cap(h.bytes) > 2*(len(h.bytes)+length) {
		h.bytes = slices.Clone(h.bytes)
	}
}

// A memory is the histories of one direction of a link. Lanes have their own, since their chunks mingle.
type memory struct {
	lanes [outbox.Lanes]struct {
		byAuthor map[uint64]*history
		bytes    int
	}
}

func (m *memory) bytes() (total int) {
	for _, lane := range m.lanes {
		total += lane.bytes
	}
	return total
}

// label returns that with which a frame may be packed within so many bytes, if there is one.
func (m *memory) label(lane outbox.Lane, s outbox.Series, length, most int) (l label, ok bool) {
	needed := m.bytes() + historyOverheadBytes + length
	return label{s, needed > most}, needed-m.lanes[lane].bytes <= most
}

// begin returns the history of a new frame, or nil if the frame would take the memory over so many bytes.
func (m *memory) begin(lane outbox.Lane, l label, length, most int) *history {
	own := &m.lanes[lane]
	if l.afresh || own.byAuthor == nil {
		own.byAuthor, own.bytes = map[uint64]*history{}, 0
	}
	if m.bytes()+historyOverheadBytes+length > most {
		return nil
	}
	h := own.byAuthor[l.Author]
	if h == nil {
		h = new(history)
		own.byAuthor[l.Author], own.bytes = h, own.bytes+historyOverheadBytes
	}
	own.bytes += length - h.settle()
	h.extend(l.Kind, length)
	return h
}
