package contingency

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/wire"
)

// An auditor reads the briefs of many regions of one dispatch, and those of regions that lie close together show much the same outages
// and named contingencies. So it says what it has of each list, and is sent only the rest. Nor is it sent again what all briefs have alike.
// Lists are numbered: first each region's outages, by its index, and then a docket's.

// A Stock is what a reader has been shown of one dispatch's lists. All of it is what the dispatch commits to, whoever sent it.
// So no sender can spoil another's brief by way of the stock.
type Stock struct {
	own     *Brief
	outages map[int][]Outage      // the longest start of each list, by index
	paths   map[int][]merkle.Hash // of those
	named   map[int][]Entry       // by Start.List
}

// A Length says how many entries of a list a reader has, and which of those only folded.
type Length struct {
	List, Entries int
	Folded        Bitmap
}

// MaxFoldedBytes bounds a Length's bitmap, since a replica may have to keep a request. Entries beyond that are sent again.
const MaxFoldedBytes = 512

// An Omission says how to make up the first entries of a list that a brief shows. Those that are not sent come from the stock.
type Omission struct {
	Entries      int
	Sent, Folded Bitmap
}

// A listed value is an entry of either kind of list.
type listed[T any] interface {
	isFolded() bool
	folded() T
}

func (o Outage) isFolded() bool { return o.Folded }

func (o Outage) folded() Outage {
	if o.Folded {
		return o
	}
	return Outage{Grade: o.Grade, Sides: o.Sides, Folded: true, Digest: o.digest(o.begin())}
}

func (e Entry) isFolded() bool { return len(e.Parts) == 0 }

func (e Entry) folded() Entry {
	if e.isFolded() {
		return e
	}
	return Entry{Number: e.Number, Grade: e.Grade, Sides: e.Sides, Digest: digestOf(digestsOf(e.Parts))}
}

// marked is BitmapOf without its empty end.
func marked(count int, is func(i int) bool) Bitmap {
	return bytes.TrimRight(BitmapOf(count, is), "\x00")
}

// lengthsOf takes some lists, whose numbers count from first.
func lengthsOf[T listed[T]](lists map[int][]T, first int) (lengths []Length) {
	for _, list := range slices.Sorted(maps.Keys(lists)) {
		held := lists[list]
		if most := 8 * MaxFoldedBytes; len(held) > most && slices.ContainsFunc(held[most:], T.isFolded) {
			held = held[:most]
		}
		if len(held) > 0 {
			lengths = append(lengths, Length{first + list, len(held), marked(len(held), func(i int) bool { return held[i].isFolded() })})
		}
	}
	return lengths
}

// omit returns those of a start's entries that a reader lacks.
func omit[T listed[T]](entries []T, held Length) (sent []T, o Omission) {
	o.Entries = min(held.Entries, len(entries))
	o.Folded = marked(o.Entries, func(i int) bool { return entries[i].isFolded() })
	o.Sent = marked(o.Entries, func(i int) bool { return held.Folded.Has(i) && !entries[i].isFolded() })
	for i := range entries {
		if i >= o.Entries || o.Sent.Has(i) {
			sent = append(sent, entries[i])
		}
	}
	return sent, o
}

// putBack undoes omit. It reports false if too few entries are held, or sent.
func putBack[T listed[T]](sent, held []T, o Omission) (entries []T, ok bool) {
	if o.Entries > len(held) {
		return nil, false
	}
	for i, entry := range held[:o.Entries] {
		if o.Sent.Has(i) {
			if len(sent) == 0 {
				return nil, false
			}
			entry, sent = sent[0], sent[1:]
		} else if o.Folded.Has(i) {
			entry = entry.folded()
		}
		entries = append(entries, entry)
	}
	return append(entries, sent...), true
}

// merged has the most that two starts of one list show. It modifies neither.
func merged[T listed[T]](a, b []T) []T {
	if len(a) < len(b) {
		a, b = b, a
	}
	a = slices.Clone(a)
	for i := range b {
		if a[i].isFolded() {
			a[i] = b[i]
		}
	}
	return a
}

// NewStock begins with the reader's own brief, which must have been opened.
func NewStock(own *Brief) *Stock {
	s := &Stock{own, map[int][]Outage{}, map[int][]merkle.Hash{}, map[int][]Entry{}}
	for _, e := range own.Excerpts {
		s.outages[e.Index], s.paths[e.Index] = e.Outages, e.Path
	}
	for i := 0; own.Docket != nil && i < len(own.Docket.Starts); i++ {
		s.named[own.Docket.Starts[i].List] = own.Docket.Starts[i].Entries
	}
	return s
}

// Lengths are ascending by list. s may be nil.
func (s *Stock) Lengths() []Length {
	if s == nil {
		return nil
	}
	return append(lengthsOf(s.outages, 0), lengthsOf(s.named, len(s.own.Tops))...)
}

