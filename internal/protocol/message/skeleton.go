package message

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Skeleton is the equivalents of a round, by index. It is never modified.
type Skeleton struct {
	Equivalents []model.Equivalent

	digests []pool.Hash
	digest  pool.Hash
}

// NewSkeleton names some equivalents.
func NewSkeleton(equivalents []model.Equivalent) *Skeleton {
	s := &Skeleton{Equivalents: equivalents, digests: make([]pool.Hash, len(equivalents))}
	for i := range equivalents {
		s.digests[i] = pool.Digest("skeleton-region", &equivalents[i])
	}
	s.digest = pool.Digest("skeleton", pool.Fields(func(c *wire.Coder) { wire.List(c, &s.digests, pool.MaxAgents) }))
	return s
}

// SkeletonOf returns that of a round's inputs, or nil if the pool has no contingencies.
func SkeletonOf(r *pool.Roster, inputs []model.Input) *Skeleton {
	if !r.Settings.Market.Contingencies.On() {
		return nil
	}
	equivalents := make([]model.Equivalent, len(inputs))
	for i, in := range inputs {
		if in.StandIn != nil {
			equivalents[i] = in.StandIn.Equivalent
		} else {
			equivalents[i] = *in.Equivalent
		}
	}
	return NewSkeleton(equivalents)
}

// Digest is zero for a nil skeleton.
func (s *Skeleton) Digest() pool.Hash {
	if s == nil {
		return pool.Hash{}
	}
	return s.digest
}

func (s *Skeleton) index(region int) (int, bool) {
	if s == nil {
		return 0, false
	}
	return slices.BinarySearchFunc(s.Equivalents, region, func(e model.Equivalent, id int) int { return e.Region - id })
}

// Since returns the equivalents that are not in an earlier skeleton, which may be nil.
func (s *Skeleton) Since(earlier *Skeleton) (changed []model.Equivalent) {
	if earlier == nil {
		return s.Equivalents
	}
	if earlier.digest == s.digest { // a leader asks this for every agent in every round
		return nil
	}
	for i, e := range s.Equivalents {
		if at, found := earlier.index(e.Region); !found || earlier.digests[at] != s.digests[i] {
			changed = append(changed, e)
		}
	}
	return changed
}

// Surveyed returns the skeleton that an update names, given the one that its agent held, which may be nil.
func Surveyed(u *signed.Update, r *pool.Roster, held *Skeleton) (*Skeleton, error) {
	if u.Skeleton == held.Digest() {
		return held, nil
	}
	equivalents, changed := make([]model.Equivalent, len(r.Agents)), u.Survey
	for i := range equivalents {
		if at, found := held.index(r.Region(i)); len(changed) > 0 && changed[0].Region == r.Region(i) {
			equivalents[i], changed = changed[0], changed[1:]
		} else if found {
			equivalents[i] = held.Equivalents[at]
		}
	}
	s := NewSkeleton(equivalents)
	if s.Digest() != u.Skeleton || s.Validate() != nil {
		return nil, errors.New("the update does not bring the network that it was solved on")
	}
	return s, nil
}

// Validate checks a skeleton from a sender who may be hostile.
func (s *Skeleton) Validate() error {
	if len(s.Equivalents) == 0 {
		return errors.New("a skeleton needs a region")
	}
	for i := range s.Equivalents {
		if i > 0 && s.Equivalents[i].Region <= s.Equivalents[i-1].Region {
			return errors.New("a skeleton's regions must be in order")
		}
		if err := s.Equivalents[i].Validate(); err != nil {
			return err
		}
	}
	return nil
}

// Factor makes a valid skeleton ready for use.
func (s *Skeleton) Factor() (*contingency.Skeleton, error) {
	equivalents := make([]*model.Equivalent, len(s.Equivalents))
	for i := range equivalents {
		equivalents[i] = &s.Equivalents[i]
	}
	return model.NewSkeleton(equivalents)
}

// Code implements wire.Value, for an agent's disk.
func (s *Skeleton) Code(c *wire.Coder) {
	wire.List(c, &s.Equivalents, pool.MaxAgents)
	if c.Decoding() {
		*s = *NewSkeleton(s.Equivalents)
	}
}
