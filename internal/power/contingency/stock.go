package contingency

import (
	"errors"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/wire"
)

// An auditor reads the briefs of many regions of one dispatch, and those of regions that lie close together show much the same outages.
// So it says how long a start it has of each list, and is sent only what follows. Nor is it sent again what all briefs have alike.

// A Stock is what a reader has been shown of one dispatch's lists. All of it is what the dispatch commits to, whoever sent it.
// So no sender can spoil another's brief by way of the stock.
type Stock struct {
	own    *Brief
	starts map[int]Excerpt // the longest, by index
}

// A Length says how many entries of the list at an index a reader has.
type Length struct{ Index, Entries int }

// NewStock begins with the reader's own brief, which must have been opened.
func NewStock(own *Brief) *Stock {
	s := &Stock{own, map[int]Excerpt{}}
	for _, e := range own.Excerpts {
		s.starts[e.Index] = e
	}
	return s
}

// Lengths are ascending by index. They end at a folded outage, which may matter to another region. s may be nil.
func (s *Stock) Lengths() (lengths []Length) {
	if s == nil {
		return nil
	}
	for _, index := range slices.Sorted(maps.Keys(s.starts)) {
		lengths = append(lengths, Length{index, s.starts[index].unfolded()})
	}
	return lengths
}

// Beyond returns a replica's brief as it is sent to an auditor who knows some lines and parts, and has a stock of some lengths.
// It also says how many entries are left out at the start of each excerpt. Each path ends where it meets one that the auditor has.
func (b Brief) Beyond(known []Known, stocked []Length) (short *Brief, leftOut []int) {
	b.abridged = nil
	b.Abridge(known)
	short = new(*b.AsSent())
	short.Tops, short.Excerpts = nil, slices.Clone(short.Excerpts)
	if short.Docket != nil {
		short.Docket = new(*short.Docket)
		short.Docket.Busy, short.Docket.Census, short.Docket.Tops = nil, Census{}, nil
	}
	leftOut = make([]int, len(short.Excerpts))
	before := -1
	for i := range short.Excerpts {
		e := &short.Excerpts[i]
		at, has := slices.BinarySearchFunc(stocked, e.Index, func(l Length, index int) int { return l.Index - index })
		if has {
			leftOut[i] = min(stocked[at].Entries, len(e.Outages))
			e.Outages = e.Outages[leftOut[i]:]
		}
		for _, near := range append(slices.Clone(stocked[max(at-1, 0):min(at+1, len(stocked))]), Length{Index: before}) {
			if near.Index >= 0 {
				e.Path = e.Path[:min(len(e.Path), merkle.Apart(e.Index, near.Index, len(b.Tops)))]
			}
		}
		before = e.Index
	}
	return short, leftOut
}

var errUnstocked = errors.New("the outages shown are not those of the dispatch")

// Complete undoes Beyond, for a brief that a memory has restored. It keeps the excerpts that the dispatch commits to,
// and fails at any other. The rest of the brief has yet to be opened.
func (s *Stock) Complete(short *Brief, leftOut []int) (*Brief, error) {
	if short == nil {
		return nil, errUnstocked
	}
	b := *short
	b.Tops, b.Excerpts = s.own.Tops, slices.Clone(b.Excerpts)
	if b.Docket != nil && s.own.Docket != nil {
		b.Docket = new(*b.Docket)
		b.Docket.Busy, b.Docket.Census, b.Docket.Tops = s.own.Docket.Busy, s.own.Docket.Census, s.own.Docket.Tops
	}
	for i := range b.Excerpts {
		e, entries := &b.Excerpts[i], 0
		if i < len(leftOut) {
			entries = leftOut[i]
		}
		if i > 0 && e.Index <= b.Excerpts[i-1].Index { // or a few bytes could stand for a vast brief
			return nil, errUnstocked
		}
		if !s.complete(e, entries) {
			return nil, errUnstocked
		}
	}
	return &b, nil
}

// complete puts so many entries before an excerpt's own, and reports whether it is then the start of a list of the dispatch.
func (s *Stock) complete(e *Excerpt, entries int) bool {
	held := s.starts[e.Index]
	if e.Index >= len(s.own.Tops) || entries > len(held.Outages) {
		return false
	}
	e.Outages = slices.Concat(held.Outages[:entries], e.Outages)
	e.Path = s.wholePath(e.Index, e.Path)
	for k := range e.Outages {
		e.Outages[k].begun = e.Outages[k].begin() // so that opening the brief need not hash the lines again
	}
	if !s.own.opens(e.Index, e.hash(), e.Path) {
		return false
	}
	if e.unfolded() >= held.unfolded() {
		s.starts[e.Index] = *e
	}
	return true
}

// wholePath ends the path of the list at an index with that of the nearest list in stock.
func (s *Stock) wholePath(index int, start []merkle.Hash) []merkle.Hash {
	near, lists := -1, len(s.own.Tops)
	for other := range s.starts {
		if near < 0 || other^index < near^index {
			near = other
		}
	}
	if near < 0 {
		return start
	}
	own := start[:min(len(start), merkle.Apart(index, near, lists))]
	return slices.Concat(own, s.starts[near].Path[merkle.Apart(near, index, lists):])
}

// Remember returns as much of an opened brief as its reader can name, for the same region's brief in a later dispatch.
func Remember(b *Brief) *Memory {
	m := (&Reader{last: b}).Recall()
	m.reader = nil // which would keep the whole
	return m
}

// Brief is the one that was opened.
func (a *Audit) Brief() *Brief { return a.brief }

// Code implements wire.Value.
func (l *Length) Code(c *wire.Coder) {
	wire.Uint(c, &l.Index)
	wire.Uint(c, &l.Entries)
}