// Beyond returns a replica's brief as it is sent to an auditor who knows some lines and parts, and has a stock of some lengths.
// It also says what is left out of each excerpt, and then of each of the docket's starts. An excerpt's path ends where it meets one that the auditor has.
func (b Brief) Beyond(known []Known, stocked []Length) (short *Brief, leftOut []Omission) {
	b.abridged = nil
	b.Abridge(known)
	short = new(*b.AsSent())
	short.Tops, short.Excerpts = nil, slices.Clone(short.Excerpts)
	find := func(list int) (held Length, at int) {
		at, has := slices.BinarySearchFunc(stocked, list, func(l Length, list int) int { return l.List - list })
		if has {
			held = stocked[at]
		}
		return held, at
	}
	before := -1
	leftOut = make([]Omission, len(short.Excerpts))
	for i := range short.Excerpts {
		e := &short.Excerpts[i]
		held, at := find(e.Index)
		e.Outages, leftOut[i] = omit(e.Outages, held)
		for _, near := range append(slices.Clone(stocked[max(at-1, 0):min(at+1, len(stocked))]), Length{List: before}) {
			if near.List >= 0 && near.List < len(b.Tops) {
				e.Path = e.Path[:min(len(e.Path), merkle.Apart(e.Index, near.List, len(b.Tops)))]
			}
		}
		before = e.Index
	}
	if short.Docket == nil {
		return short, leftOut
	}
	d := *short.Docket
	d.Busy, d.Census, d.Tops, d.Starts = nil, Census{}, nil, slices.Clone(d.Starts)
	for i := range d.Starts {
		start := &d.Starts[i]
		held, _ := find(len(b.Tops) + start.List)
		leftOut = append(leftOut, Omission{})
		start.Entries, leftOut[len(leftOut)-1] = omit(start.Entries, held)
	}
	short.Docket = &d
	return short, leftOut
}

var errUnstocked = errors.New("the outages shown are not those of the dispatch")

// Complete undoes Beyond, for a brief that a memory has restored. It keeps the starts of lists that the dispatch commits to,
// and fails at any other. The rest of the brief has yet to be opened.
func (s *Stock) Complete(short *Brief, leftOut []Omission) (*Brief, error) {
	if short == nil {
		return nil, errUnstocked
	}
	next := func() (o Omission) {
		if len(leftOut) > 0 {
			o, leftOut = leftOut[0], leftOut[1:]
		}
		return o
	}
	b := *short
	b.Tops, b.Excerpts = s.own.Tops, slices.Clone(b.Excerpts)
	for i := range b.Excerpts {
		if i > 0 && b.Excerpts[i].Index <= b.Excerpts[i-1].Index { // or a few bytes could stand for a vast brief
			return nil, errUnstocked
		}
		if !s.complete(&b.Excerpts[i], next()) {
			return nil, errUnstocked
		}
	}
	if b.Docket == nil || s.own.Docket == nil {
		return &b, nil
	}
	d := *b.Docket
	d.Busy, d.Census, d.Tops, d.Starts = s.own.Docket.Busy, s.own.Docket.Census, s.own.Docket.Tops, slices.Clone(d.Starts)
	for i := range d.Starts {
		if i > 0 && d.Starts[i].List <= d.Starts[i-1].List { // likewise
			return nil, errUnstocked
		}
		if !s.completeNamed(&d.Starts[i], next()) {
			return nil, errUnstocked
		}
	}
	b.Docket = &d
	return &b, nil
}

// complete puts back what an excerpt leaves out, and reports whether it is then the start of a list of the dispatch.
func (s *Stock) complete(e *Excerpt, o Omission) (ok bool) {
	e.Outages, ok = putBack(e.Outages, s.outages[e.Index], o)
	if !ok || e.Index >= len(s.own.Tops) {
		return false
	}
	e.Path = s.wholePath(e.Index, e.Path)
	for k := range e.Outages {
		e.Outages[k].begun = e.Outages[k].begin() // so that opening the brief need not hash the lines again
	}
	if !s.own.opens(e.Index, e.hash(), e.Path) {
		return false
	}
	s.outages[e.Index], s.paths[e.Index] = merged(s.outages[e.Index], e.Outages), e.Path
	return true
}

// completeNamed is the same for the start of one of a docket's lists.
func (s *Stock) completeNamed(start *Start, o Omission) (ok bool) {
	start.Entries, ok = putBack(start.Entries, s.named[start.List], o)
	tail := start.Rest
	for _, e := range slices.Backward(start.Entries) {
		tail = tail.before(e.Number, e.Grade, e.Sides, e.folded().Digest)
	}
	if d := s.own.Docket; !ok || !merkle.Verify(d.Root, tail.leaf(), start.List, len(d.Tops), start.Path) {
		return false
	}
	s.named[start.List] = merged(s.named[start.List], start.Entries)
	return true
}

// wholePath ends the path of the list at an index with that of the nearest list in stock.
func (s *Stock) wholePath(index int, start []merkle.Hash) []merkle.Hash {
	near, lists := -1, len(s.own.Tops)
	for other := range s.paths {
		if near < 0 || other^index < near^index {
			near = other
		}
	}
	if near < 0 {
		return start
	}
	own := start[:min(len(start), merkle.Apart(index, near, lists))]
	return slices.Concat(own, s.paths[near][merkle.Apart(near, index, lists):])
}

// Remember returns as much of an opened brief as its reader can name, for the same region's brief in a later dispatch.
// It names even a single line, since requests travel on lines that are idle, and replies on those that are full.
func Remember(b *Brief) *Memory {
	m := newMemory(nil)
	m.add(b, 1)
	return m
}

// Brief is the one that was opened.
func (a *Audit) Brief() *Brief { return a.brief }

// MaxLists is how many a dispatch can have.
const MaxLists = (1 + NamedListsPerRegion) * maxRegions

// Code implements wire.Value.
func (l *Length) Code(c *wire.Coder) {
	wire.Uint(c, &l.List)
	wire.Uint(c, &l.Entries)
	l.Folded.Code(c)
}

// Code implements wire.Value.
func (o *Omission) Code(c *wire.Coder) {
	wire.Uint(c, &o.Entries)
	o.Sent.Code(c)
	o.Folded.Code(c)
}
