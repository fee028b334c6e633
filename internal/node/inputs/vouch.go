package inputs

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The agent tries salts until its commitment begins with the bits that it wants. Under a mask that only
// the region knows, those say either nothing, or what the count of confirmed changes ends in.
//
// A vault that is ahead of that by under half of the bits' range has every confirmed change. One that was a long way
// behind would look the same, so a vault is judged only if it is from the bid's era or the last, and the agent states
// enough bits for all the changes since. No old vault can pass by chance.

// A form says how many of the count's last bits are stated. Each more doubles the search.
type form uint32

const silent form = 0

const formBits = 2

var statedBits = [1 << formBits]int{0, 7, 11, 16}

// A statement is what a commitment says.
type statement struct {
	form form
	end  uint64
}

func (f form) state(count uint64) statement { return statement{f, count % (1 << statedBits[f])} }

// reach is how far from the count a vault may be, either way, and still be judged.
func (f form) reach() uint64 { return 1 << statedBits[f] / 2 }

// A mask hides one interval's statements.
type mask uint32

func (s *Store) maskOf(interval uint64) mask {
	secret := s.rules.Key.Salt(interval, math.MaxUint64) // which no opening shows
	return mask(binary.BigEndian.Uint32(secret[:]))
}

func (m mask) read(commitment pool.Hash) statement {
	bits := binary.BigEndian.Uint32(commitment[:]) ^ uint32(m)
	return form(bits % (1 << formBits)).state(uint64(bits >> formBits))
}

func (m mask) firstTry(wanted statement, salt, hashedText pool.Hash) (try uint64) {
	for m.read(dispatch.CommitHashed(tried(salt, try), hashedText)) != wanted {
		try++
	}
	return try
}

func (s *Store) saltingFor(b *bid, count uint64, f form) salting {
	salt, hashedText := s.rules.Key.Salt(b.interval, count), sha256.Sum256(s.textOf(b))
	return salting{count, s.maskOf(b.interval).firstTry(f.state(count), salt, hashedText)}
}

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
func (s *Store) formToVouch(interval uint64) form {
	var e era
	if s.book.bidBytesOnTheirWay() == 0 || !s.noted(eraKey, &e) {
		return silent
	}
	var least uint64
	switch interval / eraIntervals {
	case e.Number:
		least = e.LeastOfLast
	case e.Number + 1:
		least = e.Least
	}
	for f := range form(len(statedBits)) {
		if sure := s.book.sure; sure <= least+f.reach() && s.count().Made < sure+f.reach() {
			return f
		}
	}
	return silent
}

// savedPartVouches reports whether that shows the vault to have all that had been confirmed when it was bid.
func (s *Store) savedPartVouches() bool {
	var e era
	n := s.saved.Covered
	if !s.noted(eraKey, &e) || n <= e.Plain || e.Number+1 < n/eraIntervals {
		return false
	}
	said := s.maskOf(n).read(s.saved.Commitment)
	return said.form.state(s.count().Made-said.end).end < said.form.reach()
}
