package message

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Skeleton is the equivalents of a round, by index. It is never modified.
type Skeleton struct {
	Equivalents []model.Equivalent

	digests []pool.Hash
	bytes   []int // of each equivalent
	digest  pool.Hash
	factor  func() (*contingency.Skeleton, error)
	stored  func() []byte
}

// NewSkeleton names some equivalents.
func NewSkeleton(equivalents []model.Equivalent) *Skeleton { return (*Skeleton)(nil).Next(equivalents) }

// Next is NewSkeleton, but hashes only the equivalents that are not in s, which may be nil.
func (s *Skeleton) Next(equivalents []model.Equivalent) *Skeleton {
	next := &Skeleton{Equivalents: equivalents, digests: make([]pool.Hash, len(equivalents)), bytes: make([]int, len(equivalents))}
	for i := range equivalents {
		e := &equivalents[i]
		if at, found := s.index(e.Region); found && sameBytes(&s.Equivalents[at], e) {
			next.digests[i], next.bytes[i] = s.digests[at], s.bytes[at]
		} else {
			next.digests[i], next.bytes[i] = pool.Digest("skeleton-region", e), Size(e)
		}
	}
	next.digest = pool.Digest("skeleton", pool.Fields(func(c *wire.Coder) { wire.List(c, &next.digests, pool.MaxAgents) }))
	next.stored = sync.OnceValue(func() []byte { return wire.Encode((*packed)(&equivalents)) })
	return next.Unfactored()
}

// sameBytes reports whether two equivalents are copies of one. Equal figures are not enough, since 0 and -0 have other digests.
func sameBytes(a, b *model.Equivalent) bool {
	return a.Region == b.Region && a.Gain == b.Gain &&
		sameList(a.Buses, b.Buses) && sameList(a.Links, b.Links) && sameList(a.Ties, b.Ties) && sameList(a.Capacitors, b.Capacitors)
}

