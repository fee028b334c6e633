package inputs

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A dispatch commits to each region's bid, under a salt that only its operator can make. To anyone else a salt is
// just 32 bytes. The agent uses that freedom to tell its own later runs how many changes had been
// confirmed when it bid, so that they can judge the vault even when they have nothing of this run's disk.
//
//   - The salt is derived from that count. So a vault with fewer changes cannot make the commitment,
//     even if all that it lacks is a plan for next week.
//   - If a change was still on its way, a whole vault may be unable to make the bid. The commitment then states the
//     count by itself: see vouch.go.

const (
	saltPrefix = "salt/" // salt/N is the salting of bid/N, unless that is zero

	// The vault's count may be this far above a salt's, by changes that were on their way or have come since.
	maxCountsBehind = 4096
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
	b.salting = s.saltingFor(b, s.book.sure, s.formToVouch(b.interval))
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

// countsFrom lists so many counts, from one downwards.
func countsFrom(count uint64, most int) (counts []uint64) {
	for behind := range min(count+1, uint64(most)) {
		counts = append(counts, count-behind)
	}
	return counts
}

// saltedFor returns a copy of a bid that opens a commitment, or nil if a vault with this count can make none.
func (s *Store) saltedFor(commitment pool.Hash, b *bid, count uint64) *bid {
	hashedText, mask := sha256.Sum256(s.textOf(b)), s.maskOf(b.interval)
	opens := func(how salting) bool {
		return dispatch.CommitHashed(tried(s.rules.Key.Salt(b.interval, how.Count), how.Try), hashedText) == commitment
	}
	for _, how := range []salting{b.salting, {}} { // the second is format 3's
		if opens(how) {
			return &bid{b.interval, b.mark, b.packed, how, commitment}
		}
	}
	said := mask.read(commitment)
	for _, n := range countsFrom(count, maxCountsBehind) {
		if said != said.form.state(n) {
			continue
		}
		if how := (salting{n, mask.firstTry(said, s.rules.Key.Salt(b.interval, n), hashedText)}); opens(how) {
			return &bid{b.interval, b.mark, b.packed, how, commitment}
		}
	}
	return nil
}
