package bids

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

// A Form says how many of the count's last bits are stated. Each more doubles the search.
type Form uint32

// Silent states none.
const Silent Form = 0

const formBits = 2

var statedBits = [1 << formBits]int{0, 7, 11, 16}

// A statement is what a commitment says.
type statement struct {
	form Form
	end  uint64
}

func (f Form) state(count uint64) statement { return statement{f, count % (1 << statedBits[f])} }

// reach is how far from the count a vault may be, either way, and still be judged.
func (f Form) reach() uint64 { return 1 << statedBits[f] / 2 }

// A mask hides one interval's statements.
type mask uint32

func (s Sealer) maskOf(interval uint64) mask {
	secret := s.Key.Salt(interval, math.MaxUint64) // which no opening shows
	return mask(binary.BigEndian.Uint32(secret[:]))
}

func (m mask) read(commitment pool.Hash) statement {
	bits := binary.BigEndian.Uint32(commitment[:]) ^ uint32(m)
	return Form(bits % (1 << formBits)).state(uint64(bits >> formBits))
}

func (m mask) firstTry(wanted statement, salt, hashedText pool.Hash) (try uint64) {
	for m.read(dispatch.CommitHashed(tried(salt, try), hashedText)) != wanted {
		try++
	}
	return try
}

// SaltingFor returns the salting with which a bid's commitment states a count, in some form.
func (s Sealer) SaltingFor(b *Bid, count uint64, f Form) Salting {
	salt, hashedText := s.Key.Salt(b.Interval, count), sha256.Sum256(s.textOf(b))
	return Salting{count, s.maskOf(b.Interval).firstTry(f.state(count), salt, hashedText)}
}

// FormFor is the cheapest form by which any vault could be judged that has at least so many changes, when so many are
// sure and so many have been made. It is Silent if none will do.
func FormFor(least, sure, made uint64) Form {
	for f := range Form(len(statedBits)) {
		if sure <= least+f.reach() && made < sure+f.reach() {
			return f
		}
	}
	return Silent
}

// Vouches reports whether an interval's commitment shows a vault with so many changes to have all that had been confirmed.
func (s Sealer) Vouches(interval uint64, commitment pool.Hash, made uint64) bool {
	said := s.maskOf(interval).read(commitment)
	return said.form.state(made-said.end).end < said.form.reach()
}
