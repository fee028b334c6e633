package protocol

import (
	"cmp"
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/power/secure"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// In a pool with contingencies, agents need two things that no neighbour can give them: see package secure.
//
// One is the skeleton, which is every region's equivalent. A round names it by digest. Each report says
// which skeleton its agent holds, and the update that answers it brings only the equivalents that differ.
//
// The other is a brief of the outages that could matter to a region. The dispatch's head commits to
// every region's outages, and a brief comes with the final round or with an exhibit.
//
// Neither is signed apart from its digest, so any replica can supply it. An agent does not take a copy
// that is false or incomplete, and so a leader cannot make it late with one: a witness sends another.

// A Skeleton is the equivalents of a round, by position. It is never modified.
type Skeleton struct {
	Equivalents []admm.Equivalent

	digests []Hash
	digest  Hash
}

// NewSkeleton names some equivalents.
func NewSkeleton(equivalents []admm.Equivalent) *Skeleton {
	s := &Skeleton{Equivalents: equivalents, digests: make([]Hash, len(equivalents))}
	for i := range equivalents {
		s.digests[i] = pool.Digest("skeleton-region", &equivalents[i])
	}
	s.digest = pool.Digest("skeleton", pool.Fields(func(c *wire.Coder) { wire.List(c, &s.digests, pool.MaxAgents) }))
	return s
}

// SkeletonOf returns that of a round's inputs, or nil if the pool has no contingencies.
func SkeletonOf(r *pool.Roster, inputs []admm.Input) *Skeleton {
	if !r.Settings.Market.Contingencies.On() {
		return nil
	}
	equivalents := make([]admm.Equivalent, len(inputs))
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
func (s *Skeleton) Digest() Hash {
	if s == nil {
		return Hash{}
	}
	return s.digest
}

func (s *Skeleton) position(region int) (int, bool) {
	if s == nil {
		return 0, false
	}
	return slices.BinarySearchFunc(s.Equivalents, region, func(e admm.Equivalent, id int) int { return e.Region - id })
}

// Since returns the equivalents that are not in an earlier skeleton, which may be nil.
func (s *Skeleton) Since(earlier *Skeleton) (changed []admm.Equivalent) {
	if earlier == nil {
		return s.Equivalents
	}
	for i, e := range s.Equivalents {
		if at, found := earlier.position(e.Region); !found || earlier.digests[at] != s.digests[i] {
			changed = append(changed, e)
		}
	}
	return changed
}

// Surveyed returns the skeleton that an update names, given the one that its agent held, which may be nil.
func (u *Update) Surveyed(r *pool.Roster, held *Skeleton) (*Skeleton, error) {
	if u.Skeleton == held.Digest() {
		return held, nil
	}
	equivalents, changed := make([]admm.Equivalent, len(r.Agents)), u.Survey
	for i := range equivalents {
		if at, found := held.position(r.Region(i)); len(changed) > 0 && changed[0].Region == r.Region(i) {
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
func (s *Skeleton) Factor() (*secure.Skeleton, error) {
	equivalents := make([]*admm.Equivalent, len(s.Equivalents))
	for i := range equivalents {
		equivalents[i] = &s.Equivalents[i]
	}
	return admm.NewSkeleton(equivalents)
}

// Code implements wire.Value, for an agent's disk.
func (s *Skeleton) Code(c *wire.Coder) {
	if wire.List(c, &s.Equivalents, pool.MaxAgents); c.Decoding() {
		*s = *NewSkeleton(s.Equivalents)
	}
}

// codeRare codes a hash that only a pool with contingencies sets, in one byte if it is zero.
func codeRare(c *wire.Coder, h *Hash) {
	set := !h.IsZero()
	if c.Bool(&set); set {
		h.Code(c)
	}
	if set == h.IsZero() {
		c.Fail("a zero is written out in full")
	}
}

// OutagesDigest is what a head holds of a skeleton and of the outages that a brief shows some of.
func OutagesDigest(skeleton Hash, b *secure.Brief) Hash {
	return pool.Digest("outages", pool.Fields(func(c *wire.Coder) {
		skeleton.Code(c)
		secure.CodeGrades(c, &b.Tops)
		c.Fixed(b.Root[:])
	}))
}

// standIns returns those that a draft's regions leave in it. m is as for Check.
func (d *Draft) standIns(r *pool.Roster, m Materials) []*admm.StandIn {
	standIns := make([]*admm.StandIn, len(d.Parts))
	for i := range standIns {
		if k, absent := slices.BinarySearch(d.Head.Absent, r.Region(i)); absent {
			standIns[i] = m.StandIns[k]
		} else {
			standIns[i] = &m.Reports[i-k].Result.StandIn
		}
	}
	return standIns
}

// Grade is the leader's last step in making a draft, in a pool with contingencies: it commits the head to
// every region's outages. skeleton is that of the round that the draft closes on. It returns the briefs, by position.
func (d *Draft) Grade(r *pool.Roster, solver *admm.Solver, skeleton Hash, m Materials) (briefs []*secure.Brief, err error) {
	if !r.Settings.Market.Contingencies.On() {
		return nil, nil
	}
	if d.Grades, briefs, err = solver.Briefs(d.Head.Interval, d.standIns(r, m), d.Head.Absent, d.Boundaries, nil); err == nil {
		d.Head.Outages = OutagesDigest(skeleton, briefs[0])
	}
	return briefs, err
}

// CheckGrades is a witness's check of that step, for a draft that has passed Check. It returns the same briefs.
func (d *Draft) CheckGrades(r *pool.Roster, solver *admm.Solver, skeleton Hash, m Materials) ([]*secure.Brief, error) {
	if !r.Settings.Market.Contingencies.On() {
		return nil, nil
	}
	_, briefs, err := solver.Briefs(d.Head.Interval, d.standIns(r, m), d.Head.Absent, d.Boundaries, d.Grades)
	if err == nil && d.Head.Outages != OutagesDigest(skeleton, briefs[0]) {
		err = errors.New("its dispatch does not commit to the outages that the regions signed")
	}
	return briefs, err
}

// partners lists, in order, the regions that one with these boundary values must be shown though they are not
// its neighbours: those that its priced pairs name, and those that share an interface with it.
func partners(r *pool.Roster, region int, b *admm.Boundary) []int {
	regions, near := b.Partners(), surroundings(r, region)
	if len(b.Ratings.Interfaces) > 0 {
		regions = append(regions, r.SharingInterfaces(region)...)
	}
	regions = slices.DeleteFunc(regions, func(region int) bool {
		_, member := r.Position(region)
		return !member || slices.Contains(near, region)
	})
	slices.Sort(regions)
	return slices.Compact(regions)
}

// addPartners keeps the openings of the partners of a region that v holds.
func (v Vicinity) addPartners(r *pool.Roster, head *Head, region int, openings []Opening) error {
	return v.add(r, head, partners(r, region, &v[region].Boundary), openings)
}

// CheckSums sees that every pair and interface that a region shares is priced alike for all who share it, and
// that its interfaces hold. v must hold the region, its neighbours and its partners.
func (v Vicinity) CheckSums(r *pool.Roster, region int) error {
	own, others := &v[region].Boundary, v.Around(r, region)
	for _, partner := range partners(r, region, own) {
		others[partner] = &v[partner].Boundary
	}
	if err := admm.CheckPairs(own, others, r.Settings.Market); err != nil || len(own.Ratings.Interfaces) == 0 {
		return err
	}
	return admm.CheckInterfaces(own, others)
}

// checkSums is Vicinity.CheckSums for every region of a draft at once, and a little stricter.
func (d *Draft) checkSums(r *pool.Roster) error {
	all := make(map[int]*admm.Boundary, len(d.Boundaries))
	for i := range d.Boundaries {
		all[r.Region(i)] = &d.Boundaries[i]
	}
	var err error
	for i := range d.Boundaries {
		err = cmp.Or(err, admm.CheckPairs(&d.Boundaries[i], all, r.Settings.Market))
	}
	return cmp.Or(err, admm.CheckAllInterfaces(all))
}

// OpenHeld is OpenBrief for an exhibit that v has taken. skeleton is the factored one with that digest.
func (v Vicinity) OpenHeld(r *pool.Roster, head *Head, e *Exhibit, digest Hash, skeleton *secure.Skeleton) (*secure.Audit, error) {
	s := &e.Held.StandIn
	if err := standsIn(r, e.Region, s); err != nil {
		return nil, err
	}
	patch, err := s.Patch(skeleton, r.Settings.Market.Contingencies, true)
	if err != nil {
		return nil, err
	}
	return v.OpenBrief(r, head, e.Region, s, digest, patch, e.Brief)
}

// OpenBrief begins the check of a region against every outage in the pool. The stand-in must be that of the
// region's leaf, and the patch that stand-in's on the skeleton with this digest. v must hold the region and its
// neighbours. A failure may be the fault of whoever sent the brief.
func (v Vicinity) OpenBrief(r *pool.Roster, head *Head, region int, s *admm.StandIn, skeleton Hash, p *secure.Patch, b *secure.Brief) (*secure.Audit, error) {
	if b == nil || OutagesDigest(skeleton, b) != head.Outages {
		return nil, errors.New("the outages shown are not those of the dispatch, on the network that it was solved on")
	}
	return admm.OpenBrief(p, s, &v[region].Boundary, v.Around(r, region), !head.Covers(region), b)
}
