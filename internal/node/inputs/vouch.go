package inputs

import "tieline.dev/tieline/internal/node/inputs/bids"

// A commitment may state the count of confirmed changes: see package bids. These choose its form, and judge a vault by it.

const (
	eraKey       = "era"
	eraIntervals = 16
)

// An era is the last stretch of intervals in which a vault was written.
type era struct {
	Number uint64 `json:"n"`
	// Every vault of this era has so many changes, and every one of this era or the last so many.
	Least       uint64 `json:"least"`
	LeastOfLast uint64 `json:"last"`
	// Bids up to this interval may be of format 3, whose commitments say nothing but look as if they did.
	Plain uint64 `json:"plain"`
}

func (s *Store) noteEra() {
	var was era
	known, number := s.noted(eraKey, &was), s.past()/eraIntervals
	if known && number <= was.Number {
		return
	}
	is := era{number, s.book.sure, s.book.sure, was.Plain}
	if !known {
		is.Plain = max(s.past(), s.lastInDoubt(), s.contested)
	} else if number == was.Number+1 {
		is.LeastOfLast = min(was.Least, is.Least)
	}
	s.note(eraKey, is)
}

// formToVouch is the cheapest by which any vault could be judged, if a change is on its way.
func (s *Store) formToVouch(interval uint64) bids.Form {
	var e era
	if s.book.bidBytesOnTheirWay() == 0 || !s.noted(eraKey, &e) {
		return bids.Silent
	}
	var least uint64
	switch interval / eraIntervals {
	case e.Number:
		least = e.LeastOfLast
	case e.Number + 1:
		least = e.Least
	}
	return bids.FormFor(least, s.book.sure, s.count().Made)
}

// savedPartVouches reports whether that shows the vault to have all that had been confirmed when it was bid.
func (s *Store) savedPartVouches() bool {
	var e era
	n := s.saved.Covered
	if !s.noted(eraKey, &e) || n <= e.Plain || e.Number+1 < n/eraIntervals {
		return false
	}
	return s.sealer().Vouches(n, s.saved.Commitment, s.count().Made)
}
