package inputs

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

// A dispatch commits to each region's bid, under a salt that only its operator can make. To anyone else a salt is
// just 32 bytes. From format 4 the agent uses that freedom to tell its own later runs how many changes had been
// confirmed when it bid, so that they can judge the vault even when they have nothing of this run's disk.
//
//   - The salt is derived from that count. So a vault with fewer changes cannot make the commitment,
//     even if all that it lacks is a plan for next week.
//   - If a change was still on its way, a whole vault may be unable to make the bid. The agent then tries salts until
//     the commitment begins with the same two bytes as they do. That vouches for the count, without the bid.

const (
	saltPrefix = "salt/" // salt/N is the salting of bid/N, unless that is zero
	// countedFormat is the first in which no program of the pool takes an interval to have only one salt.
	countedFormat = 4

	// The vault's count may be this far above a salt's, by changes that were on their way or have come since.
	maxCountsBehind = 4096
	// For vouching it is far less, unless the vault shows that more were on their way,
	// since each count that is tried passes by chance once in 65,536 times.
	vouchedBehind = 8
)

// A salting says which of an interval's salts a bid has.
type salting struct {
	Count uint64 `json:"n"`
	Try   uint64 `json:"try,omitempty"`
}

// An Opening proves to anyone what a region bid. The dispatch has its commitment.
type Opening struct {
	Commitment pool.Hash `json:"commitment"`
	Salt       pool.Hash `json:"salt"` // without it, a rival could try offers until the commitment came out
	Text       string    `json:"text"`
}

// Commitment is what the region signs of its bid in an interval that has opened.
func (s *Store) Commitment(interval uint64) pool.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.bids[interval]; b != nil && !b.Lost {
		return s.commitmentOf(b)
	}
	return pool.Hash{}
}

func (s *Store) commitmentOf(b *bid) pool.Hash {
	if b.commitment.IsZero() {
		b.commitment = s.openingOf(b).Commitment
	}
	return b.commitment
}

func (s *Store) openingOf(b *bid) Opening {
	text, salt := s.textOf(b), tried(s.rules.Key.Salt(b.interval, b.salting.Count), b.salting.Try)
	return Opening{dispatch.Commit(salt, text), salt, string(text)}
}

func (s *Store) textOf(b *bid) []byte {
	text, _ := json.Marshal(struct { // valid inputs are finite, so this cannot fail
		Region     int         `json:"region"`
		Interval   uint64      `json:"interval"`
		RegionFile pool.Hash   `json:"region_file"`
		Inputs     grid.Inputs `json:"inputs"`
	}{s.base.ID, b.interval, b.RegionFile, b.Inputs})
	return text
}

// salt gives a new bid its salting.
func (s *Store) salt(b *bid) {
	if s.format < countedFormat {
		return
	}
	b.salting.Count = s.book.sure
	onTheirWay := s.book.bidBytesOnTheirWay()
	// On demand every bid follows a change at once. A small one travels with the first report, and is not worth the search.
	if onTheirWay > vault.OfferBytes || onTheirWay > 0 && !s.onDemand() {
		b.salting.Try = vouchingTry(s.rules.Key.Salt(b.interval, s.book.sure), sha256.Sum256(s.textOf(b)))
	}
}

func (c *contents) noteSalting(b *bid) {
	if key := keyOf(saltPrefix, b.interval); b.salting != (salting{}) {
		c.note(key, b.salting)
	} else {
		c.forget(key)
	}
}

// tried varies the end of a salt. Try 0 leaves it as it is.
func tried(salt pool.Hash, try uint64) pool.Hash {
	end := salt[len(salt)-8:]
	binary.BigEndian.PutUint64(end, binary.BigEndian.Uint64(end)^try)
	return salt
}

func vouches(commitment, salt pool.Hash) bool { return [2]byte(commitment[:]) == [2]byte(salt[:]) }

// vouchingTry is the first whose commitment vouches for the salt.
func vouchingTry(salt, hashedText pool.Hash) (try uint64) {
	for !vouches(dispatch.CommitHashed(tried(salt, try), hashedText), salt) {
		try++
	}
	return try
}

// countsFrom lists so many counts, from one downwards.
func countsFrom(count uint64, most int) (counts []uint64) {
	for behind := range min(count+1, uint64(most)) {
		counts = append(counts, count-behind)
	}
	return counts
}

// saltedFor returns a copy of a bid that opens a commitment, or nil if a vault with this count can make none.
func (s *Store) saltedFor(commitment pool.Hash, b *bid, count uint64) *bid {
	hashedText := sha256.Sum256(s.textOf(b))
	for _, n := range append([]uint64{b.salting.Count, 0}, countsFrom(count, maxCountsBehind)...) {
		salt, tries := s.rules.Key.Salt(b.interval, n), []uint64{0}
		if vouches(commitment, salt) {
			tries = append(tries, vouchingTry(salt, hashedText))
		}
		for _, try := range tries {
			if dispatch.CommitHashed(tried(salt, try), hashedText) == commitment {
				return &bid{b.interval, b.mark, b.packed, salting{n, try}, commitment}
			}
		}
	}
	return nil
}

// savedPartVouches reports whether that shows the vault to have all that had been confirmed when it was bid.
func (s *Store) savedPartVouches() bool {
	found := s.count()
	tries := min(max(found.Made-found.Sure+1, vouchedBehind), maxCountsBehind)
	return s.format >= countedFormat && slices.ContainsFunc(countsFrom(found.Made, int(tries)), func(n uint64) bool {
		return vouches(s.saved.Commitment, s.rules.Key.Salt(s.saved.Covered, n))
	})
}
