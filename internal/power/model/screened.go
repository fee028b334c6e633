package model

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/wire"
)

// Screened is what a stand-in has for the sake of pairs. Its line limits give the flows of all these lines.
type Screened struct {
	Sheet   Lines
	RatesMW []float64 // by line of the sheet
	Pairs   []contingency.OwnPair
	Count   contingency.Count
	// Kept are the lines whose emergency ratings still hold while the region is absent, ascending: its
	// WorstLines, and at most MoreKept others. A region could otherwise leave a thousand lines that are each
	// overloaded, or a hair short of full. A solve would be slow over those, and nobody could be left out for them.
	Kept []int
}

// These bound Screened.Kept. A whole pool usually has a few tens of priced pairs.
const (
	MostPricedKept = 200
	MoreKept       = 100
)

// Keeps reports whether a line's emergency rating holds while the region is absent.
func (s *Screened) Keeps(line int) bool {
	_, found := slices.BinarySearch(s.Kept, line)
	return found
}

// kept returns the ratings and the pairs that hold while the region is absent.
func (s *Screened) kept() (ratesMW []float64, pairs []contingency.OwnPair) {
	ratesMW = make([]float64, len(s.Sheet))
	for i, line := range s.Sheet {
		if s.Keeps(line.Branch) {
			ratesMW[i] = s.RatesMW[i]
		}
	}
	return ratesMW, slices.DeleteFunc(slices.Clone(s.Pairs), func(p contingency.OwnPair) bool { return !s.Keeps(p.Line) })
}

// codeAbridged codes all but the sheet.
func (s *Screened) codeAbridged(c *wire.Coder) {
	note := contingency.Note{RatesMW: s.RatesMW, Pairs: s.Pairs}
	note.Code(c)
	if len(note.LocalMW) > 0 {
		c.Fail("a stand-in has its flows in its line limits")
	}
	if c.Decoding() {
		s.RatesMW, s.Pairs = note.RatesMW, note.Pairs
	}
	s.Count.Code(c)
	wire.Each(c, &s.Kept, MaxLineLimits, wire.Uint[int])
}