func sameList[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// SkeletonOf returns that of a round's inputs, or nil if the pool has no contingencies.
func SkeletonOf(r *pool.Roster, inputs []model.Input) *Skeleton {
	return (*Skeleton)(nil).NextOf(r, inputs)
}

// NextOf is SkeletonOf, by way of Next.
func (s *Skeleton) NextOf(r *pool.Roster, inputs []model.Input) *Skeleton {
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
	return s.Next(equivalents)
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

// Has reports whether an equivalent is among those of s, which may be nil.
func (s *Skeleton) Has(e *model.Equivalent) bool {
	at, found := s.index(e.Region)
	return found && s.Equivalents[at].Equal(e)
}

// shares reports whether s, which may be nil, has the equivalent at an index of another skeleton.
func (s *Skeleton) shares(other *Skeleton, i int) bool {
	at, found := s.index(other.Equivalents[i].Region)
	return found && s.digests[at] == other.digests[i]
}

// A Survey brings an agent a skeleton before any round names it. It proves nothing, and the agent
// keeps it only in case a round does.
type Survey struct {
	Skeleton pool.Hash
	Base     pool.Hash // one that the agent holds, or zero
	Packed   []byte    // the equivalents that are not in the base: see changes
}

// A Forecast names the skeleton that a replica expects the next round to be solved on. It proves nothing either,
// but an agent studies the one that a majority of the replicas name.
type Forecast struct {
	Skeleton pool.Hash
	Preview  *contingency.Brief // of the agent's next brief, or nil: see contingency.Reader.Expect
}

// Beyond returns the equivalents that are not in an earlier skeleton, which may be nil.
func (s *Skeleton) Beyond(earlier *Skeleton) (changed []model.Equivalent) {
	for i := range s.Equivalents {
		if !earlier.shares(s, i) {
			changed = append(changed, s.Equivalents[i])
		}
	}
	return changed
}

// BytesBeyond is the size of those in an update.
func (s *Skeleton) BytesBeyond(earlier *Skeleton) (sum int) {
	for i, bytes := range s.bytes {
		if !earlier.shares(s, i) {
			sum += bytes
		}
	}
	return sum
}

// Since returns what takes an earlier skeleton, which may be nil, to this one.
func (s *Skeleton) Since(earlier *Skeleton) *Survey {
	return &Survey{Skeleton: s.digest, Base: earlier.Digest(), Packed: wire.Encode(&changes{whole: s.Beyond(earlier)})}
}

// ShortSince is Since in fewer bytes, which takes some products for each link that has changed.
func (s *Skeleton) ShortSince(earlier *Skeleton) *Survey {
	changed := s.Beyond(earlier)
	differences := parallel.Map(len(changed), func(i int) *model.Difference {
		if at, found := earlier.index(changed[i].Region); found {
			return changed[i].Since(&earlier.Equivalents[at])
		}
		return nil
	})
	var c changes
	for i, d := range differences {
		if d != nil && Size(d) < Size(&packed{changed[i]}) {
			c.differences = append(c.differences, *d)
		} else {
			c.whole = append(c.whole, changed[i])
		}
	}
	return &Survey{Skeleton: s.digest, Base: earlier.Digest(), Packed: wire.Encode(&c)}
}

// changes give some equivalents whole, and others by their differences from those of a base. Each list is ascending by region.
type changes struct {
	whole       packed
	differences []model.Difference
}

func (ch *changes) Code(c *wire.Coder) {
	ch.whole.Code(c)
	wire.List(c, &ch.differences, pool.MaxAgents)
}

// on returns those equivalents, given a valid base, which may be nil. No region
// has two differences, so the work is bounded by the sizes of the base and the message.
func (ch *changes) on(base *Skeleton) ([]model.Equivalent, error) {
	changed := ch.whole
	for i, d := range ch.differences {
		at, found := base.index(d.Rest.Region)
		if !found || i > 0 && d.Rest.Region <= ch.differences[i-1].Rest.Region {
			return nil, errors.New("a difference is out of order, or builds on an equivalent that is not held")
		}
		e, err := d.On(&base.Equivalents[at])
		if err != nil {
			return nil, err
		}
		changed = append(changed, e)
	}
	slices.SortStableFunc(changed, func(a, b model.Equivalent) int { return cmp.Compare(a.Region, b.Region) })
	return changed, nil
}

type packed []model.Equivalent

func (p *packed) Code(c *wire.Coder) { model.CodePacked(c, (*[]model.Equivalent)(p), pool.MaxAgents) }

// Surveyed returns the skeleton that an update names, given a valid one that its agent held, which may be nil.
func Surveyed(u *signed.Update, r *pool.Roster, held *Skeleton) (*Skeleton, error) {
	return held.with(u.Survey, r, u.Skeleton)
}

// On returns the skeleton that a survey makes of a valid one, which may be nil.
func (v *Survey) On(r *pool.Roster, held *Skeleton) (*Skeleton, error) {
	var c changes
	if err := wire.Decode(v.Packed, &c); err != nil {
		return nil, err
	}
	for i := range c.differences {
		if err := bounds.CheckUnder(nil, r, &c.differences[i]); err != nil {
			return nil, err
		}
	}
	changed, err := c.on(held)
	if err != nil {
		return nil, err
	}
	for i := range changed {
		if err := bounds.CheckUnder(nil, r, &changed[i]); err != nil {
			return nil, err
		}
	}
	return held.with(changed, r, v.Skeleton)
}

// with returns s, which may be nil, with some of its equivalents changed, if that is valid and has a digest.
func (s *Skeleton) with(changed []model.Equivalent, r *pool.Roster, digest pool.Hash) (*Skeleton, error) {
	if digest == s.Digest() {
		return s, nil
	}
	equivalents := make([]model.Equivalent, len(r.Agents))
	for i := range equivalents {
		if at, found := s.index(r.Region(i)); len(changed) > 0 && changed[0].Region == r.Region(i) {
			equivalents[i], changed = changed[0], changed[1:]
		} else if found {
			equivalents[i] = s.Equivalents[at]
		}
	}
	next := s.Next(equivalents)
	if next.Digest() != digest || next.validateBeyond(s) != nil {
		return nil, errors.New("the message does not bring the network that it names")
	}
	return next, nil
}

// Fits reports whether a skeleton is no larger than one frame may be. Surveys that build on one another could add up to more.
func (s *Skeleton) Fits(r *pool.Roster) bool {
	return s.BytesBeyond(nil) <= limits.Ceiling(&r.Extents)
}

// Validate checks a skeleton from a sender who may be hostile.
func (s *Skeleton) Validate() error { return s.validateBeyond(nil) }

// validateBeyond passes over the equivalents of a valid skeleton, which may be nil.
func (s *Skeleton) validateBeyond(valid *Skeleton) error {
	if len(s.Equivalents) == 0 {
		return errors.New("a skeleton needs a region")
	}
	for i := range s.Equivalents {
		if i > 0 && s.Equivalents[i].Region <= s.Equivalents[i-1].Region {
			return errors.New("a skeleton's regions must be in order")
		}
		if valid.shares(s, i) {
			continue
		}
		if err := s.Equivalents[i].Validate(); err != nil {
			return err
		}
	}
	return nil
}

// Factor makes a valid skeleton ready for use, and remembers the result.
func (s *Skeleton) Factor() (*contingency.Skeleton, error) { return s.factor() }

// Unfactored returns a copy that does not keep those factors in memory.
func (s Skeleton) Unfactored() *Skeleton {
	s.factor = sync.OnceValues(func() (*contingency.Skeleton, error) {
		equivalents := make([]*model.Equivalent, len(s.Equivalents))
		for i := range equivalents {
			equivalents[i] = &s.Equivalents[i]
		}
		return model.NewSkeleton(equivalents)
	})
	return &s
}

// Code implements wire.Value, for an agent's disk.
func (s *Skeleton) Code(c *wire.Coder) {
	if !c.Decoding() {
		c.Fixed(s.stored())
		return
	}
	(*packed)(&s.Equivalents).Code(c)
	*s = *NewSkeleton(s.Equivalents)
}

// Code implements wire.Value.
func (v *Survey) Code(c *wire.Coder) {
	v.Skeleton.Code(c)
	v.Base.Code(c)
	c.Bytes(&v.Packed)
}

// Code implements wire.Value.
func (f *Forecast) Code(c *wire.Coder) {
	f.Skeleton.Code(c)
	wire.Optional(c, &f.Preview)
}
