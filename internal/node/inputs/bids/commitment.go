package bids

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

// A dispatch commits to each region's bid, under a salt that only its operator can make. To anyone else a salt is
// just 32 bytes. The agent uses that freedom to tell its own later runs how many changes had been
// confirmed when it bid, so that they can judge the vault even when they have nothing of this run's disk.
//
//   - The salt is derived from that count. So a vault with fewer changes cannot make the commitment,
//     even if all that it lacks is a plan for next week.
//   - If a change was still on its way, a whole vault may be unable to make the bid. The commitment then states the
//     count by itself: see vouch.go.

// The vault's count may be this far above a salt's, by changes that were on their way or have come since.
const maxCountsBehind = 4096

// A Sealer makes and opens one region's commitments.
type Sealer struct {
	Key    vault.Key // from which each salt comes
	Region int
}

// A Salting says which of an interval's salts a bid has.
type Salting struct {
	Count uint64 `json:"n"`
	Try   uint64 `json:"try,omitempty"`
}

// An Opening proves to anyone what a region bid. The dispatch has its commitment.
type Opening struct {
	Commitment pool.Hash `json:"commitment"`
	Salt       pool.Hash `json:"salt"` // without it, a rival could try offers until the commitment came out
	Text       string    `json:"text"`
}

// CommitmentOf is what the region signs of a bid, which remembers that.
func (s Sealer) CommitmentOf(b *Bid) pool.Hash {
	if b.commitment.IsZero() {
		b.commitment = s.OpeningOf(b).Commitment
	}
	return b.commitment
}

// OpeningOf opens that commitment.
func (s Sealer) OpeningOf(b *Bid) Opening {
	text, salt := s.textOf(b), tried(s.Key.Salt(b.Interval, b.Salting.Count), b.Salting.Try)
	return Opening{dispatch.Commit(salt, text), salt, string(text)}
}

func (s Sealer) textOf(b *Bid) []byte {
	text, _ := json.Marshal(struct { // valid inputs are finite, so this cannot fail
		Region     int         `json:"region"`
		Interval   uint64      `json:"interval"`
		RegionFile pool.Hash   `json:"region_file"`
		Inputs     grid.Inputs `json:"inputs"`
	}{s.Region, b.Interval, b.RegionFile, b.Inputs})
	return text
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

// SaltedFor returns a copy of a bid that opens a commitment, or nil if a vault with this count can make none.
func (s Sealer) SaltedFor(commitment pool.Hash, b *Bid, count uint64) *Bid {
	hashedText, mask := sha256.Sum256(s.textOf(b)), s.maskOf(b.Interval)
	opens := func(how Salting) bool {
		return dispatch.CommitHashed(tried(s.Key.Salt(b.Interval, how.Count), how.Try), hashedText) == commitment
	}
	for _, how := range []Salting{b.Salting, {}} { // the second is format 3's
		if opens(how) {
			return &Bid{b.Interval, b.Mark, b.Packed, how, commitment}
		}
	}
	said := mask.read(commitment)
	for _, n := range countsFrom(count, maxCountsBehind) {
		if said != said.form.state(n) {
			continue
		}
		if how := (Salting{n, mask.firstTry(said, s.Key.Salt(b.Interval, n), hashedText)}); opens(how) {
			return &Bid{b.Interval, b.Mark, b.Packed, how, commitment}
		}
	}
	return nil
}
