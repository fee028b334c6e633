package inputs

import (
	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/protocol/pool"
)

const saltPrefix = "salt/" // salt/N is the salting of bid/N, unless that is zero

func (s *Store) sealer() bids.Sealer { return bids.Sealer{Key: s.rules.Key, Region: s.base.ID} }

// Commitment is what the region signs of its bid in an interval that has opened.
func (s *Store) Commitment(interval uint64) pool.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.bids[interval]; b != nil && !b.Lost {
		return s.sealer().CommitmentOf(b)
	}
	return pool.Hash{}
}

// salt gives a new bid its salting.
func (s *Store) salt(b *bids.Bid) {
	b.Salting = s.sealer().SaltingFor(b, s.book.sure, s.formToVouch(b.Interval))
}

func (c *contents) noteSalting(b *bids.Bid) {
	if key := keyOf(saltPrefix, b.Interval); b.Salting != (bids.Salting{}) {
		c.note(key, b.Salting)
	} else {
		c.forget(key)
	}
}
